package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Erasure is due 10 s after a deletion, long before the next periodic backup. */
class ErasureBackupTest {
  private final Scenario scenario =
      new Scenario(
          2,
          2,
          1 << 20,
          Map.of(
              "history.small.extent.bytes",
              "0",
              "history.object.bytes",
              "16384",
              "history.erase.deadline.ms",
              "40000",
              "undelete.grace.ms",
              "0",
              "controller.backup.interval.ms",
              "30000"));
  private final SimulatedCluster cluster = scenario.cluster;

  @BeforeEach
  void backUpAnObjectOfBothPartitions() {
    List<SimulatedProducer> producers =
        cluster.getReferences().stream()
            .map(
                reference ->
                    new SimulatedProducer(cluster, reference, SimulatedProducer.Mode.IDEMPOTENT, 1))
            .toList();
    producers.forEach(producer -> producer.produceBatch(2000));
    cluster.getScheduler().runFor(35_000);
  }

  @Test
  void erasesNothingAndReportsItWhileBackupsFail() {
    failBackups();
    expireFirstPartition();
    cluster.getScheduler().runFor(30_000);

    assertTrue(listProblems().toString().contains("backup"), listProblems().toString());
    FinalChecks.verifyBucket(cluster, FinalChecks.restoreBackup(cluster));

    cluster.getObjects().setErrorInjector((_, _) -> null);
    scenario.runUntilApplied(HistoryCommand.CompleteErasure.class);
    assertEquals(List.of(), listProblems());
  }

  @Test
  void erasesNothingThatTheLatestBackupRefersTo() {
    failBackups();
    expireFirstPartition();
    cluster.getScheduler().runFor(20_000);

    FinalChecks.stopNodes(cluster);
    FinalChecks.verifyBucket(cluster, FinalChecks.restoreBackup(cluster));
  }

  @Test
  void requestsABackupBeforeItErases() {
    long startTimeMs = cluster.getScheduler().getWallTimeMs();
    expireFirstPartition();

    scenario.runUntilApplied(HistoryCommand.CompleteErasure.class);

    assertTrue(cluster.getScheduler().getWallTimeMs() - startTimeMs < 22_000);
    FinalChecks.stopNodes(cluster);
    FinalChecks.verifyBucket(cluster, FinalChecks.restoreBackup(cluster));
  }

  @Test
  void reportsAnExtentThatCannotBeTrimmed() {
    scenario.produceBytes(scenario.createProducer(2), 400, 200);
    cluster.getScheduler().runFor(5000);
    IndexEntry lastExtent =
        cluster
            .getState()
            .runQuery(
                new HistoryQuery.DescribeIndexes(List.of(scenario.getReference().getPartitionId())))
            .indexes()
            .getFirst()
            .history()
            .decodeRecentExtents()
            .getLast();
    String key =
        ObjectKeys.formatKey(
            cluster.getState().getFleet().getClusterId(), lastExtent.location().objectId());
    cluster.getObjects().corruptObject(key, lastExtent.location().position());

    cluster.submitCommand(
        new TopicCommand.AdvanceLogStartOffsets(
            Map.of(scenario.getReference().getPartitionId(), lastExtent.endOffset() - 1)));
    cluster.getScheduler().runFor(15_000);
    assertTrue(
        listProblems().toString().contains("events-0 below offset"), listProblems().toString());

    cluster.getObjects().corruptObject(key, lastExtent.location().position());
    cluster.getScheduler().runFor(15_000);
    assertEquals(List.of(), listProblems());
  }

  private void failBackups() {
    cluster
        .getObjects()
        .setErrorInjector(
            (request, key) ->
                request == FakeObjectStore.Request.PUT && key.startsWith("controller-backups/")
                    ? ObjectStoreException.Kind.DENIED
                    : null);
  }

  private void expireFirstPartition() {
    cluster.submitCommand(
        new TopicCommand.AdvanceLogStartOffsets(
            Map.of(
                scenario.getReference().getPartitionId(), scenario.getReference().getEndOffset())));
  }

  private List<String> listProblems() {
    return cluster
        .getScheduler()
        .awaitResult(cluster.getOperator().runQuery(new HistoryQuery.ListJobProblems()))
        .problems();
  }
}
