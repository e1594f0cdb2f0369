package io.tidelog.broker.fetch;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.LostRangeTracker;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.log.api.HotReader;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a Fetch response says about a partition, and starts the ownership checks that it
 * needs. Confined to one network loop.
 */
final class FetchEvaluator {
  /** How long a reader's poll of one owner delays a response that can omit its partitions. */
  private static final long REFRESH_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final PartitionDirectory directory;
  private final HotReader hotReader;

  FetchEvaluator(PartitionDirectory directory, HotReader hotReader) {
    this.directory = directory;
    this.hotReader = hotReader;
  }

  /** Sets the entry's error and offsets, and returns whether it has records to read. */
  boolean evaluateEntry(FetchSession session, FetchRequest request, FetchEntry entry) {
    entry.recordBytes = 0;
    entry.needsEvaluation = true;
    entry.omitted = false;
    if (entry.error != Errors.NONE) {
      entry.error = Errors.NONE;
    }
    if (!request.guard.isTopicAllowed(entry.topic)) {
      entry.setError(Errors.TOPIC_AUTHORIZATION_FAILED);
      return false;
    }
    if (!(entry.verified && !request.mayBeFenced && tryUpdateOffsets(entry))
        && !verifyPartition(session, request, entry)) {
      return false;
    }
    // The response may wait for other partitions, and each evaluation resets the error.
    if (entry.equals(request.noticeEntry)
        || (request.version >= FetchRequest.FIRST_HINT_VERSION
            && request.connection.getClient().consumeRefreshRequest())) {
      request.noticeEntry = entry;
      entry.setError(Errors.NOT_LEADER_OR_FOLLOWER);
      return false;
    }
    if (entry.details != null && !checkColdRead(request, entry, entry.details.coldRead)) {
      return false;
    }
    entry.needsEvaluation = entry.getReadOffset() < entry.getEndOffset(request);
    return entry.needsEvaluation;
  }

  /** Returns false if the partition has another version, or the fetch offset is out of range. */
  private boolean tryUpdateOffsets(FetchEntry entry) {
    long lastStableOffset = hotReader.getLastStableOffset(entry.slot);
    long highWatermark = hotReader.getHighWatermark(entry.slot);
    long logStartOffset = entry.logStartOffset;
    if (!hotReader.hasVersion(entry.slot, entry.version)
        || entry.fetchOffset < logStartOffset
        || entry.fetchOffset > highWatermark) {
      return false;
    }
    entry.setOffsets(logStartOffset, Math.max(logStartOffset, lastStableOffset), highWatermark);
    return true;
  }

  /** Makes all checks, and returns whether the client may read at its position. */
  private boolean verifyPartition(FetchSession session, FetchRequest request, FetchEntry entry) {
    entry.verified = false;
    ReadablePartition partition = entry.partition;
    if (partition == null || partition.getStatus() == ReadablePartition.Status.CLOSED) {
      partition =
          entry.partitionId < 0
              ? null
              : directory.getFetchSource().findReadablePartition(entry.partitionId);
      session.entries.setPartition(entry, partition);
      if (partition == null) {
        entry.setError(getAbsenceError(session, request, entry));
        return false;
      }
    }
    if (request.mayBeFenced) {
      entry.setError(Errors.NOT_LEADER_OR_FOLLOWER);
      return false;
    }
    CompletableFuture<?> refresh = partition.requestRefresh(request.startNs, entry.fetchOffset);
    if (refresh != null) {
      awaitRefresh(request, entry, partition, refresh);
      return false;
    }
    // The check is read first, so that the offsets and the status are not older than its result.
    boolean ownershipConfirmed =
        entry.details != null
            && entry.details.ownershipCheck != null
            && entry.details.ownershipCheck.getNow(false);
    entry.version = partition.getVersion();
    // A dual write or the next owner may have acknowledged records since the start of a pause.
    boolean hasStaleOffsets =
        partition.getStatus() != ReadablePartition.Status.ACTIVE
            && partition.getPauseStartNs() - request.startNs <= 0;
    entry.setOffsets(
        partition.getLogStartOffset(),
        partition.getLastStableOffset(),
        partition.getHighWatermark());
    Connection connection = request.connection;
    if (hasStaleOffsets) {
      withholdOffsets(request, entry, partition);
      return false;
    }
    if (partition.getStatus() != ReadablePartition.Status.ACTIVE) {
      awaitResumption(request, entry, partition);
      return false;
    }
    Errors epochError = PartitionDirectory.checkLeaderEpoch(partition, entry.expectedLeaderEpoch);
    if (epochError != Errors.NONE) {
      entry.setError(epochError);
      return false;
    }
    List<LostRange> lostRanges = partition.getLostRanges();
    LostRange reachedRange = applyLostRanges(request, entry, lostRanges);
    if (reachedRange == null && entry.fetchOffset > entry.highWatermark && awaitsLink(entry)) {
      return false;
    }
    if (reachedRange != null
        || entry.fetchOffset < entry.logStartOffset
        || entry.fetchOffset > entry.highWatermark) {
      if (!ownershipConfirmed) {
        startOwnershipCheck(connection, entry, partition);
        return false;
      }
      if (reachedRange != null) {
        connection.getClient().getLostRanges().recordError(entry.partitionId, reachedRange);
      }
      entry.setError(Errors.OFFSET_OUT_OF_RANGE);
      return false;
    }
    entry.verified = lostRanges.isEmpty();
    return true;
  }

  /** Returns whether the client may have its position from the source of the topic's link. */
  private boolean awaitsLink(FetchEntry entry) {
    Topic topic = directory.getLog().getView().findTopic(entry.partitionId);
    TopicLink link = topic == null ? null : topic.link();
    return link != null
        && (link.promotion() == null
            || entry.fetchOffset
                <= link.promotion()
                    .getFirstWritableOffset(PartitionIds.getPartitionIndex(entry.partitionId)));
  }

