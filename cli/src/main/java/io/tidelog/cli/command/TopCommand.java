package io.tidelog.cli.command;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tidelog.broker.diagnostics.Diagnostics;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.config.OptionChecks;
import io.tidelog.cli.diagnosis.Diagnosis;
import io.tidelog.cli.health.HealthSampler;
import io.tidelog.common.settings.ConfigurationException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints one table of a {@link Diagnosis}. */
@Command(
    name = "top",
    description =
        "Shows the busiest clients, latencies, rebalancing groups or traffic between zones.")
public final class TopCommand implements Callable<Integer> {
  private enum Subject {
    CLIENTS,
    LATENCY,
    GROUPS,
    ZONES
  }

  private enum ClientOrder {
    BYTES,
    REQUESTS
  }

  @Parameters(
      index = "0",
      paramLabel = "SUBJECT",
      description =
          "clients or zones (last 10 s), latency (last minute), or groups (rebalances of the last 10 minutes).")
  private Subject subject = Subject.CLIENTS;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "GROUP",
      description = "With groups: lists this group's rebalances.")
  private @Nullable String groupId;

  @Option(
      names = "--by",
      paramLabel = "ORDER",
      description = "Sorts the clients by bytes or by requests. Default: bytes.")
  private ClientOrder clientOrder = ClientOrder.BYTES;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The number of clients or groups, up to 100. Default: 20.")
  private int maxCount = 20;

  @Option(names = "--json", description = "Prints JSON.")
  private boolean json;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public Integer call() throws JsonProcessingException {
    OptionChecks.checkRange("--limit", maxCount, 1, 100);
    if (groupId != null && subject != Subject.GROUPS) {
      throw new ConfigurationException("Only `tidelog top groups` takes a GROUP.");
    }
    Diagnosis diagnosis;
    try (var sampler =
        new HealthSampler(target.loadRunningClusterSettings(), Duration.ofSeconds(10))) {
      diagnosis = sampler.takeDiagnosis();
    }
    if (!diagnosis.silentNodeIds().isEmpty()) {
      System.err.println(
          "The figures lack brokers "
              + diagnosis.silentNodeIds()
              + ", which do not answer this machine or run an earlier release.");
    }
    switch (subject) {
      case CLIENTS -> printClients(diagnosis.clients());
      case LATENCY ->
          printTable(
              diagnosis.latencies(),
              List.of("OPERATION", "COUNT", "P50", "P99", "SLOW", "SLOWEST BROKER", "ITS P99"),
              row ->
                  TextFormats.formatRow(
                      row.operation(),
                      row.count(),
                      formatMs(row.p50Ms()),
                      formatMs(row.p99Ms()),
                      row.slowCount(),
                      row.slowestNodeId(),
                      formatMs(row.slowestP99Ms())));
      case GROUPS -> printGroups(diagnosis.groups());
      case ZONES ->
          printTable(
              diagnosis.zones(),
              List.of("TRAFFIC", "BROKER ZONE", "PEER ZONE", "RATE"),
              row ->
                  TextFormats.formatRow(
                      row.traffic(),
                      formatZone(row.brokerZone()),
                      formatZone(row.peerZone()),
                      TextFormats.formatByteRate(row.bytesPerSecond())));
    }
    return ExitCode.OK;
  }

  private void printClients(List<Diagnostics.ClientRate> clients) throws JsonProcessingException {
    printTable(
        clients.stream()
            .sorted(
                Comparator.comparingDouble(
                    client ->
                        clientOrder == ClientOrder.BYTES
                            ? -client.sumByteRates()
                            : -client.requestsPerSecond()))
            .limit(maxCount)
            .toList(),
        List.of(
            "CLIENT ID",
            "PRINCIPAL",
            "ADDRESS",
            "IN",
            "OUT",
            "REQUESTS/S",
            "ERRORS/S",
            "CONNECTIONS"),
        row ->
            TextFormats.formatRow(
                row.client().clientId(),
                row.client().principal(),
                row.client().address(),
                TextFormats.formatByteRate(row.bytesInPerSecond()),
                TextFormats.formatByteRate(row.bytesOutPerSecond()),
                Math.round(row.requestsPerSecond()),
                Math.round(row.errorsPerSecond()),
                row.connectionCount()));
  }

  private void printGroups(List<Diagnosis.GroupRow> groups) throws JsonProcessingException {
    if (groupId != null) {
      printTable(
          groups.stream()
              .filter(group -> group.groupId().equals(groupId))
              .flatMap(group -> group.rebalances().reversed().stream())
              .toList(),
          List.of("TIME", "REASON"),
          row -> TextFormats.formatRow(TextFormats.formatTime(row.timeMs()), row.reason()));
      return;
    }
    printTable(
        groups.stream().limit(maxCount).toList(),
        List.of("GROUP", "REBALANCES", "LAST", "ITS REASON"),
        row ->
            TextFormats.formatRow(
                row.groupId(),
                row.rebalanceCount(),
                TextFormats.formatTime(row.rebalances().getFirst().timeMs()),
                row.rebalances().getFirst().reason()));
  }

  private <T> void printTable(
      List<T> items, List<String> titles, Function<T, List<String>> formatRow)
      throws JsonProcessingException {
    System.out.print(
        json
            ? TextFormats.formatJson(items) + "\n"
            : TextFormats.formatTable(
                Stream.concat(Stream.of(titles), items.stream().map(formatRow)).toList()));
  }

  private static String formatMs(double durationMs) {
    return String.format(Locale.ROOT, durationMs < 10 ? "%.2f ms" : "%.0f ms", durationMs);
  }

  private static String formatZone(String zone) {
    return zone.isEmpty() ? "unknown" : zone;
  }
}
