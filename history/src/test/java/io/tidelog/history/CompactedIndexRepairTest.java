package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.repair.IndexRepair;
import io.tidelog.metadata.history.Shards;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Key compaction leaves obsolete leaf pages in objects that another partition keeps alive. */
class CompactedIndexRepairTest {
  static LongStream listSeeds() {
    return LongStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rebuildsTheRootObject(long seed) {
    var fixture =
        new HistoryFixture(
            seed,
            1,
            Map.of(
                "history.extent.bytes",
                "256",
                "history.small.extent.bytes",
                "0",
                "history.index.fold.extent.count",
                "4"));
    PartitionModel compacted =
        fixture.createPartition(
            Map.of(
                "cleanup.policy",
                "compact",
                "max.compaction.lag.ms",
                "" + (1 + seed % 3 * 10_000),
                "min.cleanable.dirty.ratio",
                "1"));
    int shard = Shards.getShard(compacted.partitionId, Shards.MIN_COUNT);
    PartitionModel neighbor =
        fixture.createTopic(64, Map.of()).stream()
            .filter(model -> Shards.getShard(model.partitionId, Shards.MIN_COUNT) == shard)
            .findFirst()
            .orElseThrow();
    for (int round = 0; round < 100; round++) {
      for (int index = 0; index < 5; index++) {
        // The first key is never superseded, so the first extent ends below the obsolete pages.
        int key = compacted.endOffset == 0 ? -1 : fixture.random.nextInt(seed % 2 == 0 ? 20 : 120);
        compacted.appendRecords(
            Compression.NONE,
            new SimpleRecord(
                fixture.scheduler.getWallTimeMs(),
                new byte[] {(byte) key},
                fixture.createRecord(200).value().array()));
      }
      fixture.appendBatches(neighbor, 5, 200);
      fixture.uploadFlush();
      fixture.scheduler.runFor(3000);
    }
    fixture.scheduler.runFor(60_000);
    // This index update moves the compacted partition's root page into the shard's root object.
    fixture.appendBatches(neighbor, 10, 200);
    fixture.uploadFlush();
    fixture.scheduler.runFor(60_000);
    String rootKey =
        ObjectKeys.formatKey(
            "test-cluster",
            fixture.controller.createSnapshot().shards().get(shard).usageTable().objectId());
    ObjectFooter expectedFooter = fixture.readFooter(rootKey);
    fixture.scheduler.awaitResult(fixture.store.deleteObjects(List.of(rootKey)));

    var report = IndexRepair.repairIndex(fixture.createContext(), fixture.store);
    fixture.scheduler.runUntil(report::isDone, 600_000);

    assertEquals(new IndexRepair.Report(List.of(rootKey), List.of()), report.join());
    assertEquals(expectedFooter, fixture.readFooter(rootKey));
    fixture.verifyBucket();
    fixture.verifyPartition(neighbor);
  }
}
