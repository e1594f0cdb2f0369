package io.tidelog.cli.diagnosis;

import io.tidelog.broker.diagnostics.Diagnostics;
import io.tidelog.broker.diagnostics.Diagnostics.ClientRate;
import io.tidelog.broker.diagnostics.Diagnostics.Rebalance;
import io.tidelog.broker.diagnostics.Diagnostics.VolumeStall;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.diagnosis.Finding.Kind;
import io.tidelog.common.VolumeServiceList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which measurements are worth a {@link Finding}. */
final class FindingRules {

  private static final long MIN_STALLED_MS = 1000;
  private static final double MIN_STALLED_FRACTION = 0.05;
  private static final double MIN_DOMINANT_BYTES_PER_SECOND = 500_000;
  private static final double MIN_DOMINANT_REQUESTS_PER_SECOND = 1000;

  /** The members that start together cause a burst of rebalances, which counts once. */
  private static final long REBALANCE_BURST_MS = 5000;

  private static final int MIN_REBALANCE_BURST_COUNT = 4;
  private static final int MAX_GROUP_COUNT = 5;

  private FindingRules() {}

  /** Each group's rebalances are in the order of their times. */
  static List<Finding> listFindings(
      Map<Integer, Diagnostics> diagnosticsByNodeId,
      Collection<ClientRate> clients,
      Map<String, List<Rebalance>> rebalancesByGroupId,
      VolumeServiceList services) {
    return Stream.of(
            findStalls(diagnosticsByNodeId, services),
            findSlowStore(diagnosticsByNodeId.values()),
            findDominantClients(clients),
            findRebalancingGroups(rebalancesByGroupId))
        .flatMap(findings -> findings)
        .toList();
  }

  /** A pause of the broker delays its writes to every storage, so only a difference names one. */
  private static Stream<Finding> findStalls(
      Map<Integer, Diagnostics> diagnosticsByNodeId, VolumeServiceList services) {
    Map<String, Map<Integer, VolumeStall>> stallsByStorage = new TreeMap<>();
    Map<Integer, VolumeStall> commonStallByNodeId = new TreeMap<>();
    diagnosticsByNodeId.forEach(
        (nodeId, node) -> {
          long commonMs =
              node.stalls().size() < 2
                  ? 0
                  : node.stalls().stream().mapToLong(VolumeStall::stalledMs).min().orElseThrow();
          for (VolumeStall stall : node.stalls()) {
            if (stall.stalledMs()
                < Math.max(MIN_STALLED_MS, MIN_STALLED_FRACTION * (double) stall.spanMs())) {
              continue;
            }
            if (stall.stalledMs() >= 2 * commonMs) {
              stallsByStorage
                  .computeIfAbsent(stall.storage(), _ -> new TreeMap<>())
                  .put(nodeId, stall);
            } else if (stall.stalledMs() == commonMs) {
              commonStallByNodeId.put(nodeId, stall);
            }
          }
        });
    return Stream.concat(
        stallsByStorage.entrySet().stream()
            .map(
                entry ->
                    describeStalls(
                        Kind.SLOW_VOLUME,
                        describeStorage(entry.getKey(), services),
                        entry.getValue())),
        commonStallByNodeId.isEmpty()
            ? Stream.empty()
            : Stream.of(describeStalls(Kind.SLOW_BROKER, "every volume", commonStallByNodeId)));
  }

  private static Finding describeStalls(
      Kind kind, String storage, Map<Integer, VolumeStall> stallByNodeId) {
    VolumeStall worst =
        Collections.max(stallByNodeId.values(), Comparator.comparingLong(VolumeStall::stalledMs));
    return Finding.of(
        kind,
        String.format(
            Locale.ROOT,
            "The writes of %s %s to %s stalled for %.1f s of %.1f s, for up to %d ms at a time. The last stall ended %d s ago.",
            stallByNodeId.size() == 1 ? "broker" : "brokers",
            stallByNodeId.keySet().stream().map(String::valueOf).collect(Collectors.joining(", ")),
            storage,
            (double) worst.stalledMs() / 1000,
            (double) worst.spanMs() / 1000,
            worst.maxWriteMs(),
            worst.ageMs() / 1000));
  }

  private static String describeStorage(String storage, VolumeServiceList services) {
    if (!storage.matches("service-\\d{1,6}")) {
      return "volume " + storage;
    }
    int index = Integer.parseInt(storage.substring(storage.indexOf('-') + 1));
    return "volume service "
        + index
        + (index < services.members().size()
            ? " at " + services.members().get(index).address()
            : "");
  }

