package io.tidelog.system.history;

import static io.tidelog.system.history.HistoryCluster.assertRecords;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.s3.ObjectFault;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An outage of the object store during which a producer writes more than an ordinary WAL holds. */
final class ObjectOutageTest {
  private static final int WAL_BYTES = 64 << 20;
  private static final int RECORD_COUNT = 80_000;

  @RegisterExtension
  private static final HistoryCluster HISTORY =
      new HistoryCluster(
          Map.of("wal.capacity.bytes", Integer.toString(WAL_BYTES), "cache.hot.bytes", "2097152"));

  @Test
  void continuesOnAnOverflowWal() {
    TopicPartition partition = HISTORY.createTopic("outage", Map.of());
    try (var service = HISTORY.cluster.createObjectServiceAdmin()) {
      service.setFaultProbability(ObjectFault.UNAVAILABLE, 1);

      HISTORY.produceRecords(partition, 0, RECORD_COUNT, System.currentTimeMillis() - 60_000);

      assertRecords(0, RECORD_COUNT, HISTORY.readRecords(partition, 0));
      assertTrue(HISTORY.sumMetric("tidelog_log_unuploaded_bytes") > WAL_BYTES);
      service.setFaultProbability(ObjectFault.UNAVAILABLE, 0);
    }
    HISTORY.evictFromHotCache(partition);
    assertRecords(0, RECORD_COUNT, HISTORY.readRecords(partition, 0));
  }
}
