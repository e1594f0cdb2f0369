package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TailSlice;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.inspect.BucketVerifier;
import io.tidelog.history.inspect.ObjectInspection;
import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Query;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Brokers' histories on one simulated clock, with sizes and intervals scaled down. */
final class HistoryFixture {
  /** A broker's registration and its open WAL. */
  record Member(ObjectHistory history, long walEpoch, PrometheusRegistry registry) {}

  private static final Map<String, String> SMALL_SETTINGS =
      Map.ofEntries(
          Map.entry("cache.cold.bytes", "1048576"),
          Map.entry("history.object.bytes", "65536"),
          Map.entry("history.extent.bytes", "2048"),
          Map.entry("history.small.extent.bytes", "1024"),
          Map.entry("history.compaction.object.count", "4"),
          Map.entry("history.compaction.interval.ms", "10000"),
          Map.entry("history.index.fold.extent.count", "8"),
          Map.entry("history.index.page.extent.count", "3"),
          Map.entry("history.index.interval.ms", "5000"),
          Map.entry("history.delete.delay.ms", "100"),
          Map.entry("history.orphan.scan.interval.ms", "120000"),
          Map.entry("history.poll.interval.ms", "1000"));

  final ManualScheduler scheduler = new ManualScheduler();
  final SplittableRandom random;
  final FakeObjectStore store;
  final FakeController controller;
  final Settings settings;
  final List<Member> members = new ArrayList<>();
  final List<PartitionModel> partitions = new ArrayList<>();
  private int lastTopicNumber;

  HistoryFixture(long seed, int brokerCount, Map<String, String> overrides) {
    this(seed, brokerCount, createSmallSettings(overrides));
  }

  HistoryFixture(long seed, int brokerCount, Settings settings) {
    random = new SplittableRandom(seed);
    store = new FakeObjectStore(scheduler, random.split());
    controller = new FakeController(scheduler, random.split());
    this.settings = settings;
    IntStream.range(0, brokerCount).forEach(brokerId -> members.add(startMember(brokerId)));
  }

  /** Registers a broker. An earlier process with the same id keeps running, with a stale epoch. */
  Member startMember(int brokerId) {
    long brokerEpoch = controller.registerBroker(brokerId);
    var registry = new PrometheusRegistry();
    return new Member(
        ObjectHistory.startHistory(
            settings,
            scheduler,
            scheduler,
            new HistoryStores(store, store, store),
            controller,
            controller::getView,
            () -> brokerEpoch,
            new SchedulerClock(scheduler),
            registry),
        controller.createWal(brokerId),
        registry);
  }

  /** Replaces a broker's process, which sends no further report of a job. */
  void restartMember(long brokerEpoch) {
    int brokerId = controller.findRegistration(brokerEpoch).brokerId();
    controller.dropJobReports(brokerEpoch);
    members.set(brokerId, startMember(brokerId)).history().close();
  }