  /** The first request of each process is slow by itself. */
  private static Stream<Finding> findSlowStore(Collection<Diagnostics> nodes) {
    return nodes.stream()
        .flatMap(node -> node.latencies().stream())
        .filter(latency -> latency.operation() == Diagnostics.Operation.OBJECT_REQUEST)
        .reduce((left, right) -> left.addCounts(right, 1))
        .filter(
            sum ->
                sum.countAbove(Finding.SLOW_OBJECT_REQUEST_MS)
                    >= Math.max(nodes.size() + 1, sum.sumCounts() / 5))
        .map(
            sum ->
                Finding.of(
                    Kind.SLOW_OBJECT_STORE,
                    String.format(
                        Locale.ROOT,
                        "The object store is slow: %d of %d requests in the last minute took over %d ms, and a tenth over %.0f ms.",
                        sum.countAbove(Finding.SLOW_OBJECT_REQUEST_MS),
                        sum.sumCounts(),
                        Finding.SLOW_OBJECT_REQUEST_MS,
                        sum.estimateQuantileMs(0.9))))
        .stream();
  }

  /** Names each client once, for the first measure in which it dominates. */
  private static Stream<Finding> findDominantClients(Collection<ClientRate> clients) {
    Map<Diagnostics.Client, Finding> findingByClient = new LinkedHashMap<>();
    addDominantClient(
        clients,
        ClientRate::bytesInPerSecond,
        MIN_DOMINANT_BYTES_PER_SECOND,
        "produced bytes",
        findingByClient);
    addDominantClient(
        clients,
        ClientRate::bytesOutPerSecond,
        MIN_DOMINANT_BYTES_PER_SECOND,
        "fetched bytes",
        findingByClient);
    addDominantClient(
        clients,
        ClientRate::requestsPerSecond,
        MIN_DOMINANT_REQUESTS_PER_SECOND,
        "requests",
        findingByClient);
    return findingByClient.values().stream();
  }

  private static void addDominantClient(
      Collection<ClientRate> clients,
      ToDoubleFunction<ClientRate> getRate,
      double minRate,
      String measure,
      Map<Diagnostics.Client, Finding> findingByClient) {
    List<ClientRate> sorted =
        clients.stream()
            .filter(client -> getRate.applyAsDouble(client) > 0)
            .sorted(Comparator.comparingDouble(getRate).reversed())
            .toList();
    if (sorted.size() < 2) {
      return;
    }
    ClientRate first = sorted.getFirst();
    double rate = getRate.applyAsDouble(first);
    double share = rate / sorted.stream().mapToDouble(getRate).sum();
    if (rate >= minRate && share >= 0.4 && rate >= 3 * getRate.applyAsDouble(sorted.get(1))) {
      findingByClient.putIfAbsent(
          first.client(),
          Finding.of(
              Kind.DOMINANT_CLIENT,
              String.format(
                  Locale.ROOT,
                  "Client '%s' of %s at %s has %d%% of the %s: %s in, %s out and %.0f requests/s.",
                  first.client().clientId(),
                  first.client().principal(),
                  first.client().address(),
                  (int) (100 * share),
                  measure,
                  TextFormats.formatByteRate(first.bytesInPerSecond()),
                  TextFormats.formatByteRate(first.bytesOutPerSecond()),
                  first.requestsPerSecond())));
    }
  }

  private static Stream<Finding> findRebalancingGroups(
      Map<String, List<Rebalance>> rebalancesByGroupId) {
    return rebalancesByGroupId.values().stream()
        .filter(rebalances -> countBursts(rebalances) >= MIN_REBALANCE_BURST_COUNT)
        .sorted(Comparator.comparingInt(FindingRules::countBursts).reversed())
        .limit(MAX_GROUP_COUNT)
        .map(
            rebalances -> {
              // A member that joins is the consequence of one that has left.
              Rebalance example =
                  rebalances.reversed().stream()
                      .filter(
                          rebalance ->
                              !rebalance
                                  .reason()
                                  .matches("(?s)Adding new member .*|.* joins the \\w+ group.*"))
                      .findFirst()
                      .orElse(rebalances.getLast());
              return Finding.of(
                  Kind.FREQUENT_REBALANCES,
                  "Group '%s' has rebalanced %d times in 10 minutes, last at %s. A recent reason: %s."
                      .formatted(
                          example.groupId(),
                          rebalances.size(),
                          TextFormats.formatTime(rebalances.getLast().timeMs()),
                          example.reason().replaceFirst("\\.$", "")));
            });
  }

  private static int countBursts(List<Rebalance> rebalances) {
    int count = 0;
    long burstEndMs = Long.MIN_VALUE;
    for (Rebalance rebalance : rebalances) {
      if (rebalance.timeMs() >= burstEndMs) {
        burstEndMs = rebalance.timeMs() + REBALANCE_BURST_MS;
        count++;
      }
    }
    return count;
  }
}
