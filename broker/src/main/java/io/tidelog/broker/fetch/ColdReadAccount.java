package io.tidelog.broker.fetch;

import io.tidelog.broker.network.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * One session's share of a broker-wide budget for one kind of cold read. A read is admitted by the
 * usage of the others, whatever its own size, so that a large batch does not starve. Thread-safe.
 */
final class ColdReadAccount {
  /** Covers the heap of a finished read, so that tiny results are bounded too. */
  private static final int MIN_RESULT_BYTES = 1024;

  private final MemoryBudget memory;
  private final long sharedLimitBytes;
  private final int minRunningBytes;
  private long limitBytes;
  private long firstReadLimitBytes;
  private long usedBytes;

  /**
   * Creates an empty account.
   *
   * @param sharedLimitBytes the usage of {@code memory} from which only one read is admitted
   * @param minRunningBytes the least charge of a running read, which bounds their number
   */
  ColdReadAccount(MemoryBudget memory, long sharedLimitBytes, int minRunningBytes) {
    this.memory = memory;
    this.sharedLimitBytes = sharedLimitBytes;
    this.minRunningBytes = minRunningBytes;
  }

  MemoryBudget getMemory() {
    return memory;
  }

  /** Returns whether the broker's budget, rather than the session's, limits the reads. */
  boolean isMemoryScarce() {
    return memory.getUsedBytes() >= sharedLimitBytes;
  }

  /**
   * Returns the reservation of a new read, or null if it has to wait.
   *
   * @param maxBytes the most that the read counts against {@code sessionLimitBytes}
   * @param memoryLimitBytes the usage of the broker's budget from which no read is admitted
   */
  synchronized @Nullable Reservation reserveRead(
      int expectedBytes, int maxBytes, long sessionLimitBytes, long memoryLimitBytes) {
    firstReadLimitBytes = memoryLimitBytes;
    limitBytes = sessionLimitBytes;
    if (!admitsRead(0, 0)) {
      return null;
    }
    var reservation = new Reservation(maxBytes);
    reservation.setCharge(Math.max(minRunningBytes, expectedBytes));
    return reservation;
  }

  private boolean admitsRead(int ownSessionBytes, int ownBytes) {
    long otherBytes = memory.getUsedBytes() - ownBytes;
    return usedBytes == ownSessionBytes
        ? otherBytes < firstReadLimitBytes
        : usedBytes - ownSessionBytes < limitBytes && otherBytes < sharedLimitBytes;
  }

  /** The charge of one read. A read whose charge cannot grow must fail, and never wait. */
  final class Reservation {
    private final int maxBytes;
    private int chargedBytes;
    private volatile int requiredBytes;
    private volatile boolean refused;

    private Reservation(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    /** Charges the bound of a running read's result, and returns whether it may continue. */
    boolean reserveBytes(int sizeBytes) {
      requiredBytes = sizeBytes;
      return resizeCharge(Math.max(minRunningBytes, sizeBytes));
    }

    /** Charges the size of the result, and returns whether it may be kept. */
    boolean chargeResult(int sizeBytes) {
      return resizeCharge(Math.max(MIN_RESULT_BYTES, sizeBytes));
    }

    /** Ends the charge for good. May be repeated. */
    void releaseBytes() {
      synchronized (ColdReadAccount.this) {
        setCharge(0);
      }
    }

    /** Returns the latest bound or refused size, or 0. */
    int getRequiredBytes() {
      return requiredBytes;
    }

    boolean wasRefused() {
      return refused;
    }

    private boolean resizeCharge(int sizeBytes) {
      synchronized (ColdReadAccount.this) {
        if (chargedBytes == 0
            || (sizeBytes > chargedBytes
                && !admitsRead(Math.min(chargedBytes, maxBytes), chargedBytes))) {
          requiredBytes = sizeBytes;
          refused = true;
          return false;
        }
        setCharge(sizeBytes);
        return true;
      }
    }

    private void setCharge(int sizeBytes) {
      usedBytes += Math.min(sizeBytes, maxBytes) - Math.min(chargedBytes, maxBytes);
      memory.addUsage((long) sizeBytes - chargedBytes);
      chargedBytes = sizeBytes;
    }
  }
}
