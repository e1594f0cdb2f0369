package io.tidelog.tools.failover;

import io.tidelog.cli.admin.Polling;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.harness.ClusterHarness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Moves one busy partition in each second, so that each of the load's samples covers one move. */
record MoveScenario(ScenarioOptions options) implements Scenario {
  private static final int MOVE_COUNT = 20;
  private static final Duration OFFSET_IN_SECOND = Duration.ofMillis(200);

  @Override
  public String getLoadArguments() {
    return "--duration " + (1 + MOVE_COUNT);
  }

  @Override
  public void runEvent(ClusterHarness harness, Figures figures) {
    long startTimeNs = System.nanoTime();
    List<Long> partitionIds = Measurements.listLoadedPartitions(harness);
    List<Long> requestTimesMs = new ArrayList<>();
    for (int index = 0; index < MOVE_COUNT; index++) {
      Duration delay =
          OFFSET_IN_SECOND.plusSeconds(index).minusNanos(System.nanoTime() - startTimeNs);
      Polling.sleepFor(delay.isNegative() ? Duration.ZERO : delay);
      requestTimesMs.add(System.currentTimeMillis());
      Measurements.requestMove(
          harness, partitionIds.get(index % partitionIds.size()), options.brokerCount);
    }
    Polling.sleepFor(Duration.ofMillis(500));
    for (long requestTimeMs : requestTimesMs) {
      figures.addFigure(
          "request to commit of each move, ms",
          Measurements.measureUntilEvent(harness, ClusterStatus.EventType.MOVE, requestTimeMs));
    }
  }

  @Override
  public void finishRun(ClusterHarness harness, BenchResult result, Figures figures) {
    result.timeline().stream()
        .filter(sample -> !sample.warmup())
        .skip(1)
        .forEach(
            sample -> {
              figures.addFigure("write pause of each move, ms", sample.longestPauseMs().write());
              figures.addFigure(
                  "slowest acknowledgement of each move, ms", sample.acknowledgementMs().max());
            });
  }
}