  private void awaitResumption(
      FetchRequest request, FetchEntry entry, ReadablePartition partition) {
    Connection connection = request.connection;
    long deadlineNs = directory.getPauseDeadlineNs(partition);
    if (connection.getTimeNs() - deadlineNs >= 0) {
      entry.setError(Errors.NOT_LEADER_OR_FOLLOWER);
      // A home needs a result for every partition, and omits the failed ones itself.
      entry.omitted =
          request.hasTrait(ClientTrait.DISCARDS_RESPONSE_WITH_ERROR, entry)
              && !connection.getClient().isForwarded();
    } else {
      connection.wakeUpAt(deadlineNs);
    }
  }

  private void awaitRefresh(
      FetchRequest request,
      FetchEntry entry,
      ReadablePartition partition,
      CompletableFuture<?> refresh) {
    Connection connection = request.connection;
    var _ = refresh.thenRun(connection::wakeUp);
    withholdOffsets(request, entry, partition);
    long waitEndNs = partition.getPauseStartNs() + REFRESH_WAIT_NS;
    if (connection.getTimeNs() - waitEndNs < 0) {
      request.awaitsRefresh = true;
      connection.wakeUpAt(waitEndNs);
    }
  }

  /**
   * For offsets that may lack a record which was acknowledged before the request. An incremental
   * response omits the partition, and a full one waits for it.
   */
  private void withholdOffsets(
      FetchRequest request, FetchEntry entry, ReadablePartition partition) {
    entry.setOffsets(-1, -1, -1);
    entry.hasNewOffsets = false;
    awaitResumption(request, entry, partition);
    request.awaitsRefresh |= request.isFull() && entry.error == Errors.NONE;
  }

  /** Returns false if {@code read} failed permanently. */
  private static boolean checkColdRead(
      FetchRequest request, FetchEntry entry, @Nullable ColdRead read) {
    if (read == null) {
      return true;
    }
    // An earlier request, with another isolation level, may have started the read.
    if (read.getLimitOffset() > entry.getEndOffset(request)
        || (request.readCommitted && !read.isStable())) {
      entry.discardColdRead();
    } else if (read.hasFailedPermanently()) {
      entry.discardColdRead();
      entry.setError(Errors.KAFKA_STORAGE_ERROR);
      return false;
    }
    return true;
  }

  /**
   * A former owner has a stale end offset, and its OFFSET_OUT_OF_RANGE would reset the consumer.
   */
  private void startOwnershipCheck(
      Connection connection, FetchEntry entry, ReadablePartition partition) {
    EntryDetails details = entry.getOrCreateDetails();
    if (details.ownershipCheck == null) {
      details.ownershipCheck = directory.getFetchSource().confirmOffsets(partition);
      var _ = details.ownershipCheck.thenRun(connection::wakeUp);
    } else if (!details.ownershipCheck.getNow(true)) {
      // Without a WAL the check fails at once, so repeating it here would be a busy loop.
      details.ownershipCheck = null;
      entry.setError(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  private Errors getAbsenceError(FetchSession session, FetchRequest request, FetchEntry entry) {
    ClusterView view = directory.getLog().getView();
    if (entry.partitionId >= 0 && view.findVisiblePartition(entry.partitionId) != null) {
      return Errors.NOT_LEADER_OR_FOLLOWER;
    }
    // The topic may be created again under the same name, with other partition ids.
    session.invalidateEpoch();
    return entry.topic.getUnknownPartitionError(view, request.version);
  }

  /**
   * Ends the entry's reads at the next range that the client may not read, and returns that range
   * if the client's position is in it.
   */
  private static @Nullable LostRange applyLostRanges(
      FetchRequest request, FetchEntry entry, List<LostRange> ranges) {
    if (ranges.isEmpty() && entry.details == null) {
      return null;
    }
    EntryDetails details = entry.getOrCreateDetails();
    // KafkaJS does not advance past empty batches, and so would never reach a range behind them.
    long position =
        details.reachedLostRange && request.hasTrait(ClientTrait.ADVANCES_ONLY_BY_RECORDS, entry)
            ? details.firstLostOffset
            : entry.getReadOffset();
    LostRange next = findNextLostRange(request.connection.getClient(), entry, position, ranges);
    boolean reached = next != null && next.containsOffset(position);
    details.firstLostOffset = next == null ? Long.MAX_VALUE : next.startOffset();
    details.reachedLostRange &= reached;
    return reached ? next : null;
  }

  /** Returns the first range that ends after {@code position} and that the client may not read. */
  private static @Nullable LostRange findNextLostRange(
      ClientState client, FetchEntry entry, long position, List<LostRange> ranges) {
    if (ranges.isEmpty()) {
      return null;
    }
    LostRangeTracker tracker = client.getLostRanges();
    // Other libraries may reset to the timestamp of their last record.
    boolean resetsToLogStart = client.hasTrait(ClientTrait.RESETS_TO_LOG_START);
    tracker.recordFetch(
        entry.partitionId,
        position,
        LostRange.skipLostOffsets(ranges, entry.logStartOffset),
        resetsToLogStart);
    if (client.hasTrait(ClientTrait.REBUILDS_STATE_AFTER_OUT_OF_RANGE)) {
      tracker.recordArrival(entry.partitionId, position, ranges);
    }
    return ranges.stream()
        .filter(
            range -> range.endOffset() > position && !tracker.isReadable(entry.partitionId, range))
        .min(Comparator.comparingLong(LostRange::startOffset))
        .orElse(null);
  }
}
