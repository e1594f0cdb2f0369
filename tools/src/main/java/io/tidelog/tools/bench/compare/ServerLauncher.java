package io.tidelog.tools.bench.compare;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Starts a new cluster for one run of a comparison. */
public interface ServerLauncher {
  String HOST = "127.0.0.1";
  Duration READY_TIMEOUT = Duration.ofMinutes(3);
  Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  /** The size of a cluster's port range. */
  int PORT_COUNT = 500;

  /** The most brokers whose ports fit in that range. */
  int MAX_BROKER_COUNT = 100;

  /**
   * Waits until the cluster is ready, and returns the options that select it in {@code tidelog
   * bench}. Closing {@code resources} stops and deletes it.
   */
  List<String> startCluster(RunResources resources, List<Integer> cores, int basePort)
      throws IOException;
}
