package io.tidelog.metadata.history.state;

import io.tidelog.metadata.history.ErasureGroups;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntries;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.JobInputs;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.CommandResult.Item;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryCommand.CommitIndex;
import io.tidelog.metadata.protocol.HistoryCommand.CommitKeyCompaction;
import io.tidelog.metadata.protocol.HistoryCommand.CommitMerge;
import io.tidelog.metadata.protocol.HistoryCommand.CompleteErasure;
import io.tidelog.metadata.protocol.HistoryCommand.CompleteOrphanScan;
import io.tidelog.metadata.protocol.HistoryCommand.IndexChange;
import io.tidelog.metadata.protocol.HistoryCommand.JobResult;
import io.tidelog.metadata.protocol.HistoryCommand.RemoveDeletedObjects;
import io.tidelog.metadata.protocol.HistoryCommand.RootCopy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies the results of jobs. Each changes the index and the objects' live bytes together. */
final class JobResults {
  private final HistoryHost host;
  private final IndexTable indexes;
  private final ObjectRegistry objects;
  private final JobTable jobs;

  JobResults(HistoryHost host, IndexTable indexes, ObjectRegistry objects, JobTable jobs) {
    this.host = host;
    this.indexes = indexes;
    this.objects = objects;
    this.jobs = jobs;
  }

  /**
   * Describes offsets that neither an extent nor a tail would have after {@code result}, or returns
   * null.
   */
  @Nullable String findGap(JobResult result) {
    List<IndexChange> changes =
        switch (result) {
          case CommitIndex index -> index.partitions();
          case CommitKeyCompaction compaction -> List.of(compaction.change());
          case CommitMerge _, CompleteErasure _, CompleteOrphanScan _, RemoveDeletedObjects _ ->
              List.of();
        };
    for (IndexChange change : changes) {
      PartitionIndex index = indexes.describePartition(change.partitionId());
      List<Extent> unfolded =
          IndexEntries.listEndingAfter(index.decodeFoldableExtents(), change.foldedOffset());
      long startOffset = Math.max(index.logStartOffset(), change.logStartOffset());
      long endOffset =
          unfolded.isEmpty() ? index.getUploadedOffset() : unfolded.getFirst().startOffset();
      IndexRoot root = change.root();
      if (startOffset < endOffset
          && (root == null || root.startOffset() > startOffset || root.endOffset() != endOffset)) {
        return "partitionId=%d needs the offsets [%d, %d), but has root=%s"
            .formatted(change.partitionId(), startOffset, endOffset, root);
      }
    }
    return null;
  }

  Item applyResult(JobResult result, long timeMs) {
    switch (result) {
      case CommitIndex index -> {
        return commitIndex(index, timeMs);
      }
      case CommitMerge merge -> commitMerge(merge, timeMs);
      case CommitKeyCompaction compaction -> commitKeyCompaction(compaction, timeMs);
      case CompleteErasure erasure -> completeErasure(erasure, timeMs);
      case RemoveDeletedObjects(List<ObjectId> objectIds) ->
          objectIds.forEach(objects::removeDeletedObject);
      case CompleteOrphanScan(int shard, long scanTimeMs) ->
          indexes.setHeader(shard, indexes.getHeader(shard).withOrphanScanTime(scanTimeMs));
    }
    return HistoryTransitions.SUCCESS;
  }

  private void commitMerge(CommitMerge command, long timeMs) {
    var references = new NewReferences();
    Set<ObjectId> inputs = new HashSet<>(command.inputs());
    inputs.removeIf(input -> !objects.isStaged(input));
    for (MaintenanceJob.PartitionExtents partition : command.partitions()) {
      PartitionHistory history = indexes.getHistory(partition.partitionId());
      JobInputs reservation = jobs.findReservation(partition.partitionId());
      List<Extent> recent = history.decodeRecentExtents();
      for (Extent merged : IndexCodec.decodeExtents(partition.extents())) {
        List<Extent> parts = findParts(recent, merged, inputs);
        if (!parts.isEmpty()
            && (reservation == null || merged.startOffset() >= reservation.endOffset())) {
          releaseExtents(parts, /* ageMs= */ 0, timeMs);
          parts.add(merged);
          references.addExtent(partition.partitionId(), merged);
        }
      }
      indexes.putHistory(history.withRecentExtents(recent));
    }
    Broker worker = host.findRegistration(command.brokerEpoch());
    references.registerObjects(
        objects,
        command.objects(),
        worker == null ? 0 : worker.brokerId(),
        timeMs,
        /* merged= */ true);
    command.inputs().forEach(objects::unstageObject);
  }

  /** Returns a view of the extents in {@code inputs} that exactly cover {@code merged}, or none. */
  private static List<Extent> findParts(List<Extent> recent, Extent merged, Set<ObjectId> inputs) {
    int startIndex = IndexEntries.findFirstEndingAfter(recent, merged.startOffset());
    int endIndex = startIndex;
    long offset = merged.startOffset();
    while (offset < merged.endOffset()
        && endIndex < recent.size()
        && recent.get(endIndex).startOffset() == offset
        && inputs.contains(recent.get(endIndex).location().objectId())) {
      offset = recent.get(endIndex++).endOffset();
    }
    return recent.subList(startIndex, offset == merged.endOffset() ? endIndex : startIndex);
  }

