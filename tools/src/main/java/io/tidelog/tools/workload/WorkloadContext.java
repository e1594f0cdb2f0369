package io.tidelog.tools.workload;

import io.tidelog.tools.checker.ClientTrace;
import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Event.OffsetCommit;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Poll;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.Subscription;
import io.tidelog.tools.client.ClientLibrary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** What the clients of one run share: its topics, its trace and their progress. Thread-safe. */
final class WorkloadContext {
  /** A predicate that may block. */
  interface Condition {
    boolean test() throws InterruptedException;
  }

  /** A query that may block, and may have no result yet. */
  interface OptionalQuery<T> {
    Optional<T> findValue() throws InterruptedException;
  }

  private record Reader(String name, TopicPartition partition) {}

  private static final long POLL_INTERVAL_MS = 20;

  private final ClientFactory clients;
  private final ClientTrace trace;
  private final String namePrefix = "check-" + UUID.randomUUID().toString().substring(0, 8) + "-";
  private final List<TopicPartition> plainPartitions = createPartitions("plain", 8);
  private final List<TopicPartition> trimmedPartitions = createPartitions("trimmed", 3);
  private final List<TopicPartition> transactionalPartitions = createPartitions("transactional", 4);

  /** A full budget refuses new producers until this time. */
  private volatile long refusalEndNs;

  private final Set<String> newProducerActivities = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastValueId = new AtomicLong();
  private final Map<String, Long> progressByActivity = new ConcurrentHashMap<>();
  private final Map<Reader, Long> highestOffsets = new ConcurrentHashMap<>();

  WorkloadContext(ClientFactory clients, ClientTrace trace) {
    this.clients = clients;
    this.trace = trace;
  }

  ClientTrace getTrace() {
    return trace;
  }

  long getTimeNs() {
    return trace.getTimeNs();
  }

  /** Returns a topic name, group id or transactional id that no other run uses. */
  String qualifyName(String name) {
    return namePrefix + name;
  }

  List<TopicPartition> getPlainPartitions() {
    return plainPartitions;
  }

  /** Returns the partitions whose oldest records are deleted continuously. */
  List<TopicPartition> getTrimmedPartitions() {
    return trimmedPartitions;
  }

  List<TopicPartition> getTransactionalPartitions() {
    return transactionalPartitions;
  }

  List<TopicPartition> getNonTransactionalPartitions() {
    return Stream.concat(plainPartitions.stream(), trimmedPartitions.stream()).toList();
  }

  List<TopicPartition> getRetainedPartitions() {
    return Stream.concat(plainPartitions.stream(), transactionalPartitions.stream()).toList();
  }

  List<TopicPartition> getAllPartitions() {
    return Stream.concat(getRetainedPartitions().stream(), trimmedPartitions.stream()).toList();
  }

  ClientFactory getClients() {
    return clients;
  }

  RecordingProducer createProducer(ClientLibrary library, String name, Map<String, ?> overrides) {
    return new RecordingProducer(
        this,
        name,
        clients.createProducer(library, name, overrides),
        !overrides.containsKey("enable.idempotence"),
        RecordFormat.PLAIN);
  }

  /** Returns a new id. Ids increase, so they also serve as the clock of progress. */
  long allocateValueId() {
    return lastValueId.incrementAndGet();
  }

  /** Notes that {@code activity} completed work that began when {@code valueId} was allocated. */
  void reportProgress(String activity, long valueId) {
    progressByActivity.merge(activity, valueId, Math::max);
  }

  /** Declares that {@code client} must keep making progress on each partition. */
  void expectProgress(String client, List<TopicPartition> partitions) {
    partitions.forEach(partition -> reportProgress(client + " " + partition, 0));
  }

  /**
   * Declares that {@code activity} keeps needing new producer state, which a full budget refuses.
   */
  void addNewProducerActivity(String activity) {
    newProducerActivities.add(activity);
  }

