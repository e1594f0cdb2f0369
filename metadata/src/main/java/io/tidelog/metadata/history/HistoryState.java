package io.tidelog.metadata.history;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryCommand.CommitCompaction;
import io.tidelog.metadata.protocol.HistoryCommand.CommitFlush;
import io.tidelog.metadata.protocol.HistoryCommand.CommitIndex;
import io.tidelog.metadata.protocol.HistoryCommand.CompleteOrphanScan;
import io.tidelog.metadata.protocol.HistoryCommand.ForgetObjects;
import io.tidelog.metadata.protocol.HistoryCommand.IndexChange;
import io.tidelog.metadata.protocol.HistoryCommand.NewObject;
import io.tidelog.metadata.protocol.HistoryCommand.TailExtents;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The controller's record of which objects are part of the log. Deterministic, and confined to the
 * thread of the enclosing state machine. Its size depends on the partition count, not on retention.
 *
 * <p>Invariant: an object's live bytes, summed over its ledger and {@link ObjectRegistry}, equal
 * the size of its blocks that recent extents and index pages refer to. Each command that adds or
 * drops a reference changes both at once.
 */
public final class HistoryState {
  private record Outcome(Status status, String message) {
    static final Outcome OK = new Outcome(Status.OK, "");
  }

  private final HistoryHost host;
  private final IndexTable indexes;
  private final ObjectRegistry objects;
  private final JobPlanner planner;

  public HistoryState(HistoryHost host, HistorySnapshot snapshot) {
    this.host = host;
    indexes = new IndexTable(host, snapshot);
    objects = new ObjectRegistry(snapshot.objects());
    planner = new JobPlanner(host, indexes, objects);
  }

  public Set<ObjectId> getDeadObjectIds() {
    return objects.getDeadObjects().stream()
        .map(HistorySnapshot.DeadObject::objectId)
        .collect(Collectors.toSet());
  }

  public HistorySnapshot createSnapshot() {
    return indexes.createSnapshot(objects.createSnapshot());
  }

  /** Applies the command whose state version is {@code version}. */
  public CommandResult apply(HistoryCommand command, long version) {
    String violation = HistoryCommandValidator.findViolation(command);
    Outcome outcome =
        violation != null
            ? new Outcome(Status.INVALID, violation)
            : switch (command) {
              case CommitFlush flush -> commitFlush(flush);
              case CommitCompaction compaction -> commitCompaction(compaction);
              case CommitIndex index -> commitIndex(index);
              case ForgetObjects(List<ObjectId> objectIds) -> {
                objectIds.forEach(objects::forgetObject);
                yield Outcome.OK;
              }
              case CompleteOrphanScan(int shard, long timeMs) -> {
                indexes.setHeader(shard, indexes.getHeader(shard).withOrphanScanTime(timeMs));
                yield Outcome.OK;
              }
            };
    return new CommandResult(outcome.status(), outcome.message(), version, 0, List.of());
  }

  public <R> R query(HistoryQuery<R> query) {
    Object result =
        switch (query) {
          case HistoryQuery.DescribeSizes(List<Long> partitionIds) -> {
            Map<Long, Long> sizes = new LinkedHashMap<>();
            partitionIds.forEach(
                id -> sizes.put(id, indexes.getHistory(id).computeDataSizeBytes()));
            yield new HistoryQuery.Sizes(sizes);
          }
          case HistoryQuery.DescribeIndexes(List<Long> partitionIds) ->
              new HistoryQuery.Indexes(
                  partitionIds.stream().map(indexes::describePartition).toList());
          case HistoryQuery.DescribeHistory _ -> createSnapshot();
          case HistoryQuery.FindJob request -> new HistoryQuery.FoundJob(planner.findJob(request));
        };
    return query.getResultType().cast(result);
  }

  private Outcome commitFlush(CommitFlush command) {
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
      return new Outcome(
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
    return Outcome.OK;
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

  private Outcome commitCompaction(CommitCompaction command) {
    Broker broker = planner.findRegistration(command.brokerEpoch());
    if (broker == null) {
      return refuseBrokerEpoch(command.brokerEpoch());
    }
    if (!command.objects().isEmpty()
        && !advanceCommitBoundary(command.objects().getLast().objectId())) {
      return Outcome.OK;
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
    return Outcome.OK;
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

  private Outcome commitIndex(CommitIndex command) {
    if (planner.findRegistration(command.brokerEpoch()) == null) {
      return refuseBrokerEpoch(command.brokerEpoch());
    }
    if (!advanceCommitBoundary(command.objects().getLast())) {
      return Outcome.OK;
    }
    long timeMs = command.timeMs();
    ShardHeader header = indexes.getHeader(command.shard());
    if (header.generation() != command.generation()
        || !command.foldedStagedObjectIds().stream().allMatch(objects::isStaged)) {
      command.objects().forEach(objectId -> objects.unlinkObject(objectId, timeMs));
      return new Outcome(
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
    long generation = header.generation() + 1;
    indexes.setHeader(
        command.shard(),
        command.cleaned()
            ? new ShardHeader(
                generation,
                command.ledger(),
                header.addedExtentCount(),
                header.foldTimeMs(),
                timeMs,
                header.orphanScanTimeMs())
            : new ShardHeader(
                generation,
                command.ledger(),
                0,
                timeMs,
                header.cleanTimeMs(),
                header.orphanScanTimeMs()));
    return Outcome.OK;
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
    indexes.putHistory(new PartitionHistory(partitionId, change.root(), IndexCodec.encode(recent)));
  }

  /** Releases the blocks of {@code extents} and clears that list. */
  private void releaseExtents(List<Extent> extents, long timeMs) {
    extents.forEach(
        extent -> objects.applyChange(LedgerEntry.ofRelease(extent.location()), timeMs));
    extents.clear();
  }

  private boolean advanceCommitBoundary(ObjectId lastObjectId) {
    return objects.advanceCommitBoundary(lastObjectId, planner.getWriterEpochs());
  }

  private static Outcome refuseBrokerEpoch(long brokerEpoch) {
    return new Outcome(Status.STALE_EPOCH, "brokerEpoch=" + brokerEpoch + " is not registered");
  }

  /** The references that one command adds to its own objects. */
  private static final class NewReferences {
    private final Map<ObjectId, Long> liveBytes = new HashMap<>();
    private final Map<ObjectId, Set<Long>> partitionIds = new HashMap<>();

    void addExtent(long partitionId, Extent extent) {
      ObjectId objectId = extent.location().objectId();
      liveBytes.merge(objectId, (long) extent.location().sizeBytes(), Long::sum);
      partitionIds.computeIfAbsent(objectId, _ -> new TreeSet<>()).add(partitionId);
    }

    void registerObjects(
        ObjectRegistry registry,
        List<NewObject> newObjects,
        int brokerId,
        long timeMs,
        boolean compacted) {
      for (NewObject object : newObjects) {
        var usage =
            new LedgerEntry(
                object.objectId(),
                object.sizeBytes(),
                liveBytes.getOrDefault(object.objectId(), 0L));
        if (usage.liveBytes() == 0) {
          registry.unlinkObject(object.objectId(), timeMs);
        } else if (object.staged()) {
          long[] ids =
              requireNonNull(partitionIds.get(object.objectId())).stream()
                  .mapToLong(Long::longValue)
                  .toArray();
          registry.stageObject(new StagedObject(usage, brokerId, timeMs, compacted, ids));
        } else {
          registry.applyChange(usage, timeMs);
        }
      }
    }
  }
}