  /** Creates a topic whose partitions are on the first member. */
  List<PartitionModel> createTopic(int partitionCount, Map<String, String> configs) {
    controller.putTopic(++lastTopicNumber, "topic-" + lastTopicNumber, configs);
    List<PartitionModel> created =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new PartitionModel(PartitionIds.of(lastTopicNumber, index)))
            .toList();
    created.forEach(
        model -> controller.createPartition(model.partitionId, members.getFirst().walEpoch()));
    partitions.addAll(created);
    return created;
  }

  PartitionModel createPartition(Map<String, String> configs) {
    return createTopic(1, configs).getFirst();
  }

  Partition getPartition(PartitionModel model) {
    return controller.findPartition(model.partitionId);
  }

  long getUploadedOffset(PartitionModel model) {
    return getPartition(model).tails().getFirst().startOffset();
  }

  /** Returns a record with a random value, whose timestamp is up to 2 s old. */
  SimpleRecord createRecord(int valueSizeBytes) {
    byte[] value = new byte[valueSizeBytes];
    random.nextBytes(value);
    return new SimpleRecord(scheduler.getWallTimeMs() - random.nextInt(2000), value);
  }

  void appendBatches(PartitionModel model, int batchCount, int valueSizeBytes) {
    for (int index = 0; index < batchCount; index++) {
      model.appendRecords(Compression.NONE, createRecord(valueSizeBytes));
    }
  }

  /** Appends one-record batches of JSON with random numbers, which zstd compresses. */
  void appendJsonBatches(PartitionModel model, int batchCount, int fieldCount) {
    for (int index = 0; index < batchCount; index++) {
      String json =
          IntStream.range(0, fieldCount)
              .mapToObj(
                  field ->
                      "{\"signal\":\"sensor_"
                          + field
                          + "\",\"unit\":\"percent\",\"value\":"
                          + random.nextInt(1000)
                          + "}")
              .collect(Collectors.joining(",", "[", "]"));
      model.appendRecords(
          Compression.NONE,
          new SimpleRecord(scheduler.getWallTimeMs(), json.getBytes(StandardCharsets.UTF_8)));
    }
  }

  HistoryContext createContext() {
    return new HistoryContext(
        settings, scheduler, scheduler, controller, controller::getView, new PrometheusRegistry());
  }

  List<String> listKeys(ObjectFooter.Kind kind) {
    return store.getKeys().stream().filter(key -> readFooter(key).kind() == kind).toList();
  }

  /** Returns what the WAL has not uploaded yet. */
  List<TailSlice> createSlices(long walEpoch) {
    return partitions.stream()
        .filter(model -> getPartition(model) != null)
        .flatMap(
            model ->
                getPartition(model).tails().stream()
                    .filter(
                        tail -> tail.walEpoch() == walEpoch && tail.startOffset() < model.endOffset)
                    .map(
                        tail ->
                            model.createSlice(
                                tail.leaderEpoch(), tail.startOffset(), tail.endOffset())))
        .toList();
  }

  void uploadFlush(Member member) {
    uploadFlush(member, 30_000);
  }

  void uploadFlush(Member member, long availableMs) {
    scheduler.awaitResult(
        member
            .history()
            .uploadFlush(
                member.walEpoch(),
                member.walEpoch(),
                createSlices(member.walEpoch()),
                availableMs));
  }

  void uploadFlush() {
    uploadFlush(members.getFirst());
  }

  CompletableFuture<ReadResult> startRead(
      Member member, PartitionModel model, long offset, int maxBytes) {
    return member
        .history()
        .readBatches(
            model.partitionId,
            offset,
            getUploadedOffset(model),
            maxBytes,
            getUploadedOffset(model),
            _ -> true);
  }

  /** Checks a read against the model, releases it and returns its nextOffset. */
  static long verifyRead(
      PartitionModel model, long offset, long uploadedOffset, ReadResult result) {
    assertTrue(result.nextOffset() > offset);
    List<ByteBuf> expected = model.getBatches(offset, result.nextOffset());
    if (RecordBatches.getBaseOffset(expected.getFirst(), 0) < model.deletedOffset) {
      // Erasure may have removed the deleted records of this batch.
      assertEquals(
          listRecords(expected.getFirst(), model.deletedOffset),
          listRecords(result.batches(), model.deletedOffset));
      result.batches().skipBytes(RecordBatches.getSizeBytes(result.batches(), 0));
      expected = expected.subList(1, expected.size());
    }
    assertEquals(
        Unpooled.wrappedUnmodifiableBuffer(expected.toArray(ByteBuf[]::new)), result.batches());
    result.batches().release();
    List<AbortedTransaction> overlapping =
        model.aborted.stream()
            .filter(
                aborted ->
                    aborted.firstOffset() < result.nextOffset() && aborted.markerOffset() >= offset)
            .toList();
    assertTrue(overlapping.containsAll(result.abortedTransactions()));
    assertTrue(
        result
            .abortedTransactions()
            .containsAll(
                overlapping.stream()
                    .filter(aborted -> aborted.markerOffset() < uploadedOffset)
                    .toList()));
    return result.nextOffset();
  }

  /** Reads everything from the logStartOffset and compares it with the model. */
  void verifyPartition(PartitionModel model) {
    for (long offset = getPartition(model).logStartOffset(); offset < model.endOffset; ) {
      long startOffset = offset;
      var read = startRead(members.getLast(), model, offset, 1 + random.nextInt(8192));
      scheduler.runUntil(read::isDone, 600_000);
      boolean expired =
          read.isCompletedExceptionally() && getPartition(model).logStartOffset() > startOffset;
      offset =
          expired
              ? getPartition(model).logStartOffset()
              : verifyRead(model, offset, model.endOffset, read.join());
    }
  }

  ObjectFooter readFooter(String key) {
    return ObjectInspection.inspectObject(
            ObjectKeys.parseKey(key), Unpooled.wrappedBuffer(store.getContent(key)))
        .footer();
  }

  /** Runs the verifier on a copy of the bucket and of the controller's state at this instant. */
  BucketVerifier.Report runVerifier() {
    var verifierScheduler = new ManualScheduler();
    var copy = new FakeObjectStore(verifierScheduler, new SplittableRandom(0));
    store
        .getKeys()
        .forEach(
            key ->
                verifierScheduler.awaitResult(
                    copy.putObject(key, new ByteArrayBody(store.getContent(key)))));
    ControllerClient frozen =
        new ControllerClient() {
          @Override
          public CompletableFuture<CommandResult> submitCommand(Command command) {
            throw new AssertionError("The verifier submitted " + command);
          }

          @Override
          public <R> CompletableFuture<R> runQuery(Query<R> query) {
            return CompletableFuture.completedFuture(
                query.getResultType().cast(controller.createSnapshot()));
          }
        };
    var context =
        new HistoryContext(
            settings,
            verifierScheduler,
            verifierScheduler,
            frozen,
            controller::getView,
            new PrometheusRegistry());
    var report = new BucketVerifier(context, copy, true).verifyBucket();
    verifierScheduler.runUntil(report::isDone, 100_000_000);
    return report.join();
  }

  @CanIgnoreReturnValue
  BucketVerifier.Report verifyBucket() {
    BucketVerifier.Report report = runVerifier();
    assertEquals(List.of(), report.problems());
    return report;
  }

  /** Returns the sum of a member's counter over the series that have all of {@code labelValues}. */
  static long getCounter(Member member, String name, String... labelValues) {
    return (long)
        member.registry().scrape(("tidelog_history_" + name)::equals).stream()
            .flatMap(metric -> metric.getDataPoints().stream())
            .filter(
                point ->
                    point.getLabels().stream()
                        .map(label -> label.getValue())
                        .toList()
                        .containsAll(List.of(labelValues)))
            .mapToDouble(point -> ((CounterSnapshot.CounterDataPointSnapshot) point).getValue())
            .sum();
  }

  private static Map<Long, SimpleRecord> listRecords(ByteBuf batch, long startOffset) {
    var records = new TreeMap<Long, SimpleRecord>();
    RecordBatches.wrapBatch(batch, 0)
        .forEach(record -> records.put(record.offset(), new SimpleRecord(record)));
    return records.tailMap(startOffset);
  }

  private static Settings createSmallSettings(Map<String, String> overrides) {
    Map<String, String> values = new HashMap<>(SMALL_SETTINGS);
    values.putAll(overrides);
    return new Settings(values);
  }
}
