package io.tidelog.metadata.history.state;

import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.protocol.CommandResult.Item;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryCommand.CommitIndex;
import io.tidelog.metadata.protocol.HistoryCommand.CommitKeyCompaction;
import io.tidelog.metadata.protocol.HistoryCommand.CommitMerge;
import io.tidelog.metadata.protocol.HistoryCommand.CompleteErasure;
import io.tidelog.metadata.protocol.HistoryCommand.CompleteOrphanScan;
import io.tidelog.metadata.protocol.HistoryCommand.JobResult;
import io.tidelog.metadata.protocol.HistoryCommand.RemoveDeletedObjects;
import java.util.List;

/**
 * The part of {@link io.tidelog.common.codec.Version1Migration} that needs the controller's state,
 * and so cannot run while a value is decoded.
 */
public final class Version1History {
  private Version1History() {}

  /**
   * Returns the end of {@code root}. Version 1 did not store it: it is where the recent extents or
   * the tails begin.
   */
  public static long findRootEndOffset(IndexRoot root, PartitionIndex index) {
    return root.endOffset() > 0
        ? root.endOffset()
        : index.decodeFoldableExtents().stream()
            .mapToLong(Extent::startOffset)
            .findFirst()
            .orElse(index.getUploadedOffset());
  }

  /** Applies a result without a FinishJob. The commit boundary identifies a repetition. */
  static Item replayResult(
      JobResult result, HistoryHost host, ObjectRegistry objects, JobResults results) {
    long brokerEpoch;
    long timeMs;
    List<ObjectId> objectIds;
    switch (result) {
      case CommitMerge merge -> {
        brokerEpoch = merge.brokerEpoch();
        timeMs = merge.timeMs();
        objectIds = merge.objects().stream().map(HistoryCommand.NewObject::objectId).toList();
      }
      case CommitIndex index -> {
        brokerEpoch = index.brokerEpoch();
        timeMs = index.timeMs();
        objectIds = index.objects();
      }
      case RemoveDeletedObjects _, CompleteOrphanScan _ -> {
        return results.applyResult(result, 0);
      }
      case CommitKeyCompaction _, CompleteErasure _ -> {
        return new Item(Status.INVALID, "A job's result belongs in a FinishJob");
      }
    }
    if (host.findRegistration(brokerEpoch) == null) {
      return HistoryTransitions.refuseBrokerEpoch(brokerEpoch);
    }
    return objectIds.isEmpty()
            || objects.advanceCommitBoundary(objectIds.getLast(), host.getWriterEpochs())
        ? results.applyResult(result, timeMs)
        : HistoryTransitions.SUCCESS;
  }
}
