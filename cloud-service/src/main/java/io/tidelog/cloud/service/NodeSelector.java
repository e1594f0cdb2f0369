package io.tidelog.cloud.service;

import io.tidelog.cloud.volume.VolumePlacement;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.VolumeServiceList.Member;
import io.tidelog.common.VolumeServiceList.Phase;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Selects the volume service node of each new volume. Thread-safe. */
final class NodeSelector {
  private static final int MAX_CACHED_TOKEN_COUNT = 4_096;

  private final Supplier<VolumeServiceList> services;
  private final Map<String, Boolean> availabilityByServiceId = new HashMap<>();
  private final Map<List<Integer>, Integer> selectionCountByCandidates = new HashMap<>();

  /**
   * Sends a retry to the same node while that is available. A new leader lacks it, and its audit
   * deletes a duplicate.
   */
  private final SequencedMap<String, Integer> nodeIndexByToken = new LinkedHashMap<>();

  NodeSelector(Supplier<VolumeServiceList> services) {
    this.services = services;
  }

  /**
   * Depends only on the token, so that a retry reaches the same node. Tokens that end in
   * consecutive numbers are assigned round-robin; a hash would give some nodes twice their share.
   */
  int selectNodeIndex(String clientToken) {
    List<Integer> indexes = listActiveIndexes(services.get().members());
    return indexes.get(Math.floorMod(getTokenNumber(clientToken), indexes.size()));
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
    List<Member> members = services.get().members();
    List<Integer> availableIndexes =
        preferNodes(
            listActiveIndexes(members),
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
                    !placement.zone().isEmpty()
                        && members.get(index).zone().equals(placement.zone()))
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

  synchronized void setAvailable(int nodeIndex, boolean available) {
    availabilityByServiceId.put(String.valueOf(nodeIndex), available);
  }

  synchronized Map<String, Boolean> getAvailabilityByServiceId() {
    availabilityByServiceId.keySet().removeAll(services.get().listServiceIds(Phase.REMOVED));
    return Map.copyOf(availabilityByServiceId);
  }

  private static List<Integer> listActiveIndexes(List<Member> members) {
    return IntStream.range(0, members.size())
        .filter(index -> members.get(index).phase() == Phase.ACTIVE)
        .boxed()
        .toList();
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
