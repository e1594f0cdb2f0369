package io.tidelog.broker.share;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.common.errors.InvalidRecordStateException;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * The records of one partition that one share group has begun, from its first unfinished offset. It
 * has no I/O and no clock. Not thread-safe.
 *
 * <p>A record is AVAILABLE, then ACQUIRED by one member, and then COMPLETED or AVAILABLE again. It
 * counts its <em>failed</em> deliveries, and is stored as AVAILABLE while it is ACQUIRED. A
 * delivery that a move interrupts therefore does not count against the limit.
 */
final class DeliveryWindow {
  /** Acknowledges an offset that has no record. */
  private static final byte GAP = 0;

  private static final int COMPLETED_CODE = 0;

  /** Offsets from {@code startOffset} that may be acquired, but only {@code maxCount} at once. */
  record AvailableRange(long startOffset, long endOffset, int failureCount, int maxCount) {}

  /** {@code types} has the ids of {@link AcknowledgeType}: one for each offset, or one for all. */
  record Acknowledgement(long firstOffset, long lastOffset, List<Byte> types) {}

  private sealed interface Phase {}

  /** {@code setSize} is how many offsets were first acquired together, or 0 if that is unknown. */
  private record Available(int failureCount, long setSize) implements Phase {}

  private record Acquired(int failureCount, long setSize, String memberId, long deadlineNs)
      implements Phase {}

  private record Completed() implements Phase {}

  private static final Phase COMPLETED = new Completed();
  private static final Phase UNTOUCHED = new Available(0, 0);

  /**
   * Each run lasts until the next one, and differs from it. The first is not COMPLETED, and the
   * last is UNTOUCHED and has no end.
   */
  private final NavigableMap<Long, Phase> runsByStartOffset = new TreeMap<>();

  private long changeCount;

  /** {@code encodedRuns} is a result of {@link #encodeRuns}. */
  DeliveryWindow(long startOffset, byte[] encodedRuns) {
    runsByStartOffset.put(startOffset, UNTOUCHED);
    long offset = startOffset;
    for (ByteBuffer input = ByteBuffer.wrap(encodedRuns); input.hasRemaining(); ) {
      long endOffset = offset + ByteUtils.readVarlong(input);
      int code = input.get();
      setPhase(offset, endOffset, code == COMPLETED_CODE ? COMPLETED : new Available(code - 1, 0));
      offset = endOffset;
    }
  }

  long getStartOffset() {
    return runsByStartOffset.firstKey();
  }

  /** Returns the offset from which no record has been touched. */
  long getEndOffset() {
    return runsByStartOffset.lastKey();
  }

  /** Returns a number that rises when a record completes or a delivery fails. */
  long getChangeCount() {
    return changeCount;
  }

  boolean hasLocks() {
    return runsByStartOffset.values().stream().anyMatch(Acquired.class::isInstance);
  }

  long countCompletedOffsets() {
    long count = 0;
    for (Map.Entry<Long, Phase> run : runsByStartOffset.entrySet()) {
      if (run.getValue() instanceof Completed) {
        count += getRunEnd(run.getKey()) - run.getKey();
      }
    }
    return count;
  }

