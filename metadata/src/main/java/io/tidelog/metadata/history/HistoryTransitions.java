package io.tidelog.metadata.history;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult.Item;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryCommand.CommitCompaction;
import io.tidelog.metadata.protocol.HistoryCommand.CommitFlush;
import io.tidelog.metadata.protocol.HistoryCommand.CommitIndex;
import io.tidelog.metadata.protocol.HistoryCommand.CompleteOrphanScan;
import io.tidelog.metadata.protocol.HistoryCommand.ForgetObjects;
import io.tidelog.metadata.protocol.HistoryCommand.IndexChange;
import io.tidelog.metadata.protocol.HistoryCommand.TailExtents;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Applies {@link HistoryCommand}s. Each changes the index and the objects' live bytes together. */
final class HistoryTransitions {
  private static final Item SUCCESS = new Item(Status.OK, "");

  private final HistoryHost host;
  private final IndexTable indexes;
  private final ObjectRegistry objects;

  HistoryTransitions(HistoryHost host, IndexTable indexes, ObjectRegistry objects) {
    this.host = host;
    this.indexes = indexes;
    this.objects = objects;
  }

  Item applyCommand(HistoryCommand command) {
    String violation = HistoryCommandValidator.findViolation(command);
    if (violation != null) {
      return new Item(Status.INVALID, violation);
    }
    return switch (command) {
      case CommitFlush flush -> commitFlush(flush);
      case CommitCompaction compaction -> commitCompaction(compaction);
      case CommitIndex index -> commitIndex(index);
      case ForgetObjects(List<ObjectId> objectIds) -> {
        objectIds.forEach(objects::forgetObject);
        yield SUCCESS;
      }
      case CompleteOrphanScan(int shard, long timeMs) -> {
        indexes.setHeader(shard, indexes.getHeader(shard).withOrphanScanTime(timeMs));
        yield SUCCESS;
      }
    };
  }

  private Item commitFlush(CommitFlush command) {
    Wal wal =
        host.getWals().stream()
            .filter(
                held ->
                    held.walEpoch() == command.walEpoch()
                        && held.holderEpoch() == command.holderEpoch()
                        && held.holderBrokerId() != Broker.NO_BROKER)
            .findFirst()
            .orElse(null);
    if (wal == null) {
      return new Item(
          Status.STALE_EPOCH,
          "holderEpoch=" + command.holderEpoch() + " does not hold walEpoch=" + command.walEpoch());
    }
    if (advanceCommitBoundary(command.objects().getLast().objectId())) {
      var references = new NewReferences();
      command.tails().forEach(tail -> appendExtents(command.walEpoch(), tail, references));
      references.registerObjects(
          objects,
          command.objects(),
          wal.holderBrokerId(),
          command.timeMs(),
          /* compacted= */ false);
    }
    return SUCCESS;
  }

  private void appendExtents(long walEpoch, TailExtents upload, NewReferences references) {
    long partitionId = upload.partitionId();
    Partition partition = host.findPartition(partitionId);
    Tail tail = partition == null ? null : partition.findTail(upload.leaderEpoch());
    List<Extent> uploaded = IndexCodec.decodeExtents(upload.extents());
    long endOffset = uploaded.getLast().endOffset();
    if (tail == null
        || tail.walEpoch() != walEpoch
        || tail.startOffset() < uploaded.getFirst().startOffset()
        || tail.startOffset() >= endOffset
        || endOffset > tail.endOffset()) {
      return;
    }
    PartitionHistory history = indexes.getHistory(partitionId);
    List<Extent> recent = history.decodeRecentExtents();
    int weight = 0;
    for (Extent extent : uploaded) {
      if (extent.endOffset() > tail.startOffset()) {
        recent.add(extent.clipStart(tail.startOffset()));
        references.addExtent(partitionId, extent);
        weight += 1 + extent.abortedTransactions().size();
      }
    }
    // A sealed tail can be uploaded after the extents that follow it.
    recent.sort(Comparator.comparingLong(Extent::startOffset));
    indexes.putHistory(history.withRecentExtents(recent));
    int shard = Shards.getShard(partitionId);
    indexes.setHeader(shard, indexes.getHeader(shard).withAddedExtents(weight));
    host.advanceTailStart(partitionId, upload.leaderEpoch(), endOffset);
  }

