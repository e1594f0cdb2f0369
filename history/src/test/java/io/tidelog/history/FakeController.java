package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tidelog.common.Address;
import io.tidelog.common.Scheduler;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.history.state.HistoryState;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.RestorableDeletion;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.metadata.protocol.Query;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The real {@link HistoryState} under a host whose ownership the test sets directly. */
final class FakeController implements ControllerClient, HistoryHost {
  private static final RecordCodec<Command> COMMANDS = RecordCodec.of(Command.class);
  private static final RecordCodec<HistorySnapshot> SNAPSHOTS =
      RecordCodec.of(HistorySnapshot.class);

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<Long, Partition> partitions = new HashMap<>();
  private final Map<Integer, Topic> topics = new LinkedHashMap<>();
  private final Set<Integer> changedTopicNumbers = new TreeSet<>();
  private Map<Integer, TopicView> publishedTopics = Map.of();
  private final Map<Integer, Broker> brokers = new TreeMap<>();
  private final Map<Long, Wal> wals = new TreeMap<>();
  private final Map<Integer, List<Long>> partitionIdsByTopic = new HashMap<>();
  private boolean leaderless;
  private final Set<Long> crashedEpochs = new HashSet<>();
  private HistoryState state = new HistoryState(this, HistorySnapshot.EMPTY);
  private Consumer<Command> commandListener = _ -> {};
  private long lastEpoch;
  private long version;
  private long maxBackupVersion = Long.MAX_VALUE;
  private double faultProbability;
  private int maxCommandSizeBytes;
  private long queryCount;
  private Consumer<Runnable> operationRunner = Runnable::run;

  FakeController(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Sets how often a command is delayed, repeated later, or followed by a snapshot restore. */
  void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Makes every later request wait forever. */
  void stopLeading() {
    leaderless = true;
  }

  /** Unless backups are paused, the latest one always has the current state. */
  void setBackupsPaused(boolean paused) {
    maxBackupVersion = paused ? version : Long.MAX_VALUE;
  }

  void loadSnapshot(HistorySnapshot snapshot) {
    state = new HistoryState(this, snapshot);
  }

  List<String> listJobProblems() {
    return state.answerQuery(new HistoryQuery.ListJobProblems()).problems();
  }

  CommandResult applyUncheckedCommand(HistoryCommand command) {
    return state.applyCommand(command, ++version);
  }

  void dropJobReports(long brokerEpoch) {
    crashedEpochs.add(brokerEpoch);
  }

  void setCommandListener(Consumer<Command> listener) {
    commandListener = listener;
  }

  /** {@code runner} is given the work of each later command and query, to run it at once. */
  void setOperationRunner(Consumer<Runnable> runner) {
    operationRunner = runner;
  }

  int getMaxCommandSizeBytes() {
    return maxCommandSizeBytes;
  }

  long getQueryCount() {
    return queryCount;
  }

  ClusterView getView() {
    if (!changedTopicNumbers.isEmpty()) {
      publishedTopics = new LinkedHashMap<>(publishedTopics);
      for (int number : changedTopicNumbers) {
        publishedTopics.compute(
            number,
            (_, _) ->
                topics.containsKey(number)
                    ? new TopicView(topics.get(number), listPartitions(number))
                    : null);
      }
      changedTopicNumbers.clear();
    }
    return new ClusterView(
        version, "test-cluster", brokers, wals, publishedTopics, Map.of(), Map.of(), Map.of());
  }

  HistorySnapshot createSnapshot() {
    return state.createSnapshot();
  }

  byte[] encodeSnapshot() {
    return SNAPSHOTS.encodeValue(state.createSnapshot());
  }

  /** Replaces the broker's registration, and returns its brokerEpoch. */
  long registerBroker(int brokerId) {
    var address = new Address("127.0.0.1", 1);
    brokers.put(
        brokerId, new Broker(brokerId, ++lastEpoch, "host", address, address, Broker.Phase.ACTIVE));
    return lastEpoch;
  }

  long createWal(int brokerId) {
    long walEpoch = ++lastEpoch;
    wals.put(
        walEpoch,
        new Wal(walEpoch, "volume", 0, Wal.Phase.OPEN, brokerId, walEpoch, Wal.UNKNOWN_END));
    return walEpoch;
  }

  /** Gives the WAL to a recoverer, and returns its holderEpoch. */
  long revokeWal(long walEpoch, int brokerId) {
    wals.put(walEpoch, new Wal(walEpoch, "volume", 0, Wal.Phase.REVOKED, brokerId, ++lastEpoch, 0));
    return lastEpoch;
  }

  void putTopic(int topicNumber, String name, Map<String, String> configs) {
    topics.put(topicNumber, new Topic(topicNumber, new UUID(0, topicNumber), name, 0, configs));
    changedTopicNumbers.add(topicNumber);
  }

  void deleteTopic(int topicNumber) {
    topics.remove(topicNumber);
    changedTopicNumbers.add(topicNumber);
    partitions
        .keySet()
        .removeIf(partitionId -> PartitionIds.getTopicNumber(partitionId) == topicNumber);
  }

  void createPartition(long partitionId, long walEpoch) {
    partitionIdsByTopic
        .computeIfAbsent(PartitionIds.getTopicNumber(partitionId), _ -> new ArrayList<>())
        .add(partitionId);
    createUnlistedPartition(partitionId, walEpoch);
  }

  /** Creates a partition that the view omits, so that the members do not all cache its index. */
  void createUnlistedPartition(long partitionId, long walEpoch) {
    putPartition(
        partitionId,
        new Partition(
            partitionId, 0, walEpoch, null, 0, List.of(new Tail(0, walEpoch, 0, Tail.OPEN_END))));
  }

  /** Seals the open tail at {@code endOffset} and opens one in {@code walEpoch}. */
  void movePartition(long partitionId, long walEpoch, long endOffset) {
    Partition partition = partitions.get(partitionId);
    List<Tail> tails = new ArrayList<>(partition.tails());
    Tail open = tails.removeLast();
    tails.add(new Tail(open.leaderEpoch(), open.walEpoch(), open.startOffset(), endOffset));
    tails.add(new Tail(open.leaderEpoch() + 1, walEpoch, endOffset, Tail.OPEN_END));
    replacePartition(partition, partition.logStartOffset(), tails.stream());
  }

  @Override
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    if (command instanceof HistoryCommand.FinishJob finish
        && crashedEpochs.contains(finish.attemptId().writerEpoch())) {
      return new CompletableFuture<>();
    }
    commandListener.accept(command);
    byte[] encoded = COMMANDS.encodeValue(command);
    maxCommandSizeBytes = Math.max(maxCommandSizeBytes, encoded.length);
    if (drawFault()) {
      scheduler.scheduleMs(5000 + random.nextInt(20_000), () -> applyCommand(encoded));
    }
    return scheduleResponse(() -> applyCommand(encoded));
  }

