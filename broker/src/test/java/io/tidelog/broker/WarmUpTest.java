package io.tidelog.broker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.warmup.WarmUp;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void producesFetchesAndMovesPartitions() throws IOException, InterruptedException {
    try (var warmUp = new WarmUp(new Settings(Map.of()), BrokerNode::startScratchBroker)) {
      WarmUp.Result result = warmUp.runTraffic(Duration.ofMinutes(2), Double.MAX_VALUE, 2);

      assertEquals(2, result.moveCount());
      assertTrue(result.batchCount() > 0 && result.fetchedBytes() > 0, result::toString);
    }
  }
}
