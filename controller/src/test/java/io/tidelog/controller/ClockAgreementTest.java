package io.tidelog.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.Address;
import io.tidelog.common.ClusterClock;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.Scheduler;
import io.tidelog.controller.client.SynchronizedClock;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.state.ClusterState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClockAgreementTest implements ControllerClient {
  private static final long DAY_MS = 86_400_000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ClusterState state = new ClusterState();
  private final List<ClusterClock> clocks = new ArrayList<>();

  /** Index 0 is the leader's, and the others are the brokers'. */
  private final long[] skewsMs = new long[6];

  private ClockAgreement leader = createLeader();

  @ParameterizedTest
  @CsvSource({"2, 0, 8", "2, 0, -8", "2, 1, 8", "2, 1, -8", "3, 1, 8", "3, 3, -8", "5, 0, 8"})
  void ignoresOneWrongClockAmongThreeOrMore(int brokerCount, int wrongIndex, long skewDays) {
    skewsMs[wrongIndex] = skewDays * DAY_MS;
    startBrokers(brokerCount);
    for (int step = 0; step < 200; step++) {
      scheduler.runFor(300);
      assertAgreedTime(scheduler.getWallTimeMs());
      if (step % 50 == 0) {
        leader = createLeader();
      }
    }
    assertEquals(1, listProblems().size());
  }

  @Test
  void followsTheEarlierOfTwoClocksAndRecoversOnceItIsCorrected() {
    skewsMs[1] = DAY_MS;
    startBrokers(1);
    assertAgreedTime(0);
    scheduler.runFor(3000);
    assertAgreedTime(scheduler.getWallTimeMs());
    assertEquals(
        List.of(
            "The clock of host h1 is 86400 s ahead of the cluster's time, which is the earlier of 2 clocks."),
        listProblems());

    skewsMs[1] = -DAY_MS;
    scheduler.runFor(3000);
    assertAgreedTime(scheduler.getWallTimeMs() - DAY_MS);
    assertEquals(1, listProblems().size());

    skewsMs[1] = 0;
    scheduler.runFor(3000);
    assertAgreedTime(scheduler.getWallTimeMs());
    assertEquals(List.of(), listProblems());
  }

  @Test
  void countsAClockOnceIfTheLeaderSharesItWithABroker() {
    skewsMs[1] = DAY_MS;
    leader = new ClockAgreement(createScheduler(1), "h1", () -> state.getFleet().getBrokers());
    startBrokers(2);

    scheduler.runFor(3000);

    assertAgreedTime(scheduler.getWallTimeMs());
  }

  @Test
  void stopsOnlyTheAgreedTimeWithoutALeader() {
    startBrokers(1);
    scheduler.runFor(0);
    long startTimeMs = scheduler.getWallTimeMs();
    leader = null;
    skewsMs[1] = DAY_MS;
    scheduler.runFor(600_000);
    assertAgreedTime(startTimeMs + 5000);
    assertEquals(startTimeMs + 600_000, clocks.getFirst().getTimeMs());
  }

  @Test
  void followsAForwardStepOfAllClocksOnlyAfterMinutes() {
    startBrokers(3);
    Arrays.fill(skewsMs, DAY_MS);
    scheduler.runFor(290_000);
    assertAgreedTime(scheduler.getWallTimeMs());
    scheduler.runFor(320_000);
    assertAgreedTime(scheduler.getWallTimeMs() + DAY_MS);
  }

  @Override
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    throw new AssertionError("A clock submitted " + command);
  }

  @Override
  public <R> CompletableFuture<R> runQuery(Query<R> query) {
    return leader == null
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(leader.answerQuery((ClockQuery<R>) query));
  }

  private ClockAgreement createLeader() {
    return new ClockAgreement(createScheduler(0), "h0", () -> state.getFleet().getBrokers());
  }

  private void startBrokers(int brokerCount) {
    var address = new Address("127.0.0.1", 1);
    for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
      var _ =
          state.applyCommand(
              brokerId,
              new BrokerCommand.RegisterBroker(
                  brokerId, new UUID(0, brokerId), "h" + brokerId, address, address));
      clocks.add(SynchronizedClock.startClock(brokerId, createScheduler(brokerId), this));
    }
  }

  private void assertAgreedTime(long expectedTimeMs) {
    clocks.forEach(clock -> assertEquals(expectedTimeMs, clock.getAgreedTimeMs()));
  }

  private List<String> listProblems() {
    return leader.answerQuery(new ClockQuery.ListClockProblems()).problems();
  }

  private Scheduler createScheduler(int nodeIndex) {
    return new Scheduler() {
      @Override
      public long getTimeNs() {
        return scheduler.getTimeNs();
      }

      @Override
      public long getWallTimeMs() {
        return scheduler.getWallTimeMs() + skewsMs[nodeIndex];
      }

      @Override
      public Timer scheduleNs(long delayNs, Runnable task) {
        return scheduler.scheduleNs(delayNs, task);
      }

      @Override
      public void execute(Runnable task) {
        scheduler.execute(task);
      }
    };
  }
}
