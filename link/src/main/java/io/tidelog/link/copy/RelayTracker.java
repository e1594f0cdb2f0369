package io.tidelog.link.copy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.Scheduler;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.link.relay.RelayRequest;
import io.tidelog.link.relay.RelayResult;
import io.tidelog.link.relay.RelayedBatch;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.ControllerClient;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/// Decides when a relayed batch is acknowledged. Confined to the log's thread.
///
/// The source's acknowledgement is not enough, because a promotion may already have read the
/// source's end. One of these must follow it:
///
/// | Evidence | Used if | Why it suffices |
/// |---|---|---|
/// | The batch's copy is confirmed | The copy is current | Both clusters have the batch |
/// | A later commit is confirmed | The copy lags | This owner reports the end of its relays later |
/// | The controller has the topic as MIRRORING | The partition has moved | Any drain begins later |
final class RelayTracker {
  private static final long REVIEW_INTERVAL_MS = 100;

  /** The heap of a batch's objects. */
  private static final int BATCH_OVERHEAD_BYTES = 512;

  private static final RelayResult UNKNOWN_OUTCOME =
      RelayResult.ofError(
          Errors.REQUEST_TIMED_OUT, "The link cannot confirm that its source has stored the batch");

  private static final RelayResult OLD_DUPLICATE =
      RelayResult.ofError(Errors.DUPLICATE_SEQUENCE_NUMBER, "The copy has the batch");

  /** A relayed batch until its result. */
  private final class PendingBatch {
    final LinkedPartition linked;
    final LinkSession session;
    final RelayedBatch batch;
    final int offsetCount;
    final long producerId;
    final short producerEpoch;
    final int baseSequence;
    final Consumer<RelayResult> onResult;

    /** The source's acknowledgement, once there is one. */
    RelayResult result = UNKNOWN_OUTCOME;

    PendingBatch(
        LinkedPartition linked,
        Topic topic,
        LinkSession session,
        RelayRequest request,
        Consumer<RelayResult> onResult) {
      this.linked = linked;
      this.session = session;
      this.onResult = onResult;
      offsetCount = RecordBatches.getOffsetCount(request.buffer(), request.batchIndex());
      producerEpoch = RecordBatches.getProducerEpoch(request.buffer(), request.batchIndex());
      baseSequence = RecordBatches.getBaseSequence(request.buffer(), request.batchIndex());
      producerId = RecordBatches.getProducerId(request.buffer(), request.batchIndex());
      batch =
          new RelayedBatch(
              topic,
              linked.partition.getPartitionId(),
              request,
              producerId >= 0 && linked.partition.getProducerEpoch(producerId) >= 0,
              producerId >= 0 && linked.mirror.hasFirstSequence(producerId),
              response -> scheduler.execute(() -> handleResponse(this, response)));
    }

    /** Kafka recognizes only a producer's last five batches. A move can put more behind a retry. */
    boolean isOldDuplicate(RelayResult response) {
      return response.error() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
          && producerId >= 0
          && linked.partition.getStatus() == ReadablePartition.Status.ACTIVE
          && linked.mirror.hasSequences(producerId, producerEpoch, baseSequence, offsetCount);
    }

    boolean isCopiedBelow(long offset) {
      return result.baseOffset() >= 0 && result.baseOffset() <= offset - offsetCount;
    }
  }

  private final Log log;
  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final long maxBytes;

  // A batch is in these three, in this order. The first has all until their results.
  private final Set<PendingBatch> pendingBatches = new LinkedHashSet<>();
  private final Set<PendingBatch> unansweredBatches = new LinkedHashSet<>();
  private final Set<PendingBatch> uncopiedBatches = new LinkedHashSet<>();

  /** Those for which the next query asks the controller. */
  private final List<PendingBatch> movedBatches = new ArrayList<>();

  private long usedBytes;
  private boolean querying;
  private boolean reviewScheduled;

  RelayTracker(Log log, ControllerClient controller, long maxBytes) {
    this.log = log;
    this.controller = controller;
    this.maxBytes = maxBytes;
    scheduler = log.getScheduler();
  }

  /** Returns false while too many bytes are pending. */
  boolean tryStartBatch(
      LinkedPartition linked,
      Topic topic,
      LinkSession session,
      RelayRequest request,
      Consumer<RelayResult> onResult) {
    if (usedBytes >= maxBytes) {
      return false;
    }
    var pending = new PendingBatch(linked, topic, session, request, onResult);
    pendingBatches.add(pending);
    unansweredBatches.add(pending);
    usedBytes += pending.batch.getSizeBytes() + BATCH_OVERHEAD_BYTES;
    linked.relayCount++;
    session.relayCount++;
    session.relayBatch(pending.batch);
    scheduleReview();
    return true;
  }

  /** The client of {@code session} has ended. */
  void failBatches(LinkSession session) {
    unansweredBatches.stream()
        .filter(pending -> pending.session == session)
        .toList()
        .forEach(pending -> finishBatch(pending, UNKNOWN_OUTCOME));
  }

  void confirmCopiedBatches() {
    if (!uncopiedBatches.isEmpty()) {
      List.copyOf(uncopiedBatches).forEach(this::confirmBatch);
    }
  }

