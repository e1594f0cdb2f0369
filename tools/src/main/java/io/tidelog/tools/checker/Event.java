package io.tidelog.tools.checker;

import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** An operation or observation of a client. Times are from {@link ClientTrace#getTimeNs}. */
public sealed interface Event {
  /** The transaction id of an operation outside any transaction. */
  long NO_TRANSACTION = -1;

  /** What the client was told. A FAILED operation must never take effect. */
  enum Outcome {
    SUCCEEDED,
    FAILED,
    UNKNOWN
  }

  /** A record as a consumer received it. {@code valueId} is negative if its content is invalid. */
  record Entry(long offset, long valueId) {}

  /**
   * One record. Value ids are unique, and increase in each producer's order of sending.
   *
   * @param offset negative if the client reported none
   */
  record Send(
      String producer,
      boolean idempotent,
      TopicPartition partition,
      long valueId,
      long transactionId,
      long startNs,
      long endNs,
      Outcome outcome,
      long offset)
      implements Event {}

  /** A transaction, which is FAILED if it was aborted or its commit was never requested. */
  record Transaction(long transactionId, long commitRequestNs, Outcome outcome) implements Event {}

  /** Declares that {@code reader} must have received every committed record when the run ends. */
  record Subscription(String reader, List<TopicPartition> partitions) implements Event {}

  /**
   * The records of one partition in one poll.
   *
   * @param reader a consumer, or the group of which it is a member
   * @param position the offset at which the consumer had to continue, or -1 after a rebalance
   */
  record Poll(
      String reader,
      TopicPartition partition,
      boolean committedOnly,
      long timeNs,
      long position,
      List<Entry> entries)
      implements Event {}

  /**
   * A commit of a group's position. The deletion of a topic counts as a commit of offset -1.
   *
   * @param transactionId the transaction that contains the commit, or {@link #NO_TRANSACTION}
   * @param resent whether the client may have abandoned an attempt, which can take effect later
   */
  record OffsetCommit(
      String group,
      TopicPartition partition,
      long offset,
      long transactionId,
      long startNs,
      long endNs,
      Outcome outcome,
      boolean resent)
      implements Event {}

  /** A group's position as the cluster reported it, or -1 for none. */
  record OffsetFetch(String group, TopicPartition partition, long offset, long startNs, long endNs)
      implements Event {}

  /**
   * Declares that a share group must have accepted every committed record when the run ends.
   *
   * @param keepsConnections whether its requests outlast any move, so that only a fault ends a
   *     session
   */
  record ShareSubscription(String group, List<TopicPartition> partitions, boolean keepsConnections)
      implements Event {}

  /**
   * A record that a member of a share group received, and then released or accepted.
   *
   * @param earliestNs the record was acquired after this time
   * @param outcome of the acknowledgement, which ended at {@code endNs}
   */
  record ShareDelivery(
      String group,
      TopicPartition partition,
      Entry entry,
      int deliveryCount,
      long earliestNs,
      long receiptNs,
      boolean released,
      Outcome outcome,
      long endNs)
      implements Event {}

  /** A share group's first unfinished offset as the cluster reported it, or -1 for none. */
  record ShareStartOffset(String group, TopicPartition partition, long offset, long timeNs)
      implements Event {}

  /** The earliest and the latest offset of a partition, as the cluster reported them. */
  record OffsetQuery(
      TopicPartition partition, long earliestOffset, long latestOffset, long startNs, long endNs)
      implements Event {}

  /** A request to delete the records below {@code beforeOffset}. */
  record Deletion(
      TopicPartition partition, long beforeOffset, long startNs, long endNs, Outcome outcome)
      implements Event {}

  /** Declares that a partition keeps only the last record of each key. */
  record KeyCompaction(TopicPartition partition) implements Event {}

  /** Declares a partition's retention.bytes. */
  record SizeLimit(TopicPartition partition, long sizeBytes) implements Event {}

  /** A change of retention.ms, after which records up to {@code maxValueId} may be deleted. */
  record Expiration(TopicPartition partition, long maxValueId, long startNs) implements Event {}

  /**
   * A move of all partitions after the final reads, and the bytes that brokers received.
   *
   * @param maintenanceBytes the part of receivedBytes that brokers attribute to maintenance jobs
   */
  record IdleMove(int partitionCount, long receivedBytes, long maintenanceBytes) implements Event {}

  /** A request to move {@code partition} during a burst of sends to it. */
  record BurstMove(TopicPartition partition, long startNs, long endNs, Outcome outcome)
      implements Event {}

  /** A whole partition, read by a new consumer after the faults and the writes have ended. */
  record FinalRead(
      TopicPartition partition,
      boolean committedOnly,
      long startOffset,
      long endOffset,
      List<Entry> entries)
      implements Event {}

  /** The records from {@code startOffset} to {@code endOffset}, read by a new consumer. */
  record Scan(
      TopicPartition partition,
      long startOffset,
      long endOffset,
      List<Entry> entries,
      long startNs,
      long endNs)
      implements Event {}

  /**
   * A confirmed deletion of the partition's topic, which is then created again under the same name.
   * One with {@code endNs=0} declares such a partition.
   */
  record TopicDeletion(TopicPartition partition, long endNs) implements Event {}

  /** The timestamp that the leader gave a record of a topic with LogAppendTime. */
  record AppendTime(TopicPartition partition, long offset, int leaderEpoch, long timestampMs)
      implements Event {}

  /** Declares that a committed offset may expire once it is {@code retentionNs} old. */
  record OffsetRetention(long retentionNs) implements Event {}

  /** Declares that the run must reach an expiry or a budget at least {@code minCount} times. */
  record LimitExpectation(String limit, long minCount) implements Event {}

  /** A client observed the effect of an expiry or a budget. */
  record LimitReached(String limit, long timeNs) implements Event {}

  /** A period with moves and drains but without faults. */
  record FaultFreePeriod(long startNs, long endNs) implements Event {}

  /** An injected fault, from its start until it was healed. */
  record Fault(String type, String description, long startNs, long endNs) implements Event {}

  /**
   * A sequence error for a batch at {@code baseSequence} ended a producer, by a known defect of the
   * client that only a fault or a timeout may trigger. The producer writes one partition.
   */
  record ClientDefect(
      String producer, int baseSequence, long startNs, long endNs, boolean mayHaveTimedOut)
      implements Event {}

  /** The blocking calls of a transactional producer. */
  enum TransactionOperation {
    INITIALIZE,
    SEND_OFFSET,
    COMMIT,
    ABORT
  }

  /**
   * One call of a transactional producer that writes {@code topic}.
   *
   * @param resent whether the client may have abandoned an attempt, which can take effect later
   */
  record TransactionCall(
      String producer,
      String topic,
      TransactionOperation operation,
      long startNs,
      long endNs,
      boolean succeeded,
      boolean resent,
      boolean usesLibrdkafka)
      implements Event {}

  /**
   * The only producer of a transactional id was told that its epoch is stale.
   *
   * @param startNs the start of the transaction or the initialization that failed
   */
  record Fencing(String producer, String error, long startNs, long endNs) implements Event {}

  /** The offsets of a partition's transaction markers, read after its {@link FinalRead}. */
  record MarkerRead(TopicPartition partition, List<Long> offsets) implements Event {}

  /** A violation that needs no analysis, such as a crash or an exception in a client. */
  record Failure(Anomaly anomaly, String description, long timeNs) implements Event {}
}