  /**
   * Waits until every activity has completed new work, and returns those that exceed the progress
   * timeout. The timeout of an activity that needs new producer state starts when refusals end.
   */
  List<String> waitForActivities() throws InterruptedException {
    long valueId = allocateValueId();
    long startNs = getTimeNs();
    while (true) {
      List<String> pending = listActivitiesBehind(valueId);
      long expiredStartNs = getTimeNs() - Workload.PROGRESS_TIMEOUT.toNanos();
      List<String> stalled =
          pending.stream()
              .filter(
                  activity ->
                      startNs < expiredStartNs
                          && (!newProducerActivities.contains(activity)
                              || refusalEndNs < expiredStartNs))
              .toList();
      if (pending.isEmpty() || !stalled.isEmpty()) {
        return stalled;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private List<String> listActivitiesBehind(long valueId) {
    return progressByActivity.entrySet().stream()
        .filter(entry -> entry.getValue() < valueId)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  void addSubscription(String reader, List<TopicPartition> partitions) {
    trace.addEvent(new Subscription(reader, partitions));
    expectProgress(reader, partitions);
  }

  void reportLimit(AgedWorkload.Limit limit) {
    trace.addEvent(new Event.LimitReached(limit.name(), getTimeNs()));
    if (limit == AgedWorkload.Limit.PRODUCER_BUDGET) {
      refusalEndNs = getTimeNs() + clients.maxOutage().toNanos();
    }
  }

  void addSend(Send send) {
    trace.addEvent(send);
    if (send.outcome() == Outcome.SUCCEEDED) {
      updateExpectedProgress(send.producer(), send.partition(), send.valueId());
    }
  }

  void addPoll(Poll poll) {
    trace.addEvent(poll);
    updateExpectedProgress(poll.reader(), poll.partition(), poll.entries().getLast().valueId());
    highestOffsets.merge(
        new Reader(poll.reader(), poll.partition()), poll.entries().getLast().offset(), Math::max);
  }

  void addShareDelivery(Event.ShareDelivery delivery) {
    trace.addEvent(delivery);
    if (delivery.outcome() == Outcome.SUCCEEDED) {
      updateExpectedProgress(delivery.group(), delivery.partition(), delivery.entry().valueId());
    }
  }

  /** Everything below a share group's start offset counts as received. */
  void addShareStartOffset(String group, TopicPartition partition, long offset) {
    trace.addEvent(new Event.ShareStartOffset(group, partition, offset, getTimeNs()));
    highestOffsets.put(new Reader(group, partition), offset - 1);
  }

  long getHighestReceivedOffset(String reader, TopicPartition partition) {
    return highestOffsets.getOrDefault(new Reader(reader, partition), -1L);
  }

  boolean hasRequestTimeoutElapsed(long startNs) {
    return TimeUnit.NANOSECONDS.toMillis(getTimeNs() - startNs) >= ClientFactory.REQUEST_TIMEOUT_MS;
  }

  /** Records a commit that began at {@code startNs} and has just ended. */
  void addOffsetCommit(
      String group,
      Map<TopicPartition, Long> offsets,
      long transactionId,
      long startNs,
      Outcome outcome) {
    long endNs = getTimeNs();
    boolean resent = hasRequestTimeoutElapsed(startNs);
    offsets.forEach(
        (partition, offset) ->
            trace.addEvent(
                new OffsetCommit(
                    group, partition, offset, transactionId, startNs, endNs, outcome, resent)));
  }

  /** Throws unless {@code condition} holds within the longest outage and the progress timeout. */
  void waitUntil(String description, Condition condition) throws InterruptedException {
    Duration timeout = Workload.PROGRESS_TIMEOUT.plus(clients.maxOutage());
    if (!pollUntil(timeout, condition)) {
      throw new KafkaException(
          "Timed out after " + timeout.toSeconds() + " s waiting until " + description);
    }
  }

  /** Repeats {@code query} until it has a result, with the timeout of {@link #waitUntil}. */
  <T> T waitForValue(String description, OptionalQuery<T> query) throws InterruptedException {
    var results = new ArrayList<T>();
    waitUntil(description, () -> query.findValue().map(results::add).isPresent());
    return results.getFirst();
  }

  /** Returns whether {@code condition} held within the progress timeout. */
  boolean pollUntil(Condition condition) throws InterruptedException {
    return pollUntil(Workload.PROGRESS_TIMEOUT, condition);
  }

  private boolean pollUntil(Duration timeout, Condition condition) throws InterruptedException {
    long startNs = getTimeNs();
    while (!condition.test()) {
      if (getTimeNs() > startNs + timeout.toNanos()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
    return true;
  }

  private void updateExpectedProgress(String client, TopicPartition partition, long valueId) {
    progressByActivity.computeIfPresent(
        client + " " + partition, (_, previous) -> Math.max(previous, valueId));
  }

  List<TopicPartition> createPartitions(String topic, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new TopicPartition(qualifyName(topic), index))
        .toList();
  }
}
