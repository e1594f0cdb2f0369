package io.tidelog.metadata.history.state;

import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.JobRecord;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.Shards;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult.Item;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryCommand.CommitFlush;
import io.tidelog.metadata.protocol.HistoryCommand.FinishJob;
import io.tidelog.metadata.protocol.HistoryCommand.JobResult;
import io.tidelog.metadata.protocol.HistoryCommand.ReplaceUsageTable;
import io.tidelog.metadata.protocol.HistoryCommand.RetryJobs;
import io.tidelog.metadata.protocol.HistoryCommand.StartJob;
import io.tidelog.metadata.protocol.HistoryCommand.TailExtents;
import java.util.Comparator;
import java.util.List;

/** Applies {@link HistoryCommand}s. Each changes the index and the objects' live bytes together. */
final class HistoryTransitions {
  static final Item SUCCESS = new Item(Status.OK, "");

  private final HistoryHost host;
  private final IndexTable indexes;
  private final ObjectRegistry objects;

  private final JobTable jobs;
  private final JobResults results;

  HistoryTransitions(HistoryHost host, IndexTable indexes, ObjectRegistry objects, JobTable jobs) {
    this.host = host;
    this.indexes = indexes;
    this.objects = objects;
    this.jobs = jobs;
    results = new JobResults(host, indexes, objects, jobs);
  }

  Item applyCommand(HistoryCommand command) {
    String violation = HistoryCommandValidator.findViolation(command, indexes.getShardCount());
    if (violation != null) {
      return new Item(Status.INVALID, violation);
    }
    return switch (command) {
      case CommitFlush flush -> commitFlush(flush);
      case StartJob start -> startJob(start);
      case FinishJob finish -> finishJob(finish);
      case RetryJobs _ -> {
        jobs.removeEndedJobs(Long.MAX_VALUE);
        yield SUCCESS;
      }
      case ReplaceUsageTable replacement -> replaceUsageTable(replacement);
      case JobResult result -> Version1History.replayResult(result, host, objects, results);
    };
  }

  private Item startJob(StartJob command) {
    ObjectId attemptId = command.attemptId();
    Broker worker = host.findRegistration(attemptId.writerEpoch());
    if (worker == null || !worker.isRunning()) {
      return refuseBrokerEpoch(attemptId.writerEpoch());
    }
    if (jobs.findAttempt(attemptId) != null) {
      return SUCCESS;
    }
    if (!advanceCommitBoundary(attemptId) || !jobs.canReserveInputs(command.inputs())) {
      return new Item(Status.UNAVAILABLE, "The plan of " + command.inputs().key() + " is obsolete");
    }
    jobs.startAttempt(command);
    return SUCCESS;
  }

  /** A fenced worker may report too, which shows that the job did not end its process. */
  private Item finishJob(FinishJob command) {
    long brokerEpoch = command.attemptId().writerEpoch();
    boolean registered = host.findRegistration(brokerEpoch) != null;
    Item outcome = registered ? SUCCESS : refuseBrokerEpoch(brokerEpoch);
    JobRecord job = jobs.findAttempt(command.attemptId());
    if (job == null) {
      return outcome;
    }
    JobResult result = command.result();
    if (registered) {
      var _ = advanceCommitBoundary(new ObjectId(brokerEpoch, command.nextSequence() - 1));
      if (result != null) {
        String gap = results.findGap(result);
        outcome =
            gap != null
                ? new Item(Status.INVALID, gap)
                : results.applyResult(result, command.timeMs());
      }
    }
    if (result != null && outcome.status() == Status.OK) {
      jobs.removeJob(job);
    } else {
      jobs.recordFailure(
          job, command.timeMs(), result == null ? command.failure() : outcome.message());
    }
    return outcome;
  }

  private Item replaceUsageTable(ReplaceUsageTable command) {
    ShardHeader header = indexes.getHeader(command.shard());
    if (header.generation() == command.generation() && header.containsBlock(command.location())) {
      indexes.setHeader(
          command.shard(), header.withUsageTable(command.location()).withReleaseTimes(List.of()));
    }
    return SUCCESS;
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
      if (Shards.isValidCount(command.shardCount()) && indexes.isUnused()) {
        indexes.addShards(command.shardCount());
        objects.addShards(command.shardCount());
      }
      var references = new NewReferences();
      command.tails().forEach(tail -> appendExtents(command, tail, references));
      references.registerObjects(
          objects, command.objects(), wal.holderBrokerId(), command.timeMs(), /* merged= */ false);
    }
    return SUCCESS;
  }

  private void appendExtents(CommitFlush flush, TailExtents upload, NewReferences references) {
    long partitionId = upload.partitionId();
    Partition partition = host.findPartition(partitionId);
    Tail tail = partition == null ? null : partition.findTail(upload.leaderEpoch());
    List<Extent> uploaded = IndexCodec.decodeExtents(upload.extents());
    long endOffset = uploaded.getLast().endOffset();
    if (tail == null
        || tail.walEpoch() != flush.walEpoch()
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
    indexes.putHistory(
        history
            .withRecentExtents(recent)
            .withDirtyTime(
                history.dirtyTimeMs() == 0
                    ? flush.appendTimeMs()
                    : Math.min(history.dirtyTimeMs(), flush.appendTimeMs())));
    int shard = indexes.getShard(partitionId);
    indexes.setHeader(shard, indexes.getHeader(shard).withAddedExtents(weight));
    host.advanceTailStart(partitionId, upload.leaderEpoch(), endOffset, upload.openAtEnd());
  }

  static Item refuseBrokerEpoch(long brokerEpoch) {
    return new Item(Status.STALE_EPOCH, "brokerEpoch=" + brokerEpoch + " is not registered");
  }

  private boolean advanceCommitBoundary(ObjectId lastObjectId) {
    return objects.advanceCommitBoundary(lastObjectId, host.getWriterEpochs());
  }
}
