package io.tidelog.cli.failover;

import io.tidelog.bench.BenchResult;
import java.util.Map;

/** An event whose effect on clients is measured, once per run, on one cluster. */
interface Scenario {
  /** Receives the figures of one run. */
  interface Figures {
    void addFigure(String name, double value);
  }

  /** Returns the cluster settings that differ from the product's defaults. */
  default Map<String, String> getSettings() {
    return Map.of("balancer.enabled", "false");
  }

  /** Returns the arguments of {@code tidelog bench}, which the user's arguments override. */
  String getLoadArguments();

  /** Brings the cluster to the state in which the event happens. No load is running. */
  default void prepareRun(Testbed testbed) {}

  /** Causes the event, one second after the load's warm-up. */
  void runEvent(Testbed testbed, Figures figures);

  /** Runs after the load has been verified. */
  default void finishRun(Testbed testbed, BenchResult result, Figures figures) {}
}
