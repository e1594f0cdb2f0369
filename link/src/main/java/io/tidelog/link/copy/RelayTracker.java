package io.tidelog.link.copy;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.Scheduler;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.link.OwnerClient;
import io.tidelog.link.PartitionProgress;
import io.tidelog.link.relay.RelayRequest;
import io.tidelog.link.relay.RelayResult;
import io.tidelog.link.relay.RelayedBatch;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.AppendResult.Status;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/// Decides when a relayed batch is acknowledged. Confined to the log's thread.
///
/// The source's acknowledgement is not enough: this cluster must also be able to serve the batch.
///
/// | The partition | Evidence |
/// |---|---|
/// | Is still here | Its high watermark |
/// | Has moved | The high watermark that its next owner reports |
/// | Is promoted | The promotion's end offset |
///
/// The copy therefore has every acknowledged batch, and its producer table decides each sequence
/// before the relay, as for a local append.
final class RelayTracker {

  private static final long REVIEW_INTERVAL_MS = 100;

  private static final long OWNER_TIMEOUT_MS = 1000;
  private static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

  /** The heap of a batch's objects. */
  private static final int BATCH_OVERHEAD_BYTES = 512;

  private static final RelayResult UNKNOWN_OUTCOME =
      RelayResult.ofError(
          Errors.REQUEST_TIMED_OUT, "The link cannot confirm that both clusters have the batch");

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

    /** The copy's end before the relay. */
    final long copyEndOffset;

    final Consumer<RelayResult> onResult;

    /** The source's acknowledgement or the producer table's, once there is one. */
    RelayResult result = UNKNOWN_OUTCOME;

    /** The copy has the batch once it ends here. */
    long requiredEndOffset = UNKNOWN_OFFSET;

    /** Whether it keeps {@code session} open, and the partition's copy running. */
    boolean holdsSession = true;

    PendingBatch(
        LinkedPartition linked,
        Topic topic,
        LinkSession session,
        RelayRequest request,
        @Nullable RelayedBatch predecessor,
        boolean lacksHistory,
        Consumer<RelayResult> onResult) {
      this.linked = linked;
      this.session = session;
      this.onResult = onResult;
      copyEndOffset = linked.mirror.getEndOffset();
      offsetCount = RecordBatches.getOffsetCount(request.buffer(), request.batchIndex());
      producerEpoch = RecordBatches.getProducerEpoch(request.buffer(), request.batchIndex());
      baseSequence = RecordBatches.getBaseSequence(request.buffer(), request.batchIndex());
      producerId = RecordBatches.getProducerId(request.buffer(), request.batchIndex());
      batch =
          new RelayedBatch(
              topic,
              linked.partition.getPartitionId(),
              request,
              predecessor,
              lacksHistory,
              response -> scheduler.execute(() -> handleResponse(this, response)));
    }

    boolean isPartitionActive() {
      return linked.partition.getStatus() == ReadablePartition.Status.ACTIVE;
    }

    /** A source that has lost records assigns their offsets again. */
    boolean isReplaced() {
      if (result.verdict() != null || result.baseOffset() < 0) {
        return false;
      }
      if (result.baseOffset() >= copyEndOffset) {
        return linked.relayed.hasOtherBatch(batch, result);
      }
      // The copy can lack the sequences of a retry only if the source has deleted its first
      // attempt.
      return producerId < 0
          || (!hasCopiedSequences() && result.baseOffset() >= linked.partition.getLogStartOffset());
    }