  /** Ends the batches that are overdue, or that a promotion has overtaken. */
  void reviewBatches() {
    if (pendingBatches.isEmpty()) {
      return;
    }
    confirmCopiedBatches();
    long nowNs = scheduler.getTimeNs();
    pendingBatches.stream()
        .filter(
            pending ->
                nowNs - pending.batch.getDeadlineNs() >= 0
                    || (unansweredBatches.contains(pending) && !isUnpromoted(pending)))
        .toList()
        .forEach(pending -> finishBatch(pending, UNKNOWN_OUTCOME));
  }

  private void scheduleReview() {
    if (!reviewScheduled && !pendingBatches.isEmpty()) {
      reviewScheduled = true;
      scheduler.scheduleMs(
          REVIEW_INTERVAL_MS,
          () -> {
            reviewScheduled = false;
            reviewBatches();
            scheduleReview();
          });
    }
  }

  private void handleResponse(PendingBatch pending, RelayResult response) {
    if (!endRelay(pending)) {
      return;
    }
    if (response.isStored() || pending.isOldDuplicate(response)) {
      pending.result = response.isStored() ? response : OLD_DUPLICATE;
      uncopiedBatches.add(pending);
      confirmBatch(pending);
    } else if (response.error() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
      finishBatch(pending, RelayResult.ofSequenceError(!pending.linked.isCurrent()));
    } else {
      finishBatch(pending, response);
    }
  }

  private void confirmBatch(PendingBatch pending) {
    LeaderPartition partition = pending.linked.partition;
    if (!uncopiedBatches.contains(pending)) {
      return;
    }
    if (!isUnpromoted(pending)) {
      finishBatch(pending, judgeByTopic(pending, findTopic(pending)));
    } else if (pending.isCopiedBelow(partition.getHighWatermark())) {
      finishBatch(pending, pending.result);
    } else if (partition.getStatus() != LeaderPartition.Status.ACTIVE) {
      uncopiedBatches.remove(pending);
      askController(pending);
    } else if (!pending.linked.isCurrent() || pending.result.baseOffset() < 0) {
      uncopiedBatches.remove(pending);
      scheduler.onCompletion(
          log.awaitCommit(log.requestCommit()),
          confirmed -> {
            if (confirmed && isUnpromoted(pending)) {
              finishBatch(pending, pending.result);
            } else {
              askController(pending);
            }
          },
          _ -> askController(pending));
    }
  }

  private void askController(PendingBatch pending) {
    movedBatches.removeIf(moved -> !pendingBatches.contains(moved));
    movedBatches.add(pending);
    startQuery();
  }

  private void startQuery() {
    if (querying || movedBatches.isEmpty()) {
      return;
    }
    querying = true;
    List<PendingBatch> batches = List.copyOf(movedBatches);
    movedBatches.clear();
    ClusterView known = log.getView();
    scheduler.onCompletion(
        controller.runQuery(new ClusterQuery.GetUpdate(known.version(), /* omitsAcls= */ true)),
        update ->
            finishQuery(
                batches, pending -> judgeByTopic(pending, findTopic(pending, known, update))),
        _ -> finishQuery(batches, _ -> UNKNOWN_OUTCOME));
  }

  private void finishQuery(List<PendingBatch> batches, Function<PendingBatch, RelayResult> judge) {
    querying = false;
    batches.forEach(pending -> finishBatch(pending, judge.apply(pending)));
    startQuery();
  }

  /** {@code topic} is promoted, or was read from the controller after the source's response. */
  private static RelayResult judgeByTopic(PendingBatch pending, @Nullable Topic topic) {
    TopicLink link = topic == null ? null : topic.link();
    if (link == null) {
      return UNKNOWN_OUTCOME;
    }
    TopicLink.Promotion promotion = link.promotion();
    int partitionIndex = PartitionIds.getPartitionIndex(pending.linked.partition.getPartitionId());
    return link.state() == TopicLink.State.MIRRORING
            || (promotion != null && pending.isCopiedBelow(promotion.getEndOffset(partitionIndex)))
        ? pending.result
        : UNKNOWN_OUTCOME;
  }

  private static @Nullable Topic findTopic(
      PendingBatch pending, ClusterView known, ClusterUpdate update) {
    long partitionId = pending.linked.partition.getPartitionId();
    int topicNumber = PartitionIds.getTopicNumber(partitionId);
    return update.topics().stream()
        .filter(topic -> topic.topicNumber() == topicNumber)
        .findFirst()
        .orElse(
            update.full() || update.deletedTopicNumbers().contains(topicNumber)
                ? null
                : known.findTopic(partitionId));
  }

  private @Nullable Topic findTopic(PendingBatch pending) {
    return log.getView().findTopic(pending.linked.partition.getPartitionId());
  }

  private boolean isUnpromoted(PendingBatch pending) {
    Topic topic = findTopic(pending);
    return topic != null && topic.isUnpromoted();
  }

  /** Returns whether the batch had been awaiting the source. */
  @CanIgnoreReturnValue
  private boolean endRelay(PendingBatch pending) {
    if (!unansweredBatches.remove(pending)) {
      return false;
    }
    pending.batch.cancel();
    pending.linked.relayCount--;
    pending.linked.relayEndTimeNs = scheduler.getTimeNs();
    pending.session.relayCount--;
    return true;
  }

  private void finishBatch(PendingBatch pending, RelayResult result) {
    if (pendingBatches.remove(pending)) {
      endRelay(pending);
      uncopiedBatches.remove(pending);
      usedBytes -= pending.batch.getSizeBytes() + BATCH_OVERHEAD_BYTES;
      pending.onResult.accept(result);
    }
  }
}
