package io.tidelog.controller.scale;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.metadata.state.SnapshotImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Takes one controller leader through a takeover, an election, a snapshot and a scale-out on a
 * simulated clock, and measures each step of its thread. See docs/guides/controllers.md.
 */
public final class ControllerScale {
  record Phase(String name, long durationMs, StepMeter.Totals totals) {}

  private static final int PARTITIONS_PER_TOPIC = 500;
  private static final long TIMEOUT_MS = 1_800_000;
  private static final long POLL_INTERVAL_MS = 50;

  /** Covers one flush of each broker. */
  private static final long STEADY_DURATION_MS = 31_000;

  /** The fraction of the mean partition count that a new broker has once it counts as filled. */
  private static final double FILLED_FRACTION = 0.8;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<ScaleBroker> brokers = new ArrayList<>();
  private final ScaleLeader leader =
      new ScaleLeader(
          scheduler,
          (_, suspect) ->
              CompletableFuture.completedFuture(brokers.get(suspect.brokerId()).isRunning()));
  private final ClusterState state = leader.getState();
  private final Consumer<Phase> onPhaseEnded;
  private long phaseStartNs;

  ControllerScale(Consumer<Phase> onPhaseEnded) {
    this.onPhaseEnded = onPhaseEnded;
  }

  /** The arguments are the counts of partitions, of brokers and of joining brokers. */
  public static void main(String[] arguments) throws IOException {
    System.out.printf(
        "%-10s %12s %10s %16s %16s %14s%n",
        "phase", "simulated s", "steps", "share of a core", "longest step ms", "most reads");
    byte[] snapshot =
        new ControllerScale(ControllerScale::printPhase)
            .runPhases(
                Integer.parseInt(arguments[0]),
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]))
            .encodeSnapshot();
    long startNs = System.nanoTime();
    new ClusterState().loadSnapshot(new ByteArrayInputStream(snapshot));
    System.out.printf(
        "The snapshot has %d MB, and loads in %d ms.%n",
        snapshot.length / 1_000_000, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
  }

  private static void printPhase(Phase phase) {
    StepMeter.Totals totals = phase.totals();
    System.out.printf(
        "%-10s %12.2f %10d %16.3f %16.1f %14d%n",
        phase.name(),
        phase.durationMs() / 1e3,
        totals.stepCount(),
        totals.cpuNs() / 1e6 / phase.durationMs(),
        totals.maxCpuNs() / 1e6,
        totals.maxReadCount());
  }

  /** Returns the final state. Fails if a phase does not end, or a running broker is fenced. */
  SnapshotImage runPhases(int partitionCount, int brokerCount, int joinCount) {
    startBrokers(brokerCount);
    runUntil(this::hasStandbys);
    endPhase("start");

    createTopics(partitionCount);
    endPhase("create");

    scheduler.runFor(STEADY_DURATION_MS);
    endPhase("steady");

    killBroker(brokerCount - 1);
    endPhase("takeover");

    leader.startTerm();
    killBroker(brokerCount - 2);
    endPhase("election");

    var snapshot = new CompletableFuture<SnapshotImage>();
    leader.meter.execute(() -> snapshot.complete(leader.log.captureSnapshot()));
    scheduler.runFor(STEADY_DURATION_MS);
    var _ = snapshot.join().encodeSnapshot();
    endPhase("snapshot");

    startBrokers(joinCount);
    int runningCount = brokerCount - 2 + joinCount;
    runUntil(
        () ->
            state.getFleet().getTargetWals().stream()
                    .filter(
                        wal ->
                            getOwnedCount(wal) >= FILLED_FRACTION * partitionCount / runningCount)
                    .count()
                == runningCount);
    endPhase("joins");
    return state.captureSnapshot();
  }

  private void startBrokers(int count) {
    for (int index = 0; index < count; index++) {
      brokers.add(new ScaleBroker(brokers.size(), scheduler, leader));
    }
  }

  private boolean hasStandbys() {
    List<Wal> wals = state.getFleet().getTargetWals();
    return wals.size() == brokers.size()
        && wals.stream().allMatch(wal -> state.getFleet().getStandbys(wal).size() >= 2);
  }

  private void createTopics(int partitionCount) {
    for (int count = 0; count < partitionCount; count += PARTITIONS_PER_TOPIC) {
      var topic =
          new TopicCommand.NewTopic(
              new UUID(1, count),
              "topic-" + count,
              Math.min(PARTITIONS_PER_TOPIC, partitionCount - count),
              Map.of(),
              List.of());
      CommandResult result =
          scheduler.awaitResult(
              leader.submitCommand(new TopicCommand.CreateTopics(List.of(topic))));
      checkState(result.status() == CommandResult.Status.OK, "Cannot create a topic: %s", result);
    }
    checkState(
        state.getPartitions().getPartitionCount() == partitionCount,
        "Expected partitionCount=%d",
        partitionCount);
  }

  /** Returns once every partition of the broker has a new owner. */
  private void killBroker(int brokerId) {
    Wal wal = state.getFleet().findOpenWal(brokerId);
    brokers.get(brokerId).killProcess();
    runUntil(() -> getOwnedCount(wal) == 0);
  }

  private int getOwnedCount(Wal wal) {
    return state.getPartitions().getOwnedIds(wal.walEpoch()).size();
  }

  private void runUntil(BooleanSupplier condition) {
    for (long elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += POLL_INTERVAL_MS) {
      checkState(elapsedMs < TIMEOUT_MS, "The phase has exceeded timeoutMs=%d", TIMEOUT_MS);
      scheduler.runFor(POLL_INTERVAL_MS);
    }
  }

  private void endPhase(String name) {
    long runningCount = brokers.stream().filter(ScaleBroker::isRunning).count();
    checkState(
        state.getFleet().getActiveBrokers().size() == runningCount,
        "The phase %s has fenced one of runningCount=%d brokers",
        name,
        runningCount);
    long durationMs = TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - phaseStartNs);
    phaseStartNs = scheduler.getTimeNs();
    onPhaseEnded.accept(new Phase(name, durationMs, leader.meter.takeTotals()));
  }
}
