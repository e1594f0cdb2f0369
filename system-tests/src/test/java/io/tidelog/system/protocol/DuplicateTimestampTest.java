package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.admin.Polling;
import io.tidelog.common.ExpectedFailure;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DuplicateTimestampTest {
  @Test
  @ExpectedFailure(bug = "J54", deterministic = false)
  void answersARetryWithTheStoredAppendTime() {
    try (var fixture = new ProtocolFixture(1, Map.of());
        var client =
            fixture.createTopic("timed", 1, Map.of("message.timestamp.type", "LogAppendTime"))) {
      var batch = Batches.createIdempotentBatch(1, 0, 0, "value");
      var original = produceBatch(client, "timed", batch);
      Polling.sleepFor(Duration.ofMillis(200));

      var retry = produceBatch(client, "timed", batch);

      assertAppended(0, retry);
      assertEquals(original.logAppendTimeMs(), retry.logAppendTimeMs(), "logAppendTimeMs");
    }
  }
}
