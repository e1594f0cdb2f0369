package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Wal;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** A takeover's work does not depend on the data that the failed broker had not uploaded. */
class BacklogTakeoverTest {
  private static final int PARTITION_COUNT = 50;
  private static final int RECORD_SIZE_BYTES = 250_000;

  /**
   * Recovery reads the last segment, the next one, and once more the block at which the log ends.
   */
  private static final long MAX_DATA_READ_BYTES = 2 * (8 << 20) + 4096;

  @Test
  void readsAtMostTwoSegmentsOfBacklogsOf100MbAnd2Gb() throws IOException {
    try (var fixture = new FailoverFixture(3, Map.of("wal.capacity.bytes", "4294967296"))) {
      fixture.restoreBrokers();
      fixture.setObjectStoreAvailable(false);

      List<Long> readBytes =
          List.of(
              measureTakeover(fixture, 2, 100_000_000), measureTakeover(fixture, 1, 2_000_000_000));

      assertTrue(
          readBytes.stream().allMatch(sizeBytes -> sizeBytes <= MAX_DATA_READ_BYTES),
          readBytes::toString);
    }
  }

  /** Returns the bytes that the recoverer read from the data ring. */
  private static long measureTakeover(FailoverFixture fixture, int victimId, long backlogBytes)
      throws IOException {
    String name = "backlog-" + victimId;
    var _ = fixture.createTopic(name, PARTITION_COUNT, victimId);
    var value = new byte[RECORD_SIZE_BYTES];
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", fixture.cluster.getBootstrap()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      for (int index = 0; index < backlogBytes / RECORD_SIZE_BYTES; index++) {
        var _ = producer.send(new ProducerRecord<>(name, index % PARTITION_COUNT, null, value));
      }
    }
    waitUntil(
        "the broker reports its backlog",
        () ->
            fixture.admin.describeCluster().brokers().get(victimId).unuploadedBytes()
                >= backlogBytes);
    Wal wal = fixture.getWal(victimId).wal();
    fixture.getBroker(victimId).killProcess();
    fixture.waitUntilEvacuated(wal);
    Matcher matcher =
        Pattern.compile("Recovered walEpoch=" + wal.walEpoch() + " .* dataReadBytes=(\\d+)")
            .matcher(
                Files.readString(
                    fixture.getBroker(fixture.waitForRecoverer(wal, victimId)).getLogFile()));
    assertTrue(matcher.find());
    return Long.parseLong(matcher.group(1));
  }
}