    boolean hasCopiedSequences() {
      return producerId >= 0
          && isPartitionActive()
          && linked.mirror.hasSequences(producerId, producerEpoch, baseSequence, offsetCount);
    }
  }

  private record OwnerQuery(int brokerId, String linkName) {}

  private final Log log;
  private final Scheduler scheduler;
  private final OwnerClient owners;
  private final long maxBytes;

  // A batch is in these three, in this order. The first has all until their results.
  private final Set<PendingBatch> pendingBatches = new LinkedHashSet<>();
  private final Set<PendingBatch> unansweredBatches = new LinkedHashSet<>();
  private final Set<PendingBatch> uncopiedBatches = new LinkedHashSet<>();

  private final Set<OwnerQuery> runningQueries = new HashSet<>();
  private long usedBytes;
  private boolean reviewScheduled;

  RelayTracker(Log log, OwnerClient owners, long maxBytes) {
    this.log = log;
    this.owners = owners;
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
    var verdict = new AppendResult();
    linked.mirror.checkBatch(
        request.buffer(), request.batchIndex(), request.oldest(), request.digest(), verdict);
    Status status = verdict.getStatus();
    boolean followsGap =
        status == Status.OUT_OF_ORDER_SEQUENCE || status == Status.UNKNOWN_SEQUENCE;
    RelayedBatch predecessor =
        followsGap ? linked.relayed.findPredecessor(request.buffer(), request.batchIndex()) : null;
    // Only the source knows whether the producer has filled the gap by writing there.
    boolean relays =
        status == Status.APPENDED || predecessor != null || (followsGap && request.oldest());
    RelayResult decided = RelayResult.ofVerdict(verdict, linked.partition.getLogStartOffset());
    if (!relays && !decided.isStored()) {
      onResult.accept(decided);
      return true;
    }
    var pending =
        new PendingBatch(
            linked,
            topic,
            session,
            request,
            predecessor,
            followsGap || verdict.isResumed(),
            onResult);
    pendingBatches.add(pending);
    linked.relayed.addBatch(relays ? pending.producerId : -1, pending.batch, pending.copyEndOffset);
    usedBytes += pending.batch.getSizeBytes() + BATCH_OVERHEAD_BYTES;
    linked.awaitingCount++;
    session.relayCount++;
    if (relays) {
      unansweredBatches.add(pending);
      linked.relayCount++;

      session.relayBatch(pending.batch);
    } else {
      awaitCopy(pending, decided);
    }
    scheduleReview();
    return true;
  }

  /** The client of {@code session} has ended. */
  void failBatches(LinkSession session) {
    for (PendingBatch pending : List.copyOf(pendingBatches)) {
      if (pending.session == session) {
        releaseSession(pending);
        if (unansweredBatches.contains(pending)) {
          finishBatch(pending, UNKNOWN_OUTCOME);
        }
      }
    }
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
            uncopiedBatches.stream()
                .filter(pending -> !pending.isPartitionActive())
                .forEach(this::queryOwner);
            scheduleReview();
          });
    }
  }

  private void handleResponse(PendingBatch pending, RelayResult response) {
    if (!endRelay(pending, response)) {
      return;
    }
    if (response.isStored()) {
      awaitCopy(pending, response);
    } else if (response.error() != Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
      finishBatch(pending, response);
    } else if (pending.hasCopiedSequences()) {
      // Kafka recognizes only a producer's last five batches. A move can put more behind a retry.
      awaitCopy(pending, OLD_DUPLICATE);
    } else {
      finishBatch(
          pending,
          RelayResult.ofSequenceError(
              pending.linked.assessBacklog() != LinkedPartition.Backlog.NONE));
    }
  }

  private void awaitCopy(PendingBatch pending, RelayResult result) {
    pending.result = result;
    if (result.baseOffset() >= 0) {
      pending.requiredEndOffset = result.baseOffset() + pending.offsetCount;
    }
    uncopiedBatches.add(pending);
    confirmBatch(pending);
  }

  private void confirmBatch(PendingBatch pending) {
    if (!uncopiedBatches.contains(pending)) {
      return;
    }
    if (pending.requiredEndOffset == UNKNOWN_OFFSET && pending.hasCopiedSequences()) {
      pending.requiredEndOffset = pending.linked.mirror.getEndOffset();
    }
    Topic topic = findTopic(pending);
    TopicLink link = topic == null ? null : topic.link();
    LeaderPartition partition = pending.linked.partition;
    long copiedEndOffset =
        link == null
            ? -1
            : link.promotion() == null
                ? partition.getHighWatermark()
                : link.promotion()
                    .getEndOffset(PartitionIds.getPartitionIndex(partition.getPartitionId()));
    if (copiedEndOffset >= pending.requiredEndOffset) {
      acknowledgeBatch(pending);
    } else if (link == null || !link.isCopied()) {
      finishBatch(pending, UNKNOWN_OUTCOME);
    } else if (!pending.isPartitionActive()) {
      releaseSession(pending);
      if (pending.requiredEndOffset == UNKNOWN_OFFSET) {
        finishBatch(pending, UNKNOWN_OUTCOME);
      }
    }
  }

  /** The source also acknowledges new records that have the sequences of a stored batch. */
  private void acknowledgeBatch(PendingBatch pending) {
    RelayResult result = pending.result;
    long digest = pending.batch.getDigest();
    if (pending.isReplaced()) {
      result = UNKNOWN_OUTCOME;
    } else if (digest != BatchDigests.NONE && result.verdict() == null) {
      if (pending.isPartitionActive()) {
        var verdict = new AppendResult();
        pending.linked.mirror.checkBatch(
            pending.batch.getBatch(), 0, /* oldest= */ false, digest, verdict);
        if (verdict.getDuplicateEvidence() == AppendResult.DuplicateEvidence.DIFFERENT_RECORDS) {
          result = RelayResult.ofVerdict(verdict, result.logStartOffset());
        }
      } else {
        // The next owner compares the records of the retry.
        result = UNKNOWN_OUTCOME;
      }
    }
    finishBatch(pending, result);
  }

  /** Any broker's confirmed end is evidence, also if it is no longer the owner. */
  private void queryOwner(PendingBatch pending) {
    ClusterView view = log.getView();
    Partition partition = view.findPartition(pending.linked.partition.getPartitionId());
    Broker owner = partition == null ? null : view.brokers().get(view.getLeaderId(partition));
    Topic topic = findTopic(pending);
    if (owner == null || topic == null) {
      return;
    }
    var query = new OwnerQuery(owner.brokerId(), requireNonNull(topic.link()).linkName());
    if (runningQueries.add(query)) {
      scheduler.onCompletion(
          owners.readProgress(owner, query.linkName(), OWNER_TIMEOUT_MS),
          progress -> {
            runningQueries.remove(query);
            Map<Long, Long> endsById =
                progress.stream()
                    .collect(
                        Collectors.toMap(
                            PartitionProgress::partitionId, PartitionProgress::endOffset));
            uncopiedBatches.stream()
                .filter(
                    moved ->
                        endsById.getOrDefault(moved.linked.partition.getPartitionId(), -1L)
                            >= moved.requiredEndOffset)
                .toList()
                .forEach(this::acknowledgeBatch);
          },
          _ -> runningQueries.remove(query));
    }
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
  private boolean endRelay(PendingBatch pending, RelayResult response) {
    if (!unansweredBatches.remove(pending)) {
      return false;
    }
    pending.batch.cancel();
    pending.linked.relayCount--;
    pending.linked.relayEndTimeNs = scheduler.getTimeNs();
    if (response.isStored() && response.baseOffset() >= 0) {
      pending.linked.relayed.recordOffsets(
          response.baseOffset(), response.baseOffset() + pending.offsetCount);
    } else if (response.isStored() || response.error() == Errors.REQUEST_TIMED_OUT) {
      pending.linked.relayed.recordUnknownOffsets(scheduler.getTimeNs());
    }
    return true;
  }

  private static void releaseSession(PendingBatch pending) {
    if (pending.holdsSession) {
      pending.holdsSession = false;
      pending.linked.awaitingCount--;
      pending.session.relayCount--;
    }
  }

  private void finishBatch(PendingBatch pending, RelayResult result) {
    if (pendingBatches.remove(pending)) {
      endRelay(pending, result);
      releaseSession(pending);
      pending.linked.relayed.removeBatch(pending.producerId, pending.batch, pending.copyEndOffset);
      uncopiedBatches.remove(pending);
      usedBytes -= pending.batch.getSizeBytes() + BATCH_OVERHEAD_BYTES;
      pending.onResult.accept(result);
    }
  }
}
