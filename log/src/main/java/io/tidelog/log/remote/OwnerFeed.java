package io.tidelog.log.remote;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.log.api.BatchRange;
import io.tidelog.log.api.HotReader;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.log.remote.OwnerPoll.Answer;
import io.tidelog.log.remote.OwnerPoll.KnownState;
import io.tidelog.log.remote.OwnerPoll.OwnerState;
import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the polls of readers from what a broker's log has published, so that only a fence read
 * involves the log's thread. Confined to its executor, except as a listener.
 */
public final class OwnerFeed implements Log.Listener {
  /** Bounds the time for which one answer delays the executor's other tasks. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private static final byte[] NO_BATCHES = new byte[0];

  private final Log log;
  private final BooleanSupplier checkOwnership;
  private final Executor executor;
  private final HotReader hotReader;
  private final BatchRange range = new BatchRange();

  /** The first view that had the current ACLs, entries and topics. */
  private volatile ClusterView policyView = ClusterView.EMPTY;

  /** {@code checkOwnership} returns whether a Fetch that starts now may be answered. */
  public OwnerFeed(Log log, BooleanSupplier checkOwnership, Executor executor) {
    this.log = log;
    this.checkOwnership = checkOwnership;
    this.executor = executor;
    hotReader = log.createHotReader();
  }

  public CompletableFuture<Answer> answerPoll(OwnerPoll poll) {
    if (!poll.readsFence()) {
      return CompletableFuture.completedFuture(
          checkOwnership.getAsBoolean()
              ? buildAnswer(poll, findPartitions(poll))
              : Answer.UNCONFIRMED);
    }
    List<@Nullable ReadablePartition> partitions = findPartitions(poll);
    return log.confirmOwnership()
        .thenApplyAsync(
            confirmed -> confirmed ? buildAnswer(poll, partitions) : Answer.UNCONFIRMED, executor);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  public void onViewChanged(ClusterView view) {
    ClusterView previous = policyView;
    if (view.acls() != previous.acls()
        || view.entries() != previous.entries()
        || view.topicsByName() != previous.topicsByName()) {
      policyView = view;
    }
  }

  /** Returns null for each partition that is not ACTIVE. */
  private List<@Nullable ReadablePartition> findPartitions(OwnerPoll poll) {
    List<@Nullable ReadablePartition> partitions = new ArrayList<>(poll.partitions().size());
    for (KnownState known : poll.partitions()) {
      ReadablePartition partition = log.findReadablePartition(known.partitionId());
      partitions.add(partition != null && isActive(partition) ? partition : null);
    }
    return partitions;
  }

  private Answer buildAnswer(OwnerPoll poll, List<@Nullable ReadablePartition> partitions) {
    long viewVersion = log.getView().version();
    List<OwnerState> states = new ArrayList<>();
    List<Long> refusedIds = new ArrayList<>();
    int remainingBytes = MAX_BATCH_BYTES;
    try {
      for (int index = 0; index < partitions.size(); index++) {
        KnownState known = poll.partitions().get(index);
        ReadablePartition partition = partitions.get(index);
        if (partition != null && known.onlyIfChanged() && !hasChanged(partition, known)) {
          continue;
        }
        OwnerState state = partition == null ? null : readState(partition, known, remainingBytes);
        if (state == null) {
          refusedIds.add(known.partitionId());
        } else {
          states.add(state);
          remainingBytes -= state.batches().length;
        }
      }
    } finally {
      hotReader.unpinSegments();
    }
    return new Answer(true, viewVersion, policyView.version(), states, refusedIds);
  }

  private static boolean hasChanged(ReadablePartition partition, KnownState known) {
    return partition.getLeaderEpoch() != known.leaderEpoch()
        || partition.getHighWatermark() != known.highWatermark();
  }

  /** Returns null if the partition is moving. */
  private @Nullable OwnerState readState(ReadablePartition owned, KnownState known, int maxBytes) {
    long version = owned.getVersion();
    long lastStableOffset = owned.getLastStableOffset();
    long highWatermark = owned.getHighWatermark();
    List<AbortedTransaction> aborted =
        owned.getAbortedTransactions(
            owned.getLeaderEpoch() == known.leaderEpoch() ? known.highWatermark() : 0,
            highWatermark);
    // The log applies a view before it removes the transactions that the view shows as uploaded.
    Partition partition = log.getView().findPartition(known.partitionId());
    if (partition == null
        || partition.tails().isEmpty()
        || partition.leaderEpoch() != owned.getLeaderEpoch()
        || !isActive(owned)) {
      return null;
    }
    long uploadedOffset = partition.tails().getFirst().startOffset();
    boolean hasBatches =
        known.includesBatches()
            && known.highWatermark() >= uploadedOffset
            && known.highWatermark() < highWatermark;
    return new OwnerState(
        partition,
        Math.max(highWatermark, partition.logStartOffset()),
        Math.max(lastStableOffset, partition.logStartOffset()),
        aborted.stream()
            .filter(
                transaction ->
                    transaction.markerOffset() >= uploadedOffset
                        && transaction.markerOffset() < highWatermark)
            .toList(),
        hasBatches
            ? copyBatches(owned.getSlot(), version, known.highWatermark(), highWatermark, maxBytes)
            : NO_BATCHES);
  }

  private byte[] copyBatches(int slot, long version, long offset, long endOffset, int maxBytes) {
    if (!hotReader.locateBatches(slot, version, offset, endOffset, maxBytes, false, range)
        || range.getSizeBytes() == 0) {
      return NO_BATCHES;
    }
    ByteBuf output = Unpooled.wrappedBuffer(new byte[range.getSizeBytes()]).clear();
    if (!hotReader.readBatches(
        slot,
        version,
        offset,
        range,
        (segment, index, sizeBytes) -> output.writeBytes(segment.getBuffer(), index, sizeBytes))) {
      return NO_BATCHES;
    }
    hotReader.recordFetch(slot, range.getSizeBytes());
    return output.array();
  }

  private static boolean isActive(ReadablePartition partition) {
    return partition.getStatus() == ReadablePartition.Status.ACTIVE;
  }
}
