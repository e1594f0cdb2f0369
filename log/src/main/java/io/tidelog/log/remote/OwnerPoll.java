package io.tidelog.log.remote;

import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.metadata.model.Partition;
import java.util.List;

/**
 * A reader's request for the state of a broker's partitions. The broker answers at once, and keeps
 * nothing about the reader.
 *
 * @param readsFence whether the answer follows a new commit, instead of the evidence of ownership
 *     that suffices for a Fetch
 */
public record OwnerPoll(List<KnownState> partitions, boolean readsFence) {
  /**
   * What the reader has of a partition; -1 for nothing.
   *
   * @param onlyIfChanged whether the answer omits the partition if both values are current
   * @param includesBatches whether the answer has the cached batches from {@code highWatermark}
   */
  public record KnownState(
      long partitionId,
      int leaderEpoch,
      long highWatermark,
      boolean onlyIfChanged,
      boolean includesBatches) {}

  /**
   * The state of the partitions at a time between the request and this answer.
   *
   * @param confirmed false if the broker may have been taken over. The lists are then empty
   * @param viewVersion that of the broker's view, before the states were read. Only readers of
   *     0.4.0 use it
   * @param policyVersion a version at which the ACLs, entries and topics were those of the broker's
   *     view
   * @param refusedPartitionIds those that are not ACTIVE on the broker
   */
  public record Answer(
      boolean confirmed,
      long viewVersion,
      long policyVersion,
      List<OwnerState> partitions,
      List<Long> refusedPartitionIds) {
    static final Answer UNCONFIRMED = new Answer(false, -1, 0, List.of(), List.of());
  }

  /**
   * One partition on its owner.
   *
   * @param partition has the log start offset, the tails and the lost ranges
   * @param abortedTransactions those whose markers are in a tail and below {@code highWatermark},
   *     in the markers' order. Within the known leader epoch, only from the known high watermark
   * @param batches consecutive, from the known high watermark; may end before the new one
   */
  public record OwnerState(
      Partition partition,
      long highWatermark,
      long lastStableOffset,
      List<AbortedTransaction> abortedTransactions,
      byte[] batches) {}
}
