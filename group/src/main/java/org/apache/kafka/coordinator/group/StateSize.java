package org.apache.kafka.coordinator.group;

/** The estimated size of groups and offsets, as stored records and as the coordinator's objects. */
public record StateSize(long storedBytes, long heapBytes) {
  public static final StateSize ZERO = new StateSize(0, 0);

  public StateSize addSize(StateSize other) {
    return new StateSize(storedBytes + other.storedBytes, heapBytes + other.heapBytes);
  }

  public StateSize subtractSize(StateSize other) {
    return new StateSize(storedBytes - other.storedBytes, heapBytes - other.heapBytes);
  }
}
