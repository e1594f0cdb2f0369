package io.tidelog.tools.failover;

import io.tidelog.cli.local.LocalCluster;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.harness.ClusterHarness;
import io.tidelog.tools.harness.Sandbox;
import java.io.IOException;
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

  default int getVolumeServiceCount() {
    return 1;
  }

  /** Returns whether the command must run in a {@link Sandbox}. */
  default boolean needsSandbox() {
    return false;
  }

  /** Changes the cluster before its first start. */
  default void configureCluster(LocalCluster cluster) throws IOException {}

  /** Brings the cluster to the state in which the event happens. No load is running. */
  default void prepareRun(ClusterHarness harness) {}

  /** Causes the event, one second after the load's warm-up. */
  void runEvent(ClusterHarness harness, Figures figures);

  /** Runs after the load has been verified. */
  default void finishRun(ClusterHarness harness, BenchResult result, Figures figures) {}
}
