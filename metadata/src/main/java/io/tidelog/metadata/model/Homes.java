package io.tidelog.metadata.model;

import io.tidelog.common.codec.RecordCodec;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The brokers that scaling does not remove, and the home of each client. A client hashes to a slot,
 * and a slot belongs to the home with the highest rendezvous score unless it is pinned. The
 * controller leader stores this in one of the entries, which every broker receives at any feature
 * level. Both hash functions must give the same results in all releases.
 *
 * @param brokerIds the homes of unpinned slots in ascending order, also while they restart
 * @param coordinatorBrokerIds the brokers that should own the partitions of the internal topics
 * @param pinnedSlotsByBrokerId the ascending slots that stay on a broker because their clients
 *     connected before {@code brokerIds} changed
 */
public record Homes(
    List<Integer> brokerIds,
    List<Integer> coordinatorBrokerIds,
    Map<Integer, List<Integer>> pinnedSlotsByBrokerId) {
  public static final String ENTRY_KEY = "homes.v1";
  public static final int SLOT_COUNT = 1 << 14;

  /** The value until a leader has stored one. */
  public static final Homes EMPTY = new Homes(List.of(), List.of(), Map.of());

  /** The number of lowest ids that are the homes while none of {@code brokerIds} is usable. */
  private static final int FALLBACK_BROKER_COUNT = 3;

  private static final RecordCodec<Homes> CODEC = RecordCodec.of(Homes.class);

  public static Homes readEntry(Map<String, byte[]> entries) {
    byte[] value = entries.get(ENTRY_KEY);
    return value == null ? EMPTY : CODEC.decodeValue(value);
  }

  public Map<String, byte[]> createEntry() {
    return Map.of(ENTRY_KEY, CODEC.encodeValue(this));
  }

  public static int computeSlot(byte[] clientAddress, @Nullable String clientId) {
    var checksum = new CRC32C();
    checksum.update(clientAddress);
    if (clientId != null) {
      checksum.update(clientId.getBytes(StandardCharsets.UTF_8));
    }
    return Math.floorMod(mixBits(checksum.getValue()), SLOT_COUNT);
  }

  /** Returns the candidate with the highest rendezvous score, or NO_BROKER if there is none. */
  public static int selectByScore(int slot, Stream<Integer> candidateIds) {
    return candidateIds
        .max(Comparator.comparingLong(brokerId -> mixBits(((long) slot << 32) + brokerId)))
        .orElse(Broker.NO_BROKER);
  }

  /**
   * Returns the home of {@code slot} among the running brokers that satisfy {@code isUsable}, or
   * null. A draining or evacuated broker is chosen only if no other one is usable.
   */
  public @Nullable Broker selectHome(
      int slot, Map<Integer, Broker> brokers, Predicate<Broker> isUsable) {
    Broker home = selectAmong(slot, brokers, isUsable.and(Broker::acceptsLoad));
    return home != null ? home : selectAmong(slot, brokers, isUsable.and(Broker::isRunning));
  }

  private @Nullable Broker selectAmong(
      int slot, Map<Integer, Broker> brokers, Predicate<Broker> isCandidate) {
    Predicate<Integer> isCandidateId =
        brokerId -> brokers.containsKey(brokerId) && isCandidate.test(brokers.get(brokerId));
    for (Map.Entry<Integer, List<Integer>> pins : pinnedSlotsByBrokerId.entrySet()) {
      if (Collections.binarySearch(pins.getValue(), slot) >= 0
          && isCandidateId.test(pins.getKey())) {
        return brokers.get(pins.getKey());
      }
    }
    int homeId = selectByScore(slot, brokerIds.stream().filter(isCandidateId));
    if (homeId == Broker.NO_BROKER) {
      homeId =
          selectByScore(
              slot,
              brokers.keySet().stream()
                  .sorted()
                  .filter(isCandidateId)
                  .limit(FALLBACK_BROKER_COUNT));
    }
    return brokers.get(homeId);
  }

  /** The finalizer of SplitMix64. A library's hash function could change between releases. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
