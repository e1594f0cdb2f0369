package io.tidelog.cli.diagnosis;

import io.tidelog.broker.diagnostics.Diagnostics;
import io.tidelog.broker.diagnostics.Diagnostics.ClientRate;
import io.tidelog.broker.diagnostics.Diagnostics.Latency;
import io.tidelog.broker.diagnostics.Diagnostics.Rebalance;
import io.tidelog.broker.diagnostics.Diagnostics.ZoneRate;
import io.tidelog.broker.partition.ProduceStage;
import io.tidelog.common.VolumeServiceList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The sum of the nodes' {@link Diagnostics}. Component names are JSON field names.
 *
 * @param silentNodeIds the running brokers and readers that have not answered
 */
public record Diagnosis(
    List<Finding> findings,
    List<ClientRate> clients,
    List<LatencyRow> latencies,
    List<GroupRow> groups,
    List<ZoneRate> zones,
    List<Integer> silentNodeIds) {
  public static final Diagnosis EMPTY =
      new Diagnosis(List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

  private static final int MAX_CLIENT_COUNT = 100;
  private static final int MAX_GROUP_COUNT = 100;
  private static final int MAX_REBALANCES_PER_GROUP = 20;

  /** One operation on all nodes. {@code slowCount} took over 100 ms, or 500 ms for an object. */
  public record LatencyRow(
      String operation,
      long count,
      double p50Ms,
      double p99Ms,
      long slowCount,
      int slowestNodeId,
      double slowestP99Ms) {}

  /** {@code rebalances} are the latest ones of {@code rebalanceCount}, the newest first. */
  public record GroupRow(String groupId, int rebalanceCount, List<Rebalance> rebalances) {}

  /** {@code services} gives the volume services' addresses. */
  public static Diagnosis combineNodes(
      Map<Integer, Diagnostics> diagnosticsByNodeId,
      List<Integer> silentNodeIds,
      VolumeServiceList services) {
    Collection<Diagnostics> nodes = diagnosticsByNodeId.values();
    Collection<ClientRate> clients =
        nodes.stream()
            .flatMap(node -> node.clients().stream())
            .collect(Collectors.toMap(ClientRate::client, rate -> rate, ClientRate::addRate))
            .values();
    Map<String, List<Rebalance>> rebalancesByGroupId =
        nodes.stream()
            .flatMap(node -> node.rebalances().stream())
            .sorted(Comparator.comparingLong(Rebalance::timeMs))
            .collect(Collectors.groupingBy(Rebalance::groupId, TreeMap::new, Collectors.toList()));
    return new Diagnosis(
        FindingRules.listFindings(diagnosticsByNodeId, clients, rebalancesByGroupId, services),
        ClientRate.selectBusiest(clients, MAX_CLIENT_COUNT),
        combineLatencies(diagnosticsByNodeId),
        rebalancesByGroupId.entrySet().stream()
            .map(
                group ->
                    new GroupRow(
                        group.getKey(),
                        group.getValue().size(),
                        group.getValue().reversed().stream()
                            .limit(MAX_REBALANCES_PER_GROUP)
                            .toList()))
            .sorted(Comparator.comparingInt(GroupRow::rebalanceCount).reversed())
            .limit(MAX_GROUP_COUNT)
            .toList(),
        combineZones(nodes),
        silentNodeIds);
  }

  /** Adds what the nodes do not measure. It omits the kinds that they have found already. */
  public Diagnosis addFindings(List<Finding> further) {
    Set<Finding.Kind> kinds = findings.stream().map(Finding::kind).collect(Collectors.toSet());
    return new Diagnosis(
        Stream.concat(
                findings.stream(),
                further.stream().filter(finding -> !kinds.contains(finding.kind())))
            .sorted(Comparator.comparing(Finding::kind))
            .toList(),
        clients,
        latencies,
        groups,
        zones,
        silentNodeIds);
  }

  private static List<LatencyRow> combineLatencies(Map<Integer, Diagnostics> diagnosticsByNodeId) {
    Map<Latency, Map<Integer, Latency>> latenciesBySeries =
        new TreeMap<>(
            Comparator.comparing(Latency::operation)
                .thenComparingInt(Diagnosis::getStageOrder)
                .thenComparing(Latency::detail));
    diagnosticsByNodeId.forEach(
        (nodeId, node) ->
            node.latencies()
                .forEach(
                    latency ->
                        latenciesBySeries
                            .computeIfAbsent(latency, _ -> new TreeMap<>())
                            .put(nodeId, latency)));
    return latenciesBySeries.values().stream().map(Diagnosis::createLatencyRow).toList();
  }

  private static int getStageOrder(Latency latency) {
    return Arrays.stream(ProduceStage.values())
        .map(ProduceStage::getLabel)
        .toList()
        .indexOf(latency.detail());
  }

  private static LatencyRow createLatencyRow(Map<Integer, Latency> latencyByNodeId) {
    Latency sum =
        latencyByNodeId.values().stream()
            .reduce((left, right) -> left.addCounts(right, 1))
            .orElseThrow();
    Map.Entry<Integer, Latency> slowest =
        Collections.max(
            latencyByNodeId.entrySet(),
            Comparator.comparingDouble(entry -> entry.getValue().estimateQuantileMs(0.99)));
    String operation =
        switch (sum.operation()) {
          case PRODUCE -> "Produce";
          case PRODUCE_STAGE -> "Produce stage: ";
          case VOLUME_WRITE -> "Volume write: ";
          case FETCH -> "Fetch with its wait: ";
          case OBJECT_REQUEST -> "Object store: ";
        };
    return new LatencyRow(
        operation + sum.detail(),
        sum.sumCounts(),
        sum.estimateQuantileMs(0.5),
        sum.estimateQuantileMs(0.99),
        sum.countAbove(
            sum.operation() == Diagnostics.Operation.OBJECT_REQUEST
                ? Finding.SLOW_OBJECT_REQUEST_MS
                : 100),
        slowest.getKey(),
        slowest.getValue().estimateQuantileMs(0.99));
  }

  private static List<ZoneRate> combineZones(Collection<Diagnostics> nodes) {
    return nodes.stream()
        .flatMap(node -> node.zones().stream())
        .collect(
            Collectors.toMap(
                rate -> List.of(rate.traffic(), rate.brokerZone(), rate.peerZone()),
                rate -> rate,
                (left, right) ->
                    new ZoneRate(
                        left.traffic(),
                        left.brokerZone(),
                        left.peerZone(),
                        left.bytesPerSecond() + right.bytesPerSecond())))
        .values()
        .stream()
        .sorted(Comparator.comparingDouble(ZoneRate::bytesPerSecond).reversed())
        .toList();
  }
}
