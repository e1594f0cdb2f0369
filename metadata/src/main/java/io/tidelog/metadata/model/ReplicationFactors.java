package io.tidelog.metadata.model;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The number of replicas that clients are told for each partition of a topic. It has no effect on
 * storage.
 *
 * @param defaultFactor that of the partitions without an element in {@code factorsByPartitionIndex}
 */
public record ReplicationFactors(int defaultFactor, Map<Integer, Integer> factorsByPartitionIndex) {
  /** An absent {@code defaultFactor} is decoded as 0. */
  public ReplicationFactors {
    defaultFactor = Math.max(1, defaultFactor);
  }

  public int getFactor(int partitionIndex) {
    return factorsByPartitionIndex.getOrDefault(partitionIndex, defaultFactor);
  }

  /** Returns the factors after {@code changes}. New partitions follow partition 0, as in Kafka. */
  public ReplicationFactors applyChanges(Map<Integer, Integer> changes, int partitionCount) {
    int newDefault = changes.getOrDefault(0, getFactor(0));
    Map<Integer, Integer> exceptions = new TreeMap<>();
    for (int index = 0; index < partitionCount; index++) {
      int factor = changes.getOrDefault(index, getFactor(index));
      if (factor != newDefault) {
        exceptions.put(index, factor);
      }
    }
    return new ReplicationFactors(newDefault, Collections.unmodifiableMap(exceptions));
  }
}
