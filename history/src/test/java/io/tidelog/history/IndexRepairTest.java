package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.history.api.TailSlice;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.repair.IndexRepair;
import io.tidelog.metadata.history.BlockLocation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexRepairTest {
  private final HistoryFixture fixture = new HistoryFixture(1, 2, Map.of());
  private final List<PartitionModel> models = new ArrayList<>();

  /** Leaves expired extents and obsolete copies of live offsets in live objects. */
  @BeforeEach
  void writeHistory() {
    models.addAll(fixture.createTopic(40, Map.of()));
    models.addAll(fixture.createTopic(10, Map.of("retention.bytes", "20000")));
    PartitionModel compacted =
        fixture.createPartition(Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"));
    HistoryFixture.Member writer = fixture.members.getFirst();
    for (int round = 0; round < 8; round++) {
      models.stream()
          .skip(round % 2)
          .forEach(model -> fixture.appendBatches(model, 1 + fixture.random.nextInt(40), 200));
      compacted.appendRecords(
          Compression.NONE,
          new SimpleRecord(
              fixture.scheduler.getWallTimeMs(), new byte[] {(byte) (round % 3)}, new byte[2000]));
      List<TailSlice> slices = new ArrayList<>(fixture.createSlices(writer.walEpoch()));
      if (round % 2 == 1) {
        slices.add(models.getFirst().createSlice(0, 0, Long.MAX_VALUE));
      }
      fixture.scheduler.awaitResult(
          writer.history().uploadFlush(writer.walEpoch(), writer.walEpoch(), slices, 30_000));
      fixture.scheduler.runFor(30_000);
    }
    fixture.scheduler.runFor(60_000);
  }

  @ParameterizedTest
  @CsvSource({
    "LEAF_PAGES, false",
    "LEAF_PAGES, true",
    "ROOT_PAGES, false",
    "ROOT_PAGES, true",
    "LEAF_PAGES ROOT_PAGES PARTITION_ROOT, false"
  })
  void rebuildsEveryDamagedObjectOfAKind(String kinds, boolean deletes) {
    List<String> keys =
        Arrays.stream(kinds.split(" "))
            .flatMap(kind -> fixture.listKeys(ObjectFooter.Kind.valueOf(kind)).stream())
            .toList();
    if (deletes) {
      fixture.scheduler.awaitResult(fixture.store.deleteObjects(keys));
    } else {
      keys.forEach(key -> fixture.store.corruptObject(key, 0));
    }
    assertTrue(fixture.runVerifier().problemCount() > 0);

    assertEquals(List.of(), repairIndex().problems());

    fixture.verifyBucket();
    models.forEach(model -> fixture.appendBatches(model, 40, 200));
    fixture.uploadFlush();
    fixture.scheduler.runFor(300_000);
    models.forEach(fixture::verifyPartition);
    fixture.verifyBucket();
    assertEquals(List.of(), fixture.controller.listJobProblems());
  }

  @Test
  void writesNoPageWhoseExtentsAreMissing() {
    List<String> keys = new ArrayList<>(fixture.listKeys(ObjectFooter.Kind.DATA));
    keys.add(fixture.listKeys(ObjectFooter.Kind.LEAF_PAGES).getFirst());
    fixture.scheduler.awaitResult(fixture.store.deleteObjects(keys));
    IndexRepair.Report report = repairIndex();
    assertEquals(List.of(), report.repairedKeys());
    assertEquals(1, report.problems().size());
  }

  @Test
  void overwritesNoObjectThatOnlyFailedRequestsReportAsMissing() {
    Set<String> keys = new HashSet<>(fixture.listKeys(ObjectFooter.Kind.ROOT_PAGES));
    fixture.members.forEach(member -> member.history().close());
    fixture.scheduler.runFor(10_000);
    long putCount = fixture.store.getCounters().putCount();
    fixture.store.setErrorInjector(
        (request, key) ->
            request == FakeObjectStore.Request.READ_RANGE && keys.contains(key)
                ? ObjectStoreException.Kind.NOT_FOUND
                : null);

    IndexRepair.Report report = repairIndex();

    assertEquals(putCount, fixture.store.getCounters().putCount());
    assertEquals(keys.size(), report.problems().size());
  }

  @Test
  void retainsTheLeafPagesOfARootThatItCannotRebuild() {
    String leafKey =
        fixture.listKeys(ObjectFooter.Kind.LEAF_PAGES).stream()
            .filter(key -> listRetainedPartitions(key).size() > 1)
            .findFirst()
            .orElseThrow();
    PartitionModel unreachable = listRetainedPartitions(leafKey).getFirst();
    PartitionModel neighbor = listRetainedPartitions(leafKey).getLast();
    BlockLocation root =
        fixture.controller.createSnapshot().partitions().stream()
            .filter(history -> history.partitionId() == unreachable.partitionId)
            .findFirst()
            .orElseThrow()
            .root()
            .location();
    String rootKey = ObjectKeys.formatKey("test-cluster", root.objectId());
    fixture.store.corruptObject(
        leafKey,
        fixture
            .readFooter(leafKey)
            .entriesByPartitionId()
            .get(neighbor.partitionId)
            .getFirst()
            .location()
            .position());
    fixture.store.corruptObject(leafKey, fixture.store.getContent(leafKey).length - 10);
    fixture.store.corruptObject(rootKey, root.position());

    assertEquals(List.of(leafKey), repairIndex().repairedKeys());
    fixture.store.corruptObject(rootKey, root.position());

    fixture.verifyBucket();
    fixture.verifyPartition(unreachable);
    fixture.verifyPartition(neighbor);
  }

  @Test
  void readsABlockAgainOnceItsObjectIsRestoredWithoutTheHole() {
    String key = fixture.listKeys(ObjectFooter.Kind.LEAF_PAGES).getFirst();
    byte[] replica = fixture.store.getContent(key);
    BlockLocation page =
        fixture
            .readFooter(key)
            .entriesByPartitionId()
            .values()
            .iterator()
            .next()
            .getFirst()
            .location();
    var builder = new ObjectBuilder(page.objectId(), ObjectFooter.Kind.LEAF_PAGES);
    builder.skipTo(replica.length);
    var reader = new BlockReader(fixture.createContext(), fixture.store, "test");
    fixture.scheduler.awaitResult(fixture.store.putObject(key, builder.finishObject().openBody()));
    assertThrows(
        CompletionException.class,
        () -> fixture.scheduler.awaitResult(reader.readPages(List.of(page))));

    fixture.scheduler.awaitResult(fixture.store.putObject(key, new ByteArrayBody(replica)));

    assertEquals(
        page.getPayloadSizeBytes(),
        fixture.scheduler.awaitResult(reader.readPages(List.of(page))).getFirst().length);
  }

  /** Returns the partitions without retention.bytes that have a page in the object. */
  private List<PartitionModel> listRetainedPartitions(String key) {
    Set<Long> partitionIds = fixture.readFooter(key).entriesByPartitionId().keySet();
    return models.subList(0, 40).stream()
        .filter(model -> partitionIds.contains(model.partitionId))
        .toList();
  }

  private IndexRepair.Report repairIndex() {
    return fixture.scheduler.awaitResult(
        IndexRepair.repairIndex(fixture.createContext(), fixture.store));
  }
}
