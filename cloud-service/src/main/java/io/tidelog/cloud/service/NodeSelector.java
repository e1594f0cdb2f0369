package io.tidelog.cloud.service;

import io.tidelog.cloud.volume.VolumePlacement;
import io.tidelog.common.settings.ConfigurationException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Selects the volume service node of each new volume. Thread-safe. */
final class NodeSelector {
  private static final int MAX_CACHED_TOKEN_COUNT = 4_096;

  private final int nodeCount;
  private final List<String> zones;
  private final Map<String, Boolean> availabilityByServiceId = new HashMap<>();
  private final Map<List<Integer>, Integer> selectionCountByCandidates = new HashMap<>();

  /**
   * Sends a retry to the same node while that is available. A new leader lacks it, and its audit
   * deletes a duplicate.
   */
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
    return Math.floorMod(getTokenNumber(clientToken), nodeCount);
  }

  /**
   * Prefers available nodes, then those that are not avoided, and then the writer's zone. Within a
   * zone the selection is round-robin: its tokens are not consecutive, so they cannot serve as the
   * counter.
   */
  synchronized int selectNodeIndex(String clientToken, VolumePlacement placement) {
    if (placement.requiredServiceId() != null) {
      return Integer.parseInt(placement.requiredServiceId());
    }
    List<Integer> availableIndexes =
        preferNodes(
            IntStream.range(0, nodeCount).boxed().toList(),
            serviceId -> availabilityByServiceId.getOrDefault(serviceId, true));
    Integer previousIndex = nodeIndexByToken.get(clientToken);
    if (previousIndex != null && availableIndexes.contains(previousIndex)) {
      return previousIndex;
    }
    List<Integer> preferredIndexes =
        preferNodes(
            availableIndexes, serviceId -> !placement.avoidedServiceIds().contains(serviceId));
    List<Integer> candidates =
        preferredIndexes.stream()
            .filter(
                index ->
                    !zones.isEmpty()
                        && !placement.zone().isEmpty()
                        && zones.get(index).equals(placement.zone()))
            .toList();
    int nodeIndex =
        candidates.isEmpty()
            ? preferredIndexes.get(
                Math.floorMod(getTokenNumber(clientToken), preferredIndexes.size()))
            : candidates.get(
                Math.floorMod(
                    selectionCountByCandidates.merge(candidates, 1, Integer::sum),
                    candidates.size()));
    if (nodeIndexByToken.size() > MAX_CACHED_TOKEN_COUNT) {
      nodeIndexByToken.pollFirstEntry();
    }
    nodeIndexByToken.put(clientToken, nodeIndex);
    return nodeIndex;
  }

  Map<String, String> getZoneByServiceId() {
    Map<String, String> zoneByServiceId = new LinkedHashMap<>();
    for (int index = 0; index < nodeCount; index++) {
      zoneByServiceId.put(String.valueOf(index), zones.isEmpty() ? "" : zones.get(index));
    }
    return zoneByServiceId;
  }

  synchronized void setAvailable(int nodeIndex, boolean available) {
    availabilityByServiceId.put(String.valueOf(nodeIndex), available);
  }

  synchronized Map<String, Boolean> getAvailabilityByServiceId() {
    return Map.copyOf(availabilityByServiceId);
  }

  /** Returns the nodes whose service id matches, or all {@code nodeIndexes} if none does. */
  private static List<Integer> preferNodes(
      List<Integer> nodeIndexes, Predicate<String> isPreferred) {
    List<Integer> preferredIndexes =
        nodeIndexes.stream().filter(index -> isPreferred.test(String.valueOf(index))).toList();
    return preferredIndexes.isEmpty() ? nodeIndexes : preferredIndexes;
  }

  private static long getTokenNumber(String clientToken) {
    String suffix = clientToken.substring(clientToken.lastIndexOf('-') + 1);
    return suffix.matches("\\d{1,18}") ? Long.parseLong(suffix) : clientToken.hashCode();
  }
}
