package io.tidelog.broker.produce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.Snappy;

class DecompressorTest {
  private static final int LARGE_CHUNK_BYTES = 5 << 20;

  @Test
  void opensOneLargeSnappyChunkAtATimeAndDelaysNoSmallOne() throws Exception {
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Integer> second;
      try (InputStream _ = openChunk(LARGE_CHUNK_BYTES)) {
        second = executor.submit(() -> countBytes(LARGE_CHUNK_BYTES));
        assertEquals(2 << 20, countBytes(2 << 20));
        assertThrows(TimeoutException.class, () -> second.get(300, TimeUnit.MILLISECONDS));
      }
      assertEquals(LARGE_CHUNK_BYTES, second.get());
    }
  }

  private static int countBytes(int sizeBytes) throws IOException {
    try (InputStream stream = openChunk(sizeBytes)) {
      return stream.readAllBytes().length;
    }
  }

  private static InputStream openChunk(int sizeBytes) throws IOException {
    return new Decompressor()
        .openStream(CompressionType.SNAPPY, ByteBuffer.wrap(Snappy.compress(new byte[sizeBytes])));
  }
}
