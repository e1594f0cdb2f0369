package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.ClusterQuery.DeletionStatus;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Precondition;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Deletes topics and records, shortens retentions, and undoes or purges some of that. {@link
 * ReferenceLog} checks that nothing else reveals a record, and the readers check what returns.
 */
final class DeletingOperator {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private boolean stopped;

  DeletingOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
    cluster.getController().addCommandListener(this::checkState);
    scheduleStep();
  }

  /** From now on, only restores what is not final, also if a delayed command deletes it. */
  void stopDeleting() {
    stopped = true;
  }

  private void scheduleStep() {
    cluster
        .getClientProcess()
        .scheduleMs(
            random.nextLong(50, 1_500),
            () -> {
              if (stopped) {
                ClusterQuery.Deletions listing = listDeletions();
                listing.deletions().forEach(deletion -> undoDeletion(listing, deletion));
              } else {
                runStep();
              }
              scheduleStep();
            });
  }

  private void runStep() {
    ReferenceLog reference = cluster.drawElement(cluster.getReferences());
    UUID topicId = reference.getTopic().topicId();
    ClusterQuery.Deletions listing = listDeletions();
    int choice = random.nextInt(listing.deletions().isEmpty() ? 5 : 10);
    if (choice < 2) {
      cluster.submitCommand(
          new TopicCommand.AdvanceLogStartOffsets(
              Map.of(reference.getPartitionId(), random.nextLong(reference.getEndOffset() + 1))));
    } else if (choice < 4) {
      Map<String, String> limit =
          choice == 2
              ? Map.of("retention.ms", "168")
              : Map.of("retention.bytes", String.valueOf(random.nextInt(50_000)));
      cluster.submitCommand(new TopicCommand.AlterTopicConfigs(topicId, limit, List.of()));
    } else if (choice == 4) {
      cluster.submitCommand(new TopicCommand.BeginTopicDeletions(List.of(topicId)));
    } else if (choice == 5) {
      DeletionStatus deletion = cluster.drawElement(listing.deletions());
      cluster.submitCommand(
          new OperatorCommand.PurgeDeletions(
              Map.of(deletion.topicNumber(), deletion.deletionId())));
    } else {
      undoDeletion(listing, cluster.drawElement(listing.deletions()));
    }
  }

  private void undoDeletion(ClusterQuery.Deletions listing, DeletionStatus deletion) {
    cluster
        .getTrace()
        .countPath(
            deletion.deletesTopic()
                ? "undo.topic"
                : deletion.offsetCount() == 0
                    ? "undo.nothing"
                    : deletion.previousRetention() == null ? "undo.records" : "undo.retention");
    cluster.submitCommand(
        new OperatorCommand.UndoDeletion(
            deletion.topicNumber(),
            deletion.topicId(),
            deletion.deletionId(),
            listing.version(),
            deletion.topicName(),
            Precondition.NONE));
  }

  private ClusterQuery.Deletions listDeletions() {
    return cluster.getState().runQuery(new ClusterQuery.ListDeletions());
  }

  /**
   * Every hidden offset must belong to a deletion, or it would be neither restorable nor erased.
   */
  private void checkState(Command command) {
    long listedCount =
        listDeletions().deletions().stream().mapToLong(DeletionStatus::offsetCount).sum();
    long hiddenCount =
        cluster.getState().getUpdate(Broker.NO_BROKER, 0).partitions().stream()
            .mapToLong(
                route ->
                    cluster
                        .getState()
                        .getPartitions()
                        .getPartition(route.partitionId())
                        .hiddenOffsetCount())
            .sum();
    checkInvariant(
        listedCount == hiddenCount,
        "hidden offsets",
        "The deletions have %d offsets, and the partitions hide %d after %s",
        listedCount,
        hiddenCount,
        command);
  }
}
