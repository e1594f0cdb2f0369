package io.tidelog.cloud.service;

import io.tidelog.cloud.volume.VolumePlacement;
import io.tidelog.common.settings.ConfigurationException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/** Selects the volume service node of each new volume. Thread-safe. */
final class NodeSelector {
  private static final int MAX_CACHED_TOKEN_COUNT = 4_096;

  private final int nodeCount;
  private final List<String> zones;
  private final Map<List<Integer>, Integer> selectionCountByCandidates = new HashMap<>();

  /** Sends a retry to the same node. A new leader lacks it, and its audit deletes a duplicate. */
  private final SequencedMap<String, Integer> nodeIndexByToken = new LinkedHashMap<>();

  /** {@code zones} has the zone of each node, or is empty. */
  NodeSelector(int nodeCount, List<String> zones) {
    if (!zones.isEmpty() && zones.size() != nodeCount) {
      throw new ConfigurationException(
          "volume.service.zones has %d entries, but volume.service.addresses has %d"
              .formatted(zones.size(), nodeCount));
    }
    this.nodeCount = nodeCount;
    this.zones = zones;
  }

  /**
   * Depends only on the token, so that a retry reaches the same node. Tokens that end in
   * consecutive numbers are assigned round-robin; a hash would give some nodes twice their share.
   */
  int selectNodeIndex(String clientToken) {
    String suffix = clientToken.substring(clientToken.lastIndexOf('-') + 1);
    return Math.floorMod(
        suffix.matches("\\d{1,18}") ? Long.parseLong(suffix) : clientToken.hashCode(), nodeCount);
  }

  /**
   * Selects round-robin among the nodes of the writer's zone that are not avoided, or else among
   * all nodes. The tokens of one zone are not consecutive, so they cannot serve as the counter.
   */
  synchronized int selectNodeIndex(String clientToken, VolumePlacement placement) {
    List<Integer> candidates =
        IntStream.range(0, zones.size())
            .filter(
                index ->
                    zones.get(index).equals(placement.zone())
                        && !placement.avoidedServiceIds().contains(String.valueOf(index)))
            .boxed()
            .toList();
    if (nodeIndexByToken.size() > MAX_CACHED_TOKEN_COUNT) {
      nodeIndexByToken.pollFirstEntry();
    }
    return nodeIndexByToken.computeIfAbsent(
        clientToken,
        _ ->
            candidates.isEmpty()
                ? selectNodeIndex(clientToken)
                : candidates.get(
                    Math.floorMod(
                        selectionCountByCandidates.merge(candidates, 1, Integer::sum),
                        candidates.size())));
  }
}