  private Item commitCompaction(CommitCompaction command) {
    Broker broker = host.findRegistration(command.brokerEpoch());
    if (broker == null) {
      return refuseBrokerEpoch(command.brokerEpoch());
    }
    if (!command.objects().isEmpty()
        && !advanceCommitBoundary(command.objects().getLast().objectId())) {
      return SUCCESS;
    }
    var references = new NewReferences();
    Set<ObjectId> inputs = new HashSet<>(command.inputs());
    inputs.removeIf(input -> !objects.isStaged(input));
    for (MaintenanceJob.PartitionExtents partition : command.partitions()) {
      PartitionHistory history = indexes.getHistory(partition.partitionId());
      List<Extent> recent = history.decodeRecentExtents();
      for (Extent merged : IndexCodec.decodeExtents(partition.extents())) {
        List<Extent> parts = findParts(recent, merged, inputs);
        if (!parts.isEmpty()) {
          releaseExtents(parts, command.timeMs());
          parts.add(merged);
          references.addExtent(partition.partitionId(), merged);
        }
      }
      indexes.putHistory(history.withRecentExtents(recent));
    }
    references.registerObjects(
        objects, command.objects(), broker.brokerId(), command.timeMs(), /* compacted= */ true);
    command.inputs().forEach(objects::unstageObject);
    return SUCCESS;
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

  private Item commitIndex(CommitIndex command) {
    if (host.findRegistration(command.brokerEpoch()) == null) {
      return refuseBrokerEpoch(command.brokerEpoch());
    }
    if (!advanceCommitBoundary(command.objects().getLast())) {
      return SUCCESS;
    }
    long timeMs = command.timeMs();
    ShardHeader header = indexes.getHeader(command.shard());
    if (header.generation() != command.generation()
        || !command.foldedStagedObjectIds().stream().allMatch(objects::isStaged)) {
      command.objects().forEach(objectId -> objects.unlinkObject(objectId, timeMs));
      return new Item(
          Status.UNAVAILABLE,
          "Another job changed shard="
              + command.shard()
              + " after generation="
              + command.generation());
    }
    command.ledgerChanges().forEach(change -> objects.applyChange(change, timeMs));
    command.deadObjectIds().forEach(objectId -> objects.unlinkObject(objectId, timeMs));
    command.partitions().forEach(change -> replaceRoot(change, timeMs));
    if (header.ledger() != null) {
      objects.unlinkObject(header.ledger().objectId(), timeMs);
    }
    indexes.setHeader(
        command.shard(),
        command.cleaned()
            ? header.withCleaning(command.ledger(), timeMs)
            : header.withFold(command.ledger(), timeMs));
    return SUCCESS;
  }

  private void replaceRoot(IndexChange change, long timeMs) {
    long partitionId = change.partitionId();
    if (change.logStartOffset() > indexes.describePartition(partitionId).logStartOffset()) {
      host.advanceLogStartOffset(partitionId, change.logStartOffset());
    }
    PartitionIndex index = indexes.describePartition(partitionId);
    List<Extent> recent = index.history().decodeRecentExtents();
    recent.subList(0, IndexEntries.findFirstEndingAfter(recent, change.foldedOffset())).clear();
    releaseExtents(
        recent.subList(0, IndexEntries.findFirstEndingAfter(recent, index.logStartOffset())),
        timeMs);
    indexes.putHistory(
        new PartitionHistory(partitionId, change.root(), IndexCodec.encodeEntries(recent)));
  }

  /** Releases the blocks of {@code extents} and clears that list. */
  private void releaseExtents(List<Extent> extents, long timeMs) {
    extents.forEach(
        extent -> objects.applyChange(LedgerEntry.ofRelease(extent.location()), timeMs));
    extents.clear();
  }

  private static Item refuseBrokerEpoch(long brokerEpoch) {
    return new Item(Status.STALE_EPOCH, "brokerEpoch=" + brokerEpoch + " is not registered");
  }

  private boolean advanceCommitBoundary(ObjectId lastObjectId) {
    return objects.advanceCommitBoundary(lastObjectId, host.getWriterEpochs());
  }
}