  @Override
  public <R> CompletableFuture<R> runQuery(Query<R> query) {
    queryCount++;
    return scheduleResponse(
        () -> {
          R result = state.answerQuery((HistoryQuery<R>) query);
          return result instanceof HistoryQuery.Indexes found
              ? query
                  .getResultType()
                  .cast(
                      new HistoryQuery.Indexes(
                          found.indexes(), version, Math.min(version, maxBackupVersion)))
              : result;
        });
  }

  @Override
  public Partition findPartition(long partitionId) {
    return partitions.get(partitionId);
  }

  @Override
  public Topic findTopic(int topicNumber) {
    return topics.get(topicNumber);
  }

  @Override
  public Collection<Broker> getBrokers() {
    return brokers.values();
  }

  @Override
  public Collection<Wal> getWals() {
    return wals.values();
  }

  @Override
  public long getLastEpoch() {
    return lastEpoch;
  }

  @Override
  public void advanceTailStart(
      long partitionId, int leaderEpoch, long startOffset, List<OpenTransaction> open) {
    Partition partition = partitions.get(partitionId);
    replacePartition(
        partition,
        partition.logStartOffset(),
        partition.tails().stream()
            .map(tail -> tail.leaderEpoch() == leaderEpoch ? raiseStart(tail, startOffset) : tail));
  }

  @Override
  public void advanceLogStartOffset(long partitionId, long logStartOffset) {
    Partition partition = partitions.get(partitionId);
    replacePartition(
        partition,
        Math.max(logStartOffset, partition.logStartOffset()),
        partition.tails().stream().map(tail -> raiseStart(tail, logStartOffset)));
  }

  private static Tail raiseStart(Tail tail, long offset) {
    return new Tail(
        tail.leaderEpoch(),
        tail.walEpoch(),
        Math.max(offset, tail.startOffset()),
        tail.endOffset());
  }

  private void replacePartition(Partition partition, long logStartOffset, Stream<Tail> tails) {
    List<Tail> remaining = tails.filter(tail -> tail.startOffset() < tail.endOffset()).toList();
    putPartition(
        partition.partitionId(),
        new Partition(
            partition.partitionId(),
            remaining.getLast().leaderEpoch(),
            remaining.getLast().walEpoch(),
            null,
            logStartOffset,
            remaining));
  }

  private CommandResult applyCommand(byte[] encoded) {
    HistoryState image = faultProbability > 0 && version % 4 == 0 ? state.createImage(this) : null;
    byte[] imageSnapshot = image == null ? null : encodeSnapshot();
    CommandResult result =
        state.applyCommand((HistoryCommand) COMMANDS.decodeValue(encoded), ++version);
    assertNotEquals(CommandResult.Status.INVALID, result.status(), result.message());
    if (image != null) {
      assertArrayEquals(
          imageSnapshot,
          SNAPSHOTS.encodeValue(image.createSnapshot()),
          "The command has changed an image");
    }
    if (drawFault()) {
      state = new HistoryState(this, SNAPSHOTS.decodeValue(encodeSnapshot()));
    }
    return result;
  }

  private <T> CompletableFuture<T> scheduleResponse(Supplier<T> operation) {
    var response = new CompletableFuture<T>();
    if (leaderless) {
      return response;
    }
    scheduler.scheduleMs(
        drawDelayMs(),
        () ->
            operationRunner.accept(
                () -> {
                  T result = operation.get();
                  scheduler.scheduleMs(drawDelayMs(), () -> response.complete(result));
                }));
    return response;
  }

  private int drawDelayMs() {
    return drawFault() ? random.nextInt(5000) : 1;
  }

  private boolean drawFault() {
    return faultProbability > 0 && random.nextDouble() < faultProbability;
  }

  private List<Partition> listPartitions(int topicNumber) {
    return partitionIdsByTopic.getOrDefault(topicNumber, List.of()).stream()
        .map(partitions::get)
        .toList();
  }

  private void putPartition(long partitionId, Partition partition) {
    partitions.put(partitionId, partition);
    changedTopicNumbers.add(PartitionIds.getTopicNumber(partitionId));
  }

  @Override
  public RetentionPolicy getRetentionPolicy(int topicNumber) {
    return RetentionPolicy.of(findTopic(topicNumber));
  }

  @Override
  public List<RestorableDeletion> getDeletions(int topicNumber) {
    return List.of();
  }

  @Override
  public long getGraceMs(int topicNumber) {
    return 0;
  }

  @Override
  public void hideExpiredRecords(Map<Long, Long> offsetByPartitionId) {
    assertEquals(Map.of(), offsetByPartitionId);
  }
}
