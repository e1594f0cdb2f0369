package io.tidelog.tools.bench.traffic;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadTest {
  @Test
  void jsonIsValidAtEverySize() throws IOException {
    var mapper =
        new ObjectMapper()
            .enable(
                DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY);
    for (int sizeBytes = 5; sizeBytes < 1000; sizeBytes++) {
      ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
      Payload.JSON.writeContent(buffer, new SplittableRandom(sizeBytes));
      assertTrue(mapper.readTree(buffer.array()).get(0).isObject());
    }
  }
}
