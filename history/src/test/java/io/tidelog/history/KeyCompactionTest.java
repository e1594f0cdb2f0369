package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.Shards;
import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCompactionTest {
  private record Visible(long offset, String key, String value) {}

  private static final Map<String, String> EAGER =
      Map.of(
          "cleanup.policy",
          "compact",
          "segment.ms",
          "1",
          "min.cleanable.dirty.ratio",
          "0",
          "delete.retention.ms",
          "100000");

  private HistoryFixture fixture = new HistoryFixture(1, 2, Map.of());
  private int markerCount;

  @Test
  void keepsATombstoneUntilItsHorizonAndWhileItIsTheLastRecord() {
    PartitionModel model = fixture.createPartition(EAGER);
    model.appendRecords(
        Compression.gzip().build(),
        createRecord("a", "1"),
        createRecord("b", "1"),
        createRecord("a", "2"));
    model.appendRecords(Compression.NONE, createRecord("b", null));
    flushAndRun(40_000);
    assertEquals(
        List.of(new Visible(2, "a", "2"), new Visible(3, "b", null)), readCommitted(model));

    fixture.scheduler.runFor(120_000);
    assertEquals(
        List.of(new Visible(2, "a", "2"), new Visible(3, "b", null)), readCommitted(model));
    assertEquals(0, fixture.getPartition(model).logStartOffset());
    fixture.verifyBucket();

    long putCount = fixture.store.getCounters().putCount();
    fixture.scheduler.runFor(600_000);
    assertEquals(putCount, fixture.store.getCounters().putCount());

    model.appendRecords(Compression.NONE, createRecord("c", "1"));
    flushAndRun(40_000);
    assertEquals(List.of(new Visible(2, "a", "2"), new Visible(4, "c", "1")), readCommitted(model));
  }

  @Test
  void removesATombstoneAtItsHorizonWithoutAFurtherWrite() {
    PartitionModel model = fixture.createPartition(EAGER);
    model.appendRecords(Compression.NONE, createRecord("b", null), createRecord("a", "1"));
    flushAndRun(40_000);
    assertEquals(
        List.of(new Visible(0, "b", null), new Visible(1, "a", "1")), readCommitted(model));

    fixture.scheduler.runFor(120_000);
    assertEquals(List.of(new Visible(1, "a", "1")), readCommitted(model));
  }

  @Test
  void keepsTheRecordOfAnExpiredMarkerAtTheEnd() {
    PartitionModel model = fixture.createPartition(EAGER);
    model.appendTransactional(7, createRecord("a", "aborted"));
    model.appendMarker(7, false, fixture.scheduler.getWallTimeMs());
    flushAndRun(160_000);

    assertEquals(List.of(), readCommitted(model));
    assertEquals(1, markerCount);
  }

  @Test
  void keepsARecordWithoutAKeyWhileItIsTheLastRecord() {
    PartitionModel model = fixture.createPartition(EAGER);
    model.appendRecords(Compression.NONE, createRecord("a", "1"));
    model.appendRecords(Compression.NONE, new SimpleRecord(Utils.utf8("no key")));
    flushAndRun(40_000);
    assertEquals(
        List.of(new Visible(0, "a", "1"), new Visible(1, null, "no key")), readCommitted(model));

    model.appendRecords(Compression.NONE, createRecord("b", "1"));
    flushAndRun(40_000);
    assertEquals(List.of(new Visible(0, "a", "1"), new Visible(2, "b", "1")), readCommitted(model));
  }

  /** The broker answers a read without a batch with an empty one, after which kafka-go rewinds. */
  @Test
  void keepsTheLastRecordBeforeAnOpenTransaction() {
    PartitionModel model = fixture.createPartition(EAGER);
    model.appendRecords(Compression.NONE, createRecord("a", "1"));
    model.appendRecords(Compression.NONE, createRecord("b", null));
    model.appendTransactional(7, createRecord("c", "open"));
    flushAndRun(160_000);

    ReadResult result =
        fixture.scheduler.awaitResult(
            fixture
                .members
                .getLast()
                .history()
                .readBatches(model.partitionId, 1, 2, 500, 3, _ -> true));
    int sizeBytes = result.batches().readableBytes();
    result.batches().release();
    assertTrue(sizeBytes > 0, "No batch precedes the last stable offset");
  }

  /** The previous release stored such a batch in place of an expired last marker. */
  @Test
  void servesNoControlBatchWithoutARecord() {
    PartitionModel model = fixture.createPartition(EAGER);
    model.appendTransactional(7, createRecord("a", "aborted"));
    model.appendMarker(7, false, fixture.scheduler.getWallTimeMs());
    ByteBuffer emptyMarker = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    DefaultRecordBatch.writeEmptyHeader(
        emptyMarker,
        RecordBatch.MAGIC_VALUE_V2,
        7,
        (short) 0,
        RecordBatch.NO_SEQUENCE,
        1,
        1,
        0,
        TimestampType.CREATE_TIME,
        fixture.scheduler.getWallTimeMs(),
        true,
        true);
    model.batches.set(1, Unpooled.wrappedBuffer(emptyMarker.flip()));
    flushAndRun(160_000);

    ReadResult result =
        fixture.scheduler.awaitResult(fixture.startRead(fixture.members.getLast(), model, 1, 500));
    RecordBatch batch = RecordBatches.wrapBatch(result.batches(), 0);
    boolean isEmptyMarker = batch.isControlBatch() && batch.countOrNull() == 0;
    batch.ensureValid();
    assertEquals(2, batch.nextOffset());
    result.batches().release();
    assertFalse(isEmptyMarker, "A control batch has no record");
  }

  @Test
  void letsNeitherAnOpenNorAnAbortedTransactionSupersedeARecord() {
    PartitionModel model = fixture.createPartition(EAGER);
    model.appendRecords(Compression.NONE, createRecord("a", "1"), createRecord("a", "2"));
    model.appendTransactional(7, createRecord("a", "open"));
    flushAndRun(40_000);
    assertEquals(
        List.of(new Visible(1, "a", "2"), new Visible(2, "a", "open")), readCommitted(model));

    model.appendMarker(7, false, fixture.scheduler.getWallTimeMs());
    model.appendTransactional(8, createRecord("b", "1"));
    model.appendMarker(8, true, fixture.scheduler.getWallTimeMs());
    flushAndRun(40_000);
    List<Visible> expected = List.of(new Visible(1, "a", "2"), new Visible(4, "b", "1"));
    assertEquals(expected, readCommitted(model));
    assertEquals(2, markerCount);

    fixture.scheduler.runFor(120_000);
    assertEquals(expected, readCommitted(model));
    assertEquals(1, markerCount);
  }

  /** The first deletion uses up the shard's trim for the next 90 minutes. */
  @Test
  void trimsTheDeletedRecordsOfThePartitionThatItReserves() {
    PartitionModel model = fixture.createPartition(EAGER);
    model.appendRecords(
        Compression.NONE, createRecord("a", "1"), createRecord("b", "1"), createRecord("c", "1"));
    flushAndRun(0);
    fixture.controller.advanceLogStartOffset(model.partitionId, 1);
    fixture.scheduler.runFor(40_000);

    fixture.controller.advanceLogStartOffset(model.partitionId, 2);
    model.appendRecords(Compression.NONE, createRecord("d", "1"));
    flushAndRun(40_000);

    ReadResult result =
        fixture.scheduler.awaitResult(fixture.startRead(fixture.members.getLast(), model, 2, 1));
    assertEquals(1, RecordBatches.wrapBatch(result.batches(), 0).countOrNull());
    fixture.verifyBucket();
  }

  @Test
  void leavesRecordsWithinTheMinimumLag() {
    Map<String, String> configs = new HashMap<>(EAGER);
    configs.put("min.compaction.lag.ms", "100000");
    PartitionModel model = fixture.createPartition(configs);
    model.appendRecords(Compression.NONE, createRecord("a", "1"), createRecord("a", "2"));
    flushAndRun(80_000);
    assertEquals(2, readCommitted(model).size());
    fixture.scheduler.runFor(60_000);
    assertEquals(List.of(new Visible(1, "a", "2")), readCommitted(model));
  }

  @Test
  void compactsAnInternalTopicAndNeverExpiresIt() {
    PartitionModel model = fixture.createPartition(Map.of());
    fixture.controller.putTopic(
        1,
        Topic.CONSUMER_OFFSETS,
        Map.of("retention.ms", "1", "cleanup.policy", "delete", "segment.ms", "1000"));
    model.appendRecords(Compression.NONE, createRecord("group", "1"), createRecord("group", "2"));
    flushAndRun(300_000);
    assertEquals(List.of(new Visible(1, "group", "2")), readCommitted(model));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiresAPartitionThatIsCompactedRepeatedly(boolean hasTimestamps) {
    Map<String, String> configs = new HashMap<>(EAGER);
    configs.putAll(Map.of("cleanup.policy", "compact,delete", "retention.ms", "160000"));
    PartitionModel model = fixture.createPartition(configs);
    for (int round = 0; round < 30; round++) {
      long timestamp = hasTimestamps ? fixture.scheduler.getWallTimeMs() : -1;
      model.appendRecords(
          Compression.NONE, new SimpleRecord(timestamp, Utils.utf8("k" + round), new byte[1]));
      flushAndRun(10_000);
    }

    long logStartOffset = fixture.getPartition(model).logStartOffset();
    assertTrue(logStartOffset >= 12 && logStartOffset <= 15, "logStartOffset=" + logStartOffset);
  }

  /** The record shares its extent with the next ones only if its value is small. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2048})
  void compactsAfterTheDeletionOfARecordWithinTheMinimumLag(int valueSizeBytes) {
    Map<String, String> configs = new HashMap<>(EAGER);
    configs.put("min.compaction.lag.ms", "5000");
    PartitionModel model = fixture.createPartition(configs);
    model.appendRecords(Compression.NONE, createRecord("a", "1"));
    flushAndRun(0);
    model.appendRecords(
        Compression.NONE,
        new SimpleRecord(
            fixture.scheduler.getWallTimeMs() + 3_000_000,
            Utils.utf8("b"),
            new byte[valueSizeBytes]));
    model.appendRecords(Compression.NONE, createRecord("c", "1"), createRecord("c", "2"));
    flushAndRun(40_000);

    fixture.controller.advanceLogStartOffset(model.partitionId, 2);
    fixture.scheduler.runFor(60_000);

    ReadResult result =
        fixture.scheduler.awaitResult(fixture.startRead(fixture.members.getLast(), model, 2, 1));
    assertEquals(1, RecordBatches.wrapBatch(result.batches(), 0).countOrNull());
    result.batches().release();
  }

  @Test
  void appliesRetentionTooIfThePolicySaysSo() {
    PartitionModel model =
        fixture.createPartition(
            Map.of("cleanup.policy", "compact,delete", "retention.ms", "60000", "segment.ms", "1"));
    model.appendRecords(Compression.NONE, createRecord("a", "1"), createRecord("a", "2"));
    flushAndRun(30_000);
    assertEquals(1, readCommitted(model).size());
    fixture.scheduler.runFor(60_000);
    assertEquals(2, fixture.getPartition(model).logStartOffset());
  }

  /**
   * Has more keys than the map's 34, so that compaction needs many runs that end within a batch.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void convergesToTheLatestCommittedValuesWithASmallMap(int seed) {
    fixture =
        new HistoryFixture(
            seed,
            2,
            Map.of(
                "history.cleaner.map.bytes",
                "1024",
                "history.erase.deadline.ms",
                seed % 2 == 0 ? "60000" : "86400000"));
    PartitionModel model = fixture.createPartition(EAGER);
    fixture.controller.setFaultProbability(0.02);
    Arrays.stream(FakeObjectStore.Fault.values())
        .forEach(fault -> fixture.store.setFaultProbability(fault, 0.003));
    for (int round = 0; round < 15; round++) {
      for (int count = 0; count < 30; count++) {
        appendRandomBatch(model);
      }
      flushAndRun(fixture.random.nextInt(20_000));
    }
    List.copyOf(model.openTransactions.keySet())
        .forEach(
            producerId -> model.appendMarker(producerId, true, fixture.scheduler.getWallTimeMs()));
    fixture.store.clearFaults();
    flushAndRun(0);
    Map<String, Visible> expected =
        findLatestValues(listCommitted(model.batches, model.aborted, 0));
    assertEquals(expected, findLatestValues(readCommitted(model)));

    fixture.scheduler.runFor(900_000);
    assertEquals(
        expected.values().stream().sorted(Comparator.comparingLong(Visible::offset)).toList(),
        readCommitted(model));
    assertEquals(0, fixture.verifyBucket().unreferencedObjectCount());
  }

  private void appendRandomBatch(PartitionModel model) {
    SplittableRandom random = fixture.random;
    SimpleRecord[] records =
        Stream.generate(
                () ->
                    createRecord(
                        "key-" + random.nextInt(80),
                        random.nextInt(5) == 0 ? null : "value-" + random.nextInt()))
            .limit(1 + random.nextInt(4))
            .toArray(SimpleRecord[]::new);
    switch (random.nextInt(6)) {
      case 0, 1 -> model.appendTransactional(random.nextInt(3), records);
      case 2 ->
          model.appendMarker(
              random.nextInt(3), random.nextBoolean(), fixture.scheduler.getWallTimeMs());
      case 3 -> model.appendRecords(Compression.gzip().build(), records);
      default -> model.appendRecords(Compression.NONE, records);
    }
  }

  private static Map<String, Visible> findLatestValues(List<Visible> records) {
    Map<String, Visible> latest = new HashMap<>();
    records.forEach(record -> latest.put(record.key(), record));
    latest.values().removeIf(record -> record.value() == null);
    return latest;
  }

  private SimpleRecord createRecord(String key, String value) {
    return new SimpleRecord(
        fixture.scheduler.getWallTimeMs(),
        Utils.utf8(key),
        value == null ? null : Utils.utf8(value));
  }

  private void flushAndRun(long durationMs) {
    fixture.uploadFlush();
    fixture.scheduler.runFor(durationMs);
  }

  /** Reads as a consumer does: its position advances only past the batches that it receives. */
  private List<Visible> readCommitted(PartitionModel model) {
    markerCount = 0;
    List<Visible> records = new ArrayList<>();
    for (long offset = 0; offset < model.endOffset; ) {
      ReadResult result =
          fixture.scheduler.awaitResult(
              fixture.startRead(fixture.members.getLast(), model, offset, 500));
      List<ByteBuf> batches = new ArrayList<>();
      while (result.batches().isReadable()) {
        batches.add(
            Unpooled.copiedBuffer(
                result
                    .batches()
                    .readSlice(
                        RecordBatches.getSizeBytes(
                            result.batches(), result.batches().readerIndex()))));
      }
      result.batches().release();
      records.addAll(listCommitted(batches, result.abortedTransactions(), offset));
      offset = RecordBatches.getEndOffset(batches.getLast(), 0);
    }
    return records;
  }

  private List<Visible> listCommitted(
      List<ByteBuf> batches, List<AbortedTransaction> aborted, long startOffset) {
    List<Visible> records = new ArrayList<>();
    for (ByteBuf buffer : batches) {
      RecordBatch batch = RecordBatches.wrapBatch(buffer, 0);
      batch.ensureValid();
      boolean isAborted =
          aborted.stream()
              .anyMatch(
                  range ->
                      range.producerId() == batch.producerId()
                          && range.firstOffset() <= batch.baseOffset()
                          && batch.baseOffset() < range.markerOffset());
      for (Record record : batch) {
        if (batch.isControlBatch()) {
          markerCount++;
        } else if (!isAborted && record.offset() >= startOffset) {
          records.add(
              new Visible(
                  record.offset(),
                  record.hasKey() ? Utils.utf8(record.key()) : null,
                  record.hasValue() ? Utils.utf8(record.value()) : null));
        }
      }
    }
    return records;
  }

  @Test
  void filtersABatchOfTenMillionHeadersInBoundedMemory() {
    PartitionModel model = fixture.createPartition(EAGER);
    var headers = new Header[100];
    Arrays.fill(headers, new RecordHeader("h", new byte[1]));
    long timeMs = fixture.scheduler.getWallTimeMs();
    model.appendRecords(
        Compression.zstd().build(),
        IntStream.range(0, 100_000)
            .mapToObj(
                index ->
                    new SimpleRecord(
                        timeMs, Utils.utf8("k" + Math.max(1, index)), new byte[1], headers))
            .toArray(SimpleRecord[]::new));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    flushAndRun(20_000);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    // Kafka's filter allocates more than 1 GB for this batch, and keeps it.
    assertTrue(allocatedBytes < 128 << 20, "allocatedBytes=" + allocatedBytes);
    ReadResult result =
        fixture.scheduler.awaitResult(fixture.startRead(fixture.members.getLast(), model, 0, 1));
    RecordBatch batch = RecordBatches.wrapBatch(result.batches(), 0);
    assertEquals(99_999, batch.countOrNull());
    try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
      assertArrayEquals(headers, records.next().headers());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void keepsTheTimestampsOfABatchThatGetsADeleteHorizon(String codec) {
    PartitionModel model = fixture.createPartition(EAGER);
    List<SimpleRecord> retained =
        List.of(
            new SimpleRecord(7, Utils.utf8("a"), new byte[10_000]),
            new SimpleRecord(5, new byte[9000], null));
    model.appendRecords(
        Compression.of(codec).build(),
        createRecord("a", "superseded"),
        retained.getFirst(),
        retained.getLast());
    flushAndRun(40_000);
    RecordBatch batch =
        RecordBatches.wrapBatch(
            fixture
                .scheduler
                .awaitResult(fixture.startRead(fixture.members.getLast(), model, 0, 1))
                .batches(),
            0);
    batch.ensureValid();
    List<SimpleRecord> actual = new ArrayList<>();
    batch.forEach(record -> actual.add(new SimpleRecord(record)));
    assertEquals(retained, actual);
    assertEquals(7, batch.maxTimestamp());
    assertTrue(batch.deleteHorizonMs().isPresent());
  }

  @Test
  void compactsWithinTheMaximumLagWhateverTheTimestamps() {
    PartitionModel model =
        fixture.createPartition(
            Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "90000"));
    for (int round = 0; round < 9; round++) {
      model.appendRecords(
          Compression.NONE,
          new SimpleRecord(
              fixture.scheduler.getWallTimeMs() + 3_000_000, Utils.utf8("a"), Utils.utf8("v")));
      flushAndRun(10_000);
      assertTrue(round > 3 || readCommitted(model).getFirst().offset() == 0);
    }
    assertTrue(readCommitted(model).getFirst().offset() > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 5000, 10_000, 14_900})
  void removesASupersededRecordWithinTheMaximumLag(int appendDelayMs) {
    assertCompactedWithinLag(60_000, appendDelayMs);
  }

  @Test
  @ExpectedFailure(bug = "J55")
  void removesASupersededRecordWithinALagOfOneFlushInterval() {
    assertCompactedWithinLag(30_000, 1000);
  }

  /** {@code appendDelayMs} shifts the append against the polls. The upload follows it by 30 s. */
  private void assertCompactedWithinLag(int maxLagMs, int appendDelayMs) {
    fixture = new HistoryFixture(1, 2, new Settings(Map.of()));
    PartitionModel model =
        fixture.createPartition(
            Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "" + maxLagMs));
    fixture.scheduler.runFor(appendDelayMs);
    model.appendRecords(Compression.NONE, createRecord("a", "1"), createRecord("a", "2"));
    long deadlineMs = fixture.scheduler.getWallTimeMs() + maxLagMs;
    fixture.scheduler.runFor(30_000);
    fixture.uploadFlush();
    fixture.scheduler.runFor(Math.max(0, deadlineMs - fixture.scheduler.getWallTimeMs()));

    assertEquals(List.of(new Visible(1, "a", "2")), readCommitted(model));
  }

  /** The passes release objects of all shards, whose index updates then apply no retention. */
  @Test
  void keepsTheCleanerStateThroughUpdatesThatOnlyMergeReleases() {
    fixture = new HistoryFixture(1, 2, Map.of("history.index.interval.ms", "300000"));
    List<PartitionModel> models = fixture.createTopic(64, EAGER);
    for (int round = 0; round < 3; round++) {
      models.forEach(model -> model.appendRecords(Compression.NONE, createRecord("a", "1")));
      flushAndRun(600_000);
    }
    fixture.scheduler.runFor(600_000);

    assertEquals(
        3 * 64,
        fixture.members.stream()
            .mapToLong(member -> HistoryFixture.getCounter(member, "jobs", "KeyCompaction"))
            .sum());
    models.forEach(model -> assertEquals(List.of(new Visible(2, "a", "1")), readCommitted(model)));
  }

  @Test
  void skipsAndReportsAJobThatEndsItsWorkerTwice() {
    fixture = new HistoryFixture(1, 2, Map.of("history.index.interval.ms", "300000"));
    PartitionModel fatal = fixture.createPartition(EAGER);
    PartitionModel harmless = fixture.createPartition(EAGER);
    List<Long> crashedEpochs = crashWorkers(fatal);
    List.of(fatal, harmless)
        .forEach(
            model ->
                model.appendRecords(
                    Compression.NONE, createRecord("a", "1"), createRecord("a", "2")));
    flushAndRun(290_000);

    assertEquals(2, crashedEpochs.size());
    // The next attempts follow skips of 5 and 90 minutes.
    fixture.scheduler.runFor(3_600_000);
    assertEquals(3, crashedEpochs.size());
    assertEquals(2, readCommitted(fatal).size());
    assertEquals(1, readCommitted(harmless).size());
    assertTrue(
        fixture
            .controller
            .listJobProblems()
            .getFirst()
            .startsWith("The job KEY_COMPACTION of topic-1-0 is skipped"));

    fixture.scheduler.runFor(2_700_000);
    assertEquals(4, crashedEpochs.size());

    fixture.controller.setCommandListener(_ -> {});
    fixture.scheduler.awaitResult(fixture.controller.submitCommand(new HistoryCommand.RetryJobs()));
    fixture.scheduler.runFor(30_000);
    assertEquals(1, readCommitted(fatal).size());
    assertEquals(List.of(), fixture.controller.listJobProblems());
  }

  @Test
  void reportsNoFailedPassOnceItsRecordsAreDeleted() {
    PartitionModel fatal = fixture.createPartition(EAGER);
    var _ = crashWorkers(fatal);
    fatal.appendRecords(Compression.NONE, createRecord("a", "1"), createRecord("a", "2"));
    flushAndRun(3_600_000);
    assertEquals(1, fixture.controller.listJobProblems().size());

    fixture.controller.advanceLogStartOffset(fatal.partitionId, 2);
    fixture.scheduler.runFor(600_000);

    assertEquals(List.of(), fixture.controller.listJobProblems());
  }

  @Test
  void reportsNoFailureOfDeletedRecordsAfterTheNextRecord() {
    PartitionModel model =
        fixture.createPartition(Map.of("cleanup.policy", "compact", "segment.ms", "3600000"));
    model.appendRecords(Compression.NONE, createRecord("a", "1"), createRecord("a", "2"));
    fixture.uploadFlush();
    fixture.store.corruptObject(fixture.store.getKeys().getFirst(), 65);
    fixture.scheduler.runFor(7_200_000);
    assertTrue(hasCompactionProblem());

    fixture.controller.advanceLogStartOffset(model.partitionId, 2);
    fixture.scheduler.runFor(600_000);
    model.appendRecords(Compression.NONE, createRecord("a", "3"));
    flushAndRun(600_000);

    assertFalse(hasCompactionProblem());
  }

  private boolean hasCompactionProblem() {
    return fixture.controller.listJobProblems().stream()
        .anyMatch(problem -> problem.contains("KEY_COMPACTION"));
  }

  @Test
  @ExpectedFailure(bug = "J17")
  void endsNoFurtherBrokerAfterThreeCrashes() {
    PartitionModel fatal = fixture.createPartition(EAGER);
    List<Long> crashedEpochs = crashWorkers(fatal);
    fatal.appendRecords(Compression.NONE, createRecord("a", "1"), createRecord("a", "2"));

    flushAndRun(600_000);

    assertEquals(3, crashedEpochs.size());
  }

  /** Restarts each broker that compacts {@code fatal}, and adds its epoch to the returned list. */
  private List<Long> crashWorkers(PartitionModel fatal) {
    List<Long> crashedEpochs = new ArrayList<>();
    fixture.controller.setCommandListener(
        command -> {
          if (command instanceof HistoryCommand.StartJob start
              && start
                  .inputs()
                  .key()
                  .equals(new JobKey(JobKey.Kind.KEY_COMPACTION, fatal.partitionId))) {
            crashedEpochs.add(start.attemptId().writerEpoch());
            fixture.scheduler.scheduleMs(
                10, () -> fixture.restartMember(start.attemptId().writerEpoch()));
          }
        });
    return crashedEpochs;
  }

  @Test
  void appliesRetentionToTheShardDuringALongPass() {
    fixture = new HistoryFixture(1, 1, Map.of("history.object.bytes", "4096"));
    PartitionModel compacted = fixture.createPartition(Map.of());
    PartitionModel expiring =
        fixture.createTopic(64, Map.of("retention.ms", "1000")).stream()
            .filter(
                model ->
                    Shards.getShard(model.partitionId, 32)
                        == Shards.getShard(compacted.partitionId, 32))
            .findFirst()
            .orElseThrow();
    for (int index = 0; index < 2000; index++) {
      compacted.appendRecords(
          Compression.NONE,
          new SimpleRecord(
              fixture.scheduler.getWallTimeMs(),
              ByteBuffer.wrap(Utils.utf8("k" + index / 2)),
              fixture.createRecord(1500).value()));
    }
    flushAndRun(60_000);
    fixture.controller.putTopic(1, "topic-1", EAGER);
    fixture.scheduler.runFor(10_000);
    fixture.appendBatches(expiring, 50, 200);
    flushAndRun(30_000);
    assertEquals(50, fixture.getPartition(expiring).logStartOffset());
    assertEquals(0, HistoryFixture.getCounter(fixture.members.getFirst(), "jobs", "KeyCompaction"));
    fixture.verifyBucket();
    fixture.scheduler.runFor(300_000);
    assertEquals(1000, readCommitted(compacted).size());
    assertEquals(0, HistoryFixture.getCounter(fixture.members.getFirst(), "jobs", "failed"));
    fixture.verifyBucket();
  }
}