  private Item commitIndex(CommitIndex command, long timeMs) {
    ShardHeader header = indexes.getHeader(command.shard());
    if (header.generation() != command.generation()
        || !command.foldedSmallExtentObjectIds().stream().allMatch(objects::isStaged)) {
      command.objects().forEach(objectId -> objects.unlinkObject(objectId, timeMs));
      return new Item(
          Status.UNAVAILABLE,
          "shard=" + command.shard() + " changed after generation=" + command.generation());
    }
    command.usageChanges().forEach(change -> objects.applyChange(change, timeMs));
    command.unlinkedObjectIds().forEach(objectId -> objects.unlinkObject(objectId, timeMs));
    command.partitions().forEach(change -> replaceRoot(change, timeMs));
    hideExpiredRecords(command.partitions());
    command.copiedRoots().forEach(this::moveRoot);
    if (header.usageTable() != null) {
      objects.unlinkObject(header.usageTable().objectId(), timeMs);
    }
    header = header.withUsageTable(command.usageTable()).withReleaseTimes(command.releaseTimesMs());
    indexes.setHeader(
        command.shard(),
        command.cleaned()
            ? header
            : header.withFold(command.truncated() ? 0 : command.timeMs(), command.trimmed()));
    return HistoryTransitions.SUCCESS;
  }

  private void hideExpiredRecords(List<IndexChange> changes) {
    Map<Long, Long> offsets = new TreeMap<>();
    for (IndexChange change : changes) {
      HistoryCommand.ExpiredRange range = change.expired();
      Partition partition = range == null ? null : host.findPartition(change.partitionId());
      if (range != null
          && partition != null
          && partition.logStartOffset() >= range.startOffset()
          && partition.logStartOffset() < range.endOffset()) {
        offsets.put(change.partitionId(), range.endOffset());
      }
    }
    host.hideExpiredRecords(offsets);
  }

  private void moveRoot(RootCopy copy) {
    PartitionHistory history = indexes.getHistory(copy.partitionId());
    IndexRoot root = history.root();
    if (root != null && root.location().equals(copy.source())) {
      var moved =
          new IndexRoot(
              copy.target(),
              root.dataSizeBytes(),
              root.firstExtent(),
              root.cleanerState(),
              root.startOffset(),
              root.endOffset(),
              root.erasedOffset());
      indexes.putHistory(
          new PartitionHistory(
              copy.partitionId(), moved, history.recentExtents(), history.dirtyTimeMs()));
    }
  }

  private void commitKeyCompaction(CommitKeyCompaction command, long timeMs) {
    command.usageChanges().forEach(change -> objects.applyChange(change, timeMs));
    replaceRoot(command.change(), timeMs);
    PartitionHistory history = indexes.getHistory(command.change().partitionId());
    boolean dirty =
        IndexRoot.CleanerState.of(history.root(), history.decodeRecentExtents()).dirtySizeBytes()
            > 0;
    indexes.putHistory(history.withDirtyTime(dirty ? command.dirtyTimeMs() : 0));
  }

  private void completeErasure(CompleteErasure command, long timeMs) {
    command.usageChanges().forEach(change -> objects.applyChange(change, timeMs));
    int shard = ErasureGroups.getShard(command.group());
    ShardHeader header = indexes.getHeader(shard);
    if (header.generation() == command.generation() && !header.releaseTimesMs().isEmpty()) {
      List<Long> timesMs = new ArrayList<>(header.releaseTimesMs());
      timesMs.set(ErasureGroups.getIndexInShard(command.group()), command.oldestReleaseTimeMs());
      indexes.setHeader(shard, header.withReleaseTimes(timesMs));
    }
  }

  private void replaceRoot(IndexChange change, long timeMs) {
    long partitionId = change.partitionId();
    if (change.logStartOffset() > indexes.describePartition(partitionId).logStartOffset()) {
      host.advanceLogStartOffset(partitionId, change.logStartOffset());
    }
    PartitionIndex index = indexes.describePartition(partitionId);
    IndexRoot previous = index.history().root();
    if (previous != null
        && !indexes.getHeader(indexes.getShard(partitionId)).containsBlock(previous.location())) {
      objects.applyChange(UsageEntry.ofRelease(previous.location()), timeMs);
    }
    List<Extent> recent = index.history().decodeRecentExtents();
    recent.subList(0, IndexEntries.findFirstEndingAfter(recent, change.foldedOffset())).clear();
    releaseExtents(
        recent.subList(0, IndexEntries.findFirstEndingAfter(recent, index.logStartOffset())),
        host.getGraceMs(PartitionIds.getTopicNumber(partitionId)),
        timeMs);
    indexes.putHistory(
        new PartitionHistory(
            partitionId,
            change.root(),
            IndexCodec.encodeEntries(recent),
            index.history().dirtyTimeMs()));
  }

  /** Releases the blocks of {@code extents} and clears that list. */
  private void releaseExtents(List<Extent> extents, long ageMs, long timeMs) {
    extents.forEach(
        extent -> objects.applyChange(UsageEntry.ofRelease(extent.location(), ageMs), timeMs));
    extents.clear();
  }
}
