package io.tidelog.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand.CommitKeyCompaction;
import io.tidelog.metadata.protocol.HistoryCommand.FinishJob;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class JobTimeCheckTest {
  private final ClockFixture fixture = new ClockFixture(3, 3);
  private final JobTimeCheck check = new JobTimeCheck(fixture.getLeader(), () -> 1);
  private final List<Command> submittedCommands = new ArrayList<>();

  @Test
  void refusesAResultOnlyAfterItsDeadline() {
    long timeMs = awaitAgreement();

    assertEquals(
        CommandResult.Status.UNAVAILABLE,
        submitReport(createReport(timeMs, timeMs - 1)).getNow(null).status());
    assertFalse(submitReport(createReport(timeMs, timeMs)).isDone());
    assertEquals(List.of(createReport(timeMs, timeMs)), submittedCommands);
  }

  @Test
  void givesADelayedReportThePresentTimeOnceTheLeaderHasOne() {
    FinishJob delayed = createReport(fixture.scheduler.getWallTimeMs() - 300_000, 0);
    assertTrue(submitReport(delayed).isCompletedExceptionally());
    long timeMs = awaitAgreement();

    assertFalse(submitReport(delayed).isDone());

    assertEquals(List.of(createReport(timeMs, 0)), submittedCommands);
  }

  @Test
  void withholdsADeletionThatWasPlannedForAnOutdatedTime() {
    var deletion = new MaintenanceJob.Deletion(List.of(new ObjectId(1, 1)));
    assertFalse(check.mayRunJob(deletion, fixture.scheduler.getWallTimeMs()));
    long timeMs = awaitAgreement();

    assertFalse(check.mayRunJob(deletion, timeMs - 300_000));
    assertTrue(check.mayRunJob(deletion, timeMs));
  }

  @Test
  void expiresNoHorizonWhileARunningBrokerIsSilent() {
    var cluster = new ClockFixture(3, 3, 4);
    cluster.createTopic();
    cluster.scheduler.runFor(60_000);
    assertEquals(0, getOutageMs(cluster));

    cluster.stopNode(1);
    cluster.scheduler.runFor(65_000);
    assertEquals(Long.MAX_VALUE, getOutageMs(cluster));

    cluster.fenceBroker(1);
    cluster.scheduler.runFor(15_000);
    assertOutageAbout(65_000, cluster);
    cluster.scheduler.runFor(7000);
    assertEquals(0, getOutageMs(cluster));
  }

  @Test
  void learnsOfAnOutageBeforeItsTermFromTheBrokers() {
    var cluster = new ClockFixture(3, 3, 4);
    cluster.createTopic();
    cluster.scheduler.runFor(60_000);
    cluster.endTerm();
    cluster.scheduler.runFor(65_000);
    cluster.electLeader(1);
    assertEquals(Long.MAX_VALUE, getOutageMs(cluster));
    cluster.scheduler.runFor(5000);
    assertOutageAbout(65_000, cluster);

    cluster.electLeader(2);
    cluster.scheduler.runFor(5000);
    assertOutageAbout(65_000, cluster);
  }

  @Test
  void learnsOfAnOutageThatAShorterOneFollowed() {
    var cluster = new ClockFixture(3, 3, 4);
    cluster.createTopic();
    cluster.scheduler.runFor(60_000);
    for (long durationMs : new long[] {65_000, 7000}) {
      cluster.endTerm();
      cluster.scheduler.runFor(durationMs);
      cluster.electLeader(1);
      cluster.scheduler.runFor(5000);
    }

    cluster.electLeader(2);
    cluster.scheduler.runFor(5000);

    long outageMs = cluster.getLeader().computeOutageDurationMs(60_000, 0);
    assertTrue(outageMs >= 72_000 && outageMs < 100_000, "outageMs=" + outageMs);
  }

  @Test
  void countsAnOutageThatManyShorterOnesFollowed() {
    var cluster = new ClockFixture(3, 3);
    cluster.createTopic();
    cluster.scheduler.runFor(7_200_000);
    for (int index = 0; index <= 100; index++) {
      cluster.endTerm();
      cluster.scheduler.runFor(index == 0 ? 7_200_000 : 7000);
      cluster.electLeader(index % 3);
      cluster.scheduler.runFor(20_000);
    }

    long outageMs = cluster.getLeader().computeOutageDurationMs(3_600_000, 0);
    assertTrue(outageMs >= 7_900_000, "outageMs=" + outageMs);
  }

  /** A merged period that kept growing would stop the removal of tombstones. */
  @Test
  void countsLessThanTwoWindowsAfterYearsOfDailyOutages() {
    long dayMs = 86_400_000;
    var outages = new BrokerOutages(List.of(), 0);
    for (long timeMs = dayMs; timeMs <= 3650 * dayMs; timeMs += dayMs) {
      outages = new BrokerOutages(outages.listOutages(), timeMs - 5000);
      outages.addObservation(timeMs, true);

      assertEquals(10_000, outages.computeDurationMs(timeMs, dayMs - 1, 0));
      assertTrue(outages.computeDurationMs(timeMs, 100 * dayMs, 0) < 200 * dayMs);
    }
  }

  /** Only the silent broker and the former leader knew of the outage. */
  @Test
  void learnsOfTheOutageOfABrokerThatEndedBeforeItsTerm() {
    var cluster = new ClockFixture(3, 3, 4);
    cluster.createTopic();
    cluster.scheduler.runFor(60_000);
    cluster.stopNode(1);
    cluster.scheduler.runFor(65_000);
    cluster.fenceBroker(1);

    cluster.stopController(0);
    cluster.electLeader(1);
    cluster.scheduler.runFor(5000);

    long outageMs = getOutageMs(cluster);
    assertTrue(outageMs >= 65_000, "outageMs=" + outageMs + " is below the silence of 65000 ms");
  }

  @Test
  void countsTheTimeWithoutALeaderAfterEveryBrokerHasRestarted() {
    var cluster = new ClockFixture(3, 3);
    cluster.createTopic();
    cluster.scheduler.runFor(60_000);
    cluster.endTerm();
    cluster.scheduler.runFor(65_000);
    cluster.startBroker(0, 3);

    cluster.electLeader(1);
    cluster.scheduler.runFor(5000);

    assertOutageAbout(65_000, cluster);
  }

  @Test
  void keepsAnOutageThroughARollingRestartWithDelayedMessages() {
    var cluster = new ClockFixture(3, 3, 4);
    cluster.createTopic();
    cluster.messageDelayMs = () -> 50;
    cluster.scheduler.runFor(1_000_000);
    cluster.stopNode(1);
    cluster.scheduler.runFor(200_000);
    cluster.fenceBroker(1);

    cluster.startBroker(0, 3);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.startController(nodeId);
      cluster.electLeader((nodeId + 1) % 3);
      cluster.scheduler.runFor(200_000);
    }

    // Each election adds about 11 s.
    long outageMs = cluster.getLeader().computeOutageDurationMs(900_000, 0);
    assertTrue(outageMs >= 200_000 && outageMs < 245_000, "outageMs=" + outageMs);
  }

  @Test
  void expiresNoHorizonOfAnOutageAfterEveryNodeHasRestarted() {
    var cluster = new ClockFixture(1, 1);
    cluster.createTopic();
    cluster.scheduler.runFor(60_000);
    long outageStartTimeMs = cluster.scheduler.getWallTimeMs();
    cluster.endTerm();
    cluster.scheduler.runFor(7_200_000);
    cluster.restartNodesAfter(0);
    cluster.scheduler.runFor(5000);
    assertTrue(
        cluster.getLeader().readTime().expiryTimeMs() - getOutageMs(cluster) <= outageStartTimeMs);

    assertEquals(
        CommandResult.Status.OK,
        cluster.getLeader().confirmTime(cluster.scheduler.getWallTimeMs()).join().status());

    assertTrue(getOutageMs(cluster) >= 7_200_000);
    cluster.scheduler.runFor(20_000);
    assertEquals(0, getOutageMs(cluster));
  }

  @Test
  void keepsAnObservedOutageOfTwoHoursAfterEveryNodeHasRestarted() {
    var cluster = new ClockFixture(1, 1, 2);
    cluster.createTopic();
    cluster.scheduler.runFor(60_000);
    cluster.stopNode(1);
    cluster.scheduler.runFor(7_200_000);
    cluster.fenceBroker(1);

    cluster.restartNodesAfter(0);
    cluster.scheduler.runFor(5000);

    assertOutageAbout(7_200_000, cluster);
  }

  private static void assertOutageAbout(long expectedMs, ClockFixture cluster) {
    long excessMs = getOutageMs(cluster) - expectedMs;
    assertTrue(excessMs >= 0 && excessMs < 15_000, "excessMs=" + excessMs);
  }

  private static long getOutageMs(ClockFixture cluster) {
    return cluster.getLeader().computeOutageDurationMs(20_000, 0);
  }

  private long awaitAgreement() {
    fixture.scheduler.runFor(3000);
    return fixture.scheduler.getWallTimeMs();
  }

  private CompletableFuture<CommandResult> submitReport(FinishJob report) {
    return check.submitCommand(
        report,
        command -> {
          submittedCommands.add(command);
          return new CompletableFuture<>();
        });
  }

  private static FinishJob createReport(long timeMs, long deadlineMs) {
    return new FinishJob(
        new ObjectId(1, 1),
        2,
        timeMs,
        new CommitKeyCompaction(null, List.of(), 0, deadlineMs),
        "",
        Map.of(1, RetentionPolicy.UNLIMITED));
  }
}
