package io.tidelog.tools.bench.compare;

import io.tidelog.cli.admin.Polling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts the null server, which has neither group membership nor TLS.
 *
 * @param benchCommand runs {@code tidelog bench}
 */
public record NullServerLauncher(List<String> benchCommand, int brokerCount)
    implements ServerLauncher {
  @Override
  public List<String> startCluster(RunResources resources, List<Integer> cores, int basePort)
      throws IOException {
    List<String> command = new ArrayList<>(benchCommand);
    command.addAll(List.of("null-server", "--port=" + basePort, "--brokers=" + brokerCount));
    RunResources.Child server = resources.startProcess("null-server", cores, command);
    Polling.waitUntil(
        "the null server listens on port " + basePort,
        READY_TIMEOUT,
        () -> {
          server.requireRunning();
          return server.readLog().contains("Listening on");
        });
    return List.of(
        "--bootstrap=" + HOST + ":" + basePort,
        "--server-pids=" + server.process().pid(),
        "--assign");
  }
}
