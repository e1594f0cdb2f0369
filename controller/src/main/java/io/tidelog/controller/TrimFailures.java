package io.tidelog.controller;

import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.metadata.state.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The partitions whose deleted records an index update of this term could not remove from their
 * first extent. Confined to the state's scheduler.
 */
final class TrimFailures {
  private final ClusterState state;
  private final Map<Long, Long> logStartOffsetsByPartitionId = new TreeMap<>();

  TrimFailures(ClusterState state) {
    this.state = state;
  }

  void onCommandApplied(Command command, CommandResult result) {
    if (command instanceof HistoryCommand.FinishJob finish
        && finish.result() instanceof HistoryCommand.CommitIndex update
        && update.trimmed()
        && result.status() == CommandResult.Status.OK) {
      for (HistoryCommand.IndexChange change : update.partitions()) {
        if (change.root() != null && change.root().erasedOffset() < change.logStartOffset()) {
          logStartOffsetsByPartitionId.put(change.partitionId(), change.logStartOffset());
        }
      }
    }
  }

  List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    for (PartitionIndex index :
        state
            .runQuery(
                new HistoryQuery.DescribeIndexes(
                    List.copyOf(logStartOffsetsByPartitionId.keySet())))
            .indexes()) {
      long partitionId = index.history().partitionId();
      long offset = logStartOffsetsByPartitionId.getOrDefault(partitionId, 0L);
      IndexRoot root = index.history().root();
      Topic topic = state.findTopic(PartitionIds.getTopicNumber(partitionId));
      if (topic == null || root == null || root.erasedOffset() >= offset) {
        logStartOffsetsByPartitionId.remove(partitionId);
      } else {
        problems.add(
            "The deleted records of %s-%d below offset %d cannot be erased, and a broker's log has the cause. DeleteRecords up to offset %d removes their extent."
                .formatted(
                    topic.name(),
                    PartitionIds.getPartitionIndex(partitionId),
                    offset,
                    root.firstExtent().endOffset()));
      }
    }
    return problems;
  }
}
