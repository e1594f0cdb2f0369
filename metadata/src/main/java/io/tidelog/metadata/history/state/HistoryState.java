package io.tidelog.metadata.history.state;

import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.JobRecord;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The controller's record of which objects are part of the log. Deterministic, and confined to the
 * thread of the enclosing state machine. Its size depends on the partition count, not on retention.
 *
 * <p>Invariant: an object's live bytes, summed over its usage table and {@link ObjectRegistry},
 * equal the size of its blocks that recent extents and index pages refer to. Each command that adds
 * or drops a reference changes both at once.
 */
public final class HistoryState {

  private final IndexTable indexes;
  private final ObjectRegistry objects;
  private final HistoryTransitions transitions;
  private final JobTable jobs;
  private final JobPlanner planner;

  public HistoryState(HistoryHost host, HistorySnapshot snapshot) {

    this(
        host,
        new IndexTable(host, snapshot),
        new ObjectRegistry(snapshot.objects(), snapshot.shards().size()),
        snapshot.jobs());
  }

  private HistoryState(
      HistoryHost host, IndexTable indexes, ObjectRegistry objects, List<JobRecord> jobRecords) {
    this.indexes = indexes;
    this.objects = objects;
    jobs = new JobTable(host, indexes, objects, jobRecords);
    transitions = new HistoryTransitions(host, indexes, objects, jobs);
    planner = new JobPlanner(host, indexes, objects, jobs);
  }

  /**
   * Returns a copy that any thread may query, without copying a partition's history. {@code
   * imageHost} must be an immutable copy of the host.
   */
  public HistoryState createImage(HistoryHost imageHost) {
    return new HistoryState(
        imageHost,
        new IndexTable(imageHost, indexes),
        new ObjectRegistry(objects),
        jobs.createSnapshot());
  }

  /** Returns an immutable set. */
  public Set<ObjectId> getUnlinkedObjectIds() {
    return objects.getUnlinkedObjectIds();
  }

  /** Returns the expiry time of the latest index update or orphan scan, or 0. */
  public long getLatestJobTimeMs() {
    return IntStream.range(0, indexes.getShardCount())
        .mapToObj(indexes::getHeader)
        .mapToLong(header -> Math.max(header.foldTimeMs(), header.orphanScanTimeMs()))
        .max()
        .orElse(0);
  }

  public HistorySnapshot createSnapshot() {
    return indexes.createSnapshot(objects.createSnapshot(), jobs.createSnapshot());
  }

  /** Ends the attempts of a broker that has drained, so that its exit does not count as a crash. */
  public void cancelJobs(long brokerEpoch) {
    jobs.cancelAttempts(brokerEpoch);
  }

  /** Applies the command whose state version is {@code version}. */
  public CommandResult applyCommand(HistoryCommand command, long version) {
    CommandResult.Item outcome = transitions.applyCommand(command);
    return new CommandResult(outcome.status(), outcome.message(), version, 0, List.of());
  }

  public <R> R answerQuery(HistoryQuery<R> query) {
    Object result =
        switch (query) {
          case HistoryQuery.DescribeSizes(List<Long> partitionIds) -> {
            Map<Long, Long> sizes = new LinkedHashMap<>();
            partitionIds.forEach(
                id -> sizes.put(id, indexes.getHistory(id).computeDataSizeBytes()));
            yield new HistoryQuery.Sizes(sizes);
          }
          case HistoryQuery.DescribeIndexes(List<Long> partitionIds, long _) ->
              new HistoryQuery.Indexes(
                  partitionIds.stream().map(indexes::describePartition).toList(), 0, 0);
          case HistoryQuery.DescribeHistory _ -> createSnapshot();
          case HistoryQuery.ListJobProblems(long eraseDelayMs) ->
              new HistoryQuery.JobProblems(jobs.listProblems(eraseDelayMs));
          case HistoryQuery.FindJob request -> new HistoryQuery.FoundJob(planner.findJob(request));
        };
    return query.getResultType().cast(result);
  }
}
