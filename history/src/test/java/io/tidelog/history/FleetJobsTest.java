package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.settings.Settings;
import io.tidelog.history.api.TailSlice;
import io.tidelog.metadata.history.Shards;
import io.tidelog.metadata.model.PartitionIds;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** The jobs of one shard in a large fleet, with default settings and a simulated clock. */
class FleetJobsTest {
  private static final int BROKER_COUNT = Integer.getInteger("history.broker.count", 100);
  private static final int MINUTE_COUNT = Integer.getInteger("history.minute.count", 30);

  private final HistoryFixture fixture = new HistoryFixture(1, 0, new Settings(Map.of()));

  /** Each broker writes to one compacted and one expiring partition, all in shard 0. */
  @Test
  void commitsEveryIndexUpdateBesideMergesAndKeyCompaction() {
    fixture.controller.putTopic(
        1, "changelog", Map.of("cleanup.policy", "compact", "segment.ms", "600000"));
    fixture.controller.putTopic(2, "telemetry", Map.of("retention.ms", "600000"));
    List<PartitionModel> compacted = listShardPartitions(1);
    List<PartitionModel> expiring = listShardPartitions(2);
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      HistoryFixture.Member member = fixture.startMember(brokerId);
      fixture.members.add(member);
      List<PartitionModel> owned = List.of(compacted.get(brokerId), expiring.get(brokerId));
      owned.forEach(
          model ->
              fixture.controller.createUnlistedPartition(model.partitionId, member.walEpoch()));
      uploadRepeatedly(member, owned);
      fixture.scheduler.runFor(300_000 / BROKER_COUNT);
    }

    fixture.scheduler.runFor(TimeUnit.MINUTES.toMillis(MINUTE_COUNT));

    long updateCount = fixture.controller.createSnapshot().shards().getFirst().generation();
    long passCount = countJobs("KeyCompaction");
    System.out.printf(
        "shardUpdateCount=%d, passCount=%d, mergeCount=%d, failedCount=%d%n",
        updateCount, passCount, countJobs("Compaction"), countJobs("failed"));
    assertEquals(0, countJobs("failed"));
    assertTrue(updateCount >= MINUTE_COUNT / 6, "updateCount=" + updateCount);
    assertTrue(passCount >= BROKER_COUNT * (MINUTE_COUNT / 15L), "passCount=" + passCount);
    // 10 minutes of retention and 5 between index updates hold 30 records.
    expiring.forEach(
        model -> assertTrue(model.endOffset - fixture.getPartition(model).logStartOffset() <= 34));
  }

  private static List<PartitionModel> listShardPartitions(int topicNumber) {
    return LongStream.iterate(PartitionIds.of(topicNumber, 0), partitionId -> partitionId + 1)
        .filter(partitionId -> Shards.getShard(partitionId, Shards.MIN_COUNT) == 0)
        .limit(BROKER_COUNT)
        .mapToObj(PartitionModel::new)
        .toList();
  }

  private void uploadRepeatedly(HistoryFixture.Member member, List<PartitionModel> models) {
    var record = new SimpleRecord(fixture.scheduler.getWallTimeMs(), new byte[1], new byte[10]);
    models.forEach(model -> model.appendRecords(Compression.NONE, record));
    List<TailSlice> slices =
        models.stream()
            .map(model -> model.createSlice(0, fixture.getUploadedOffset(model), model.endOffset))
            .toList();
    var _ = member.history().uploadFlush(member.walEpoch(), member.walEpoch(), slices, 30_000);
    fixture.scheduler.scheduleMs(30_000, () -> uploadRepeatedly(member, models));
  }

  private long countJobs(String label) {
    return fixture.members.stream()
        .mapToLong(member -> HistoryFixture.getCounter(member, "jobs", label))
        .sum();
  }
}
