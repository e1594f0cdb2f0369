package io.tidelog.tools.bench;

import static io.tidelog.cli.config.OptionChecks.checkRange;

import io.tidelog.cli.admin.Polling;
import io.tidelog.tools.bench.nullserver.NullServer;
import io.tidelog.tools.bench.nullserver.RequestStatistics;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link NullServer}. */
@Command(
    name = "null-server",
    description =
        "Runs brokers that acknowledge at once and store nothing durably, to measure the clients' own latency and CPU.",
    footer =
        "%nThey have no group membership, so run `tidelog bench` with --assign or --client light.")
final class NullServerCommand implements Runnable {
  private static final int MAX_BROKER_COUNT = 256;

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "The first broker's port on 127.0.0.1; the others follow. Default: ${DEFAULT-VALUE}")
  private int port = 9092;

  @Option(names = "--brokers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}")
  private int brokerCount = 3;

  @Override
  public void run() {
    checkRange("--brokers", brokerCount, 1, MAX_BROKER_COUNT);
    checkRange("--port", port, 1, 65536 - brokerCount);
    var statistics = new RequestStatistics();
    try (var server = new NullServer(port, brokerCount, statistics)) {
      System.out.println(
          "Listening on "
              + server.getBootstrap()
              + ". Each line covers one second; Ctrl-C stops the server.");
      while (true) {
        Polling.sleepFor(Duration.ofSeconds(1));
        statistics.takeSummary().ifPresent(System.out::println);
      }
    }
  }
}
