package io.tidelog.broker.network;

import static java.util.Objects.requireNonNullElse;

import io.tidelog.broker.protocol.MalformedRequestException;
import java.util.Collection;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Refuses a request whose keys would make Kafka's keyed collections slow. Those are hash tables
 * with linear probing that rescan a run of occupied slots for each element when they grow, which
 * takes minutes for 2,000 keys with equal slots. This class computes that cost from the hash codes
 * alone.
 */
public final class KeyCollisionLimit {
  private static final long MAX_PROBE_COUNT = 100_000_000;
  private static final int MIN_CAPACITY = 5;

  /** Fewer keys stay below {@link #MAX_PROBE_COUNT} whatever their hash codes. */
  private static final int MIN_CHECKED_KEY_COUNT = 16;

  private long probeCount;

  private KeyCollisionLimit() {}

  /** Throws {@link MalformedRequestException} if the request or its response exceeds the limit. */
  public static void verifyRequest(ApiMessage request) {
    new KeyCollisionLimit().addRequest(request);
  }

  private void addRequest(ApiMessage request) {
    switch (request) {
      case DeleteRecordsRequestData data -> {
        addKeys(data.topics(), topic -> topic.name());
        data.topics()
            .forEach(topic -> addKeys(topic.partitions(), partition -> partition.partitionIndex()));
      }
      case OffsetDeleteRequestData data -> {
        addKeys(data.topics(), topic -> topic.name());
        // The response merges the entries of a repeated topic.
        data.topics().stream()
            .collect(
                Collectors.groupingBy(
                    topic -> topic.name(),
                    Collectors.flatMapping(
                        topic -> topic.partitions().stream(), Collectors.toList())))
            .values()
            .forEach(partitions -> addKeys(partitions, partition -> partition.partitionIndex()));
      }
      case AddPartitionsToTxnRequestData data -> {
        addKeys(data.v3AndBelowTopics(), topic -> topic.name());
        data.v3AndBelowTopics().stream()
            .collect(
                Collectors.groupingBy(
                    topic -> topic.name(),
                    Collectors.flatMapping(
                        topic -> topic.partitions().stream(), Collectors.toList())))
            .values()
            .forEach(partitions -> addKeys(partitions, index -> index));
      }
      case DeleteTopicsRequestData data -> {
        addKeys(data.topicNames(), name -> name);
        addKeys(data.topics(), topic -> requireNonNullElse(topic.name(), topic.topicId()));
      }
      case DeleteGroupsRequestData data -> addKeys(data.groupsNames(), name -> name);
      case DescribeTopicPartitionsRequestData data -> addKeys(data.topics(), topic -> topic.name());
      case CreateTopicsRequestData data -> addKeys(data.topics(), topic -> topic.name());
      default -> {}
    }
  }

  private <T> void addKeys(Collection<T> elements, Function<T, Object> getKey) {
    if (elements.size() < MIN_CHECKED_KEY_COUNT) {
      return;
    }
    int[] hashCodes = elements.stream().map(getKey).mapToInt(Object::hashCode).toArray();
    int capacity = MIN_CAPACITY;
    for (; capacity / 2 <= hashCodes.length; capacity = 2 * capacity + 1) {
      addGrowth(insertKeys(hashCodes, capacity / 2, capacity));
    }
    var _ = insertKeys(hashCodes, hashCodes.length, capacity);
  }

  /** Returns for each slot the number of probes that find its key, or 0 if it is empty. */
  private int[] insertKeys(int[] hashCodes, int keyCount, int capacity) {
    var probeCounts = new int[capacity];
    for (int index = 0; index < keyCount; index++) {
      int slot = (hashCodes[index] & Integer.MAX_VALUE) % capacity;
      int count = 1;
      for (; probeCounts[slot] != 0; slot = slot + 1 == capacity ? 0 : slot + 1) {
        count++;
      }
      probeCounts[slot] = count;
      addProbes(count);
    }
    return probeCounts;
  }

  /** Removing a key looks up each later key of its run again. */
  private void addGrowth(int[] probeCounts) {
    int emptySlot = 0;
    while (probeCounts[emptySlot] != 0) {
      emptySlot++;
    }
    long runLength = 0;
    for (int distance = 1; distance < probeCounts.length; distance++) {
      int count = probeCounts[(emptySlot + distance) % probeCounts.length];
      runLength = count == 0 ? 0 : runLength + 1;
      addProbes(runLength * count);
    }
  }

  private void addProbes(long count) {
    probeCount += count;
    if (probeCount > MAX_PROBE_COUNT) {
      throw new MalformedRequestException(
          "The request's keys are repeated, or too many of their hash codes are adjacent or equal; split the request");
    }
  }
}