  /** Encodes each run as its length, and as 0 if it is completed or else 1 + its failures. */
  byte[] encodeRuns() {
    ByteBuffer output = ByteBuffer.allocate(11 * runsByStartOffset.size());
    long startOffset = getStartOffset();
    int code = getCode(runsByStartOffset.firstEntry().getValue());
    for (Map.Entry<Long, Phase> run : runsByStartOffset.entrySet()) {
      if (getCode(run.getValue()) != code) {
        ByteUtils.writeVarlong(run.getKey() - startOffset, output);
        output.put((byte) code);
        startOffset = run.getKey();
        code = getCode(run.getValue());
      }
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  /** Returns the first range at or after {@code minOffset}, or null if the window is full. */
  @Nullable AvailableRange findAvailableRange(long minOffset, ShareGroupPolicy policy) {
    long fromOffset = Math.max(minOffset, getStartOffset());
    for (Map.Entry<Long, Phase> run :
        runsByStartOffset.tailMap(runsByStartOffset.floorKey(fromOffset), true).entrySet()) {
      if (run.getValue() instanceof Available(int failureCount, long setSize)) {
        long startOffset = Math.max(fromOffset, run.getKey());
        long endOffset = getRunEnd(run.getKey());
        long maxCount =
            endOffset == Long.MAX_VALUE
                ? policy.maxLockCount() - (startOffset - getStartOffset())
                : Math.min(
                    endOffset - startOffset,
                    policy.limitRedelivery(
                        failureCount, setSize > 0 ? setSize : endOffset - startOffset));
        return maxCount <= 0
            ? null
            : new AvailableRange(
                startOffset, endOffset, failureCount, (int) Math.min(maxCount, Integer.MAX_VALUE));
      }
    }
    return null;
  }

  /** The offsets must be within one {@link AvailableRange}. */
  void acquireOffsets(long startOffset, long endOffset, String memberId, long deadlineNs) {
    var available = (Available) runsByStartOffset.floorEntry(startOffset).getValue();
    long setSize = available.setSize() > 0 ? available.setSize() : endOffset - startOffset;
    setPhase(
        startOffset,
        endOffset,
        new Acquired(available.failureCount(), setSize, memberId, deadlineNs));
  }

  /** Finishes offsets without a delivery, because they have no record that the group may see. */
  void skipOffsets(long startOffset, long endOffset) {
    setPhase(startOffset, endOffset, COMPLETED);
  }

  /**
   * Applies all of {@code acknowledgements}, or throws Kafka's error and applies none. An offset
   * below the window is already completed, and is ignored.
   */
  void acknowledgeOffsets(
      List<Acknowledgement> acknowledgements,
      String memberId,
      long nowNs,
      ShareGroupPolicy policy) {
    acknowledgements.forEach(
        acknowledgement -> verifyAcknowledgement(acknowledgement, memberId, policy));
    for (Acknowledgement acknowledgement : acknowledgements) {
      List<Byte> types = acknowledgement.types();
      for (int first = 0, end = 1; first < types.size(); first = end++) {
        byte type = types.get(first);
        while (end < types.size() && types.get(end) == type) {
          end++;
        }
        updateLocks(
            acknowledgement.firstOffset() + first,
            end == types.size()
                ? acknowledgement.lastOffset() + 1
                : acknowledgement.firstOffset() + end,
            lock ->
                switch (type == GAP ? AcknowledgeType.REJECT : AcknowledgeType.forId(type)) {
                  case ACCEPT, REJECT -> COMPLETED;
                  case RELEASE -> failDelivery(lock, policy);
                  case RENEW ->
                      new Acquired(
                          lock.failureCount(),
                          lock.setSize(),
                          memberId,
                          nowNs + policy.getLockDurationNs());
                });
      }
    }
  }

  void expireLocks(long nowNs, ShareGroupPolicy policy) {
    updateLocks(
        0,
        Long.MAX_VALUE,
        lock -> nowNs - lock.deadlineNs() >= 0 ? failDelivery(lock, policy) : lock);
  }

  void releaseLocks(String memberId, ShareGroupPolicy policy) {
    updateLocks(
        0,
        Long.MAX_VALUE,
        lock -> lock.memberId().equals(memberId) ? failDelivery(lock, policy) : lock);
  }

  private void verifyAcknowledgement(
      Acknowledgement acknowledgement, String memberId, ShareGroupPolicy policy) {
    if (acknowledgement.lastOffset() < getStartOffset()) {
      return;
    }
    if (acknowledgement.types().contains(AcknowledgeType.RENEW.id) && !policy.allowsRenewal()) {
      throw new InvalidRecordStateException("The group has share.renew.acknowledge.enable=false.");
    }
    long firstOffset = Math.max(acknowledgement.firstOffset(), getStartOffset());
    runsByStartOffset
        .subMap(runsByStartOffset.floorKey(firstOffset), true, acknowledgement.lastOffset(), true)
        .forEach(
            (startOffset, phase) -> {
              if (!(phase instanceof Acquired lock && lock.memberId().equals(memberId))) {
                throw new InvalidRecordStateException(
                    "The member has no lock on offset=%d. It may have expired, or the partition may have moved."
                        .formatted(Math.max(firstOffset, startOffset)));
              }
            });
  }

  private void updateLocks(long startOffset, long endOffset, Function<Acquired, Phase> update) {
    for (long offset = Math.max(startOffset, getStartOffset()); offset < endOffset; ) {
      long runEnd = Math.min(endOffset, getRunEnd(offset));
      if (runsByStartOffset.floorEntry(offset).getValue() instanceof Acquired lock) {
        Phase next = update.apply(lock);
        if (!next.equals(lock)) {
          setPhase(offset, runEnd, next);
        }
      }
      offset = Math.max(runEnd, getStartOffset());
    }
  }

  private static Phase failDelivery(Acquired lock, ShareGroupPolicy policy) {
    int failureCount = lock.failureCount() + 1;
    return failureCount >= policy.deliveryLimit()
        ? COMPLETED
        : new Available(failureCount, lock.setSize());
  }

  private void setPhase(long requestedStartOffset, long endOffset, Phase phase) {
    long startOffset = Math.max(requestedStartOffset, getStartOffset());
    if (startOffset >= endOffset) {
      return;
    }
    Phase following = runsByStartOffset.floorEntry(endOffset).getValue();
    runsByStartOffset.subMap(startOffset, true, endOffset, true).clear();
    Map.Entry<Long, Phase> preceding = runsByStartOffset.lowerEntry(startOffset);
    if (preceding == null || !preceding.getValue().equals(phase)) {
      runsByStartOffset.put(startOffset, phase);
    }
    if (!following.equals(phase)) {
      runsByStartOffset.put(endOffset, following);
    }
    if (runsByStartOffset.firstEntry().getValue() instanceof Completed) {
      runsByStartOffset.pollFirstEntry();
    }
    if (!(phase instanceof Acquired)) {
      changeCount++;
    }
  }

  private long getRunEnd(long offset) {
    return requireNonNullElse(runsByStartOffset.higherKey(offset), Long.MAX_VALUE);
  }

  private static int getCode(Phase phase) {
    return switch (phase) {
      case Completed _ -> COMPLETED_CODE;
      case Available available -> 1 + available.failureCount();
      case Acquired lock -> 1 + lock.failureCount();
    };
  }
}
