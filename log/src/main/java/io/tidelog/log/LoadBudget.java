package io.tidelog.log;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Limits the memory that reads from volumes take for one purpose, over all WALs of a broker. It
 * grants reservations in order, and one of any size while it is unused. Confined to the log's
 * thread.
 */
final class LoadBudget {
  /** Memory that is granted, or awaited. */
  final class Reservation {
    private final long sizeBytes;
    private final Runnable onGranted;
    private boolean granted;

    private Reservation(long sizeBytes, Runnable onGranted) {
      this.sizeBytes = sizeBytes;
      this.onGranted = onGranted;
    }

    boolean isGranted() {
      return granted;
    }

    /** Returns the memory, or stops waiting for it. Further calls have no effect. */
    void releaseMemory() {
      if (granted) {
        granted = false;
        usedBytes -= sizeBytes;
      } else {
        waitingReservations.remove(this);
      }
      grantReservations();
    }
  }

  private final long limitBytes;
  private final Executor scheduler;
  private final ArrayDeque<Reservation> waitingReservations = new ArrayDeque<>();
  private long usedBytes;

  LoadBudget(long limitBytes, Executor scheduler) {
    this.limitBytes = limitBytes;
    this.scheduler = scheduler;
  }

  /** Returns whether {@link #reserveMemory} would grant {@code sizeBytes} at once. */
  boolean hasCapacity(long sizeBytes) {
    return waitingReservations.isEmpty() && fitsLimit(sizeBytes);
  }

  /** {@code onGranted} runs as a new task, even if the reservation has been released by then. */
  Reservation reserveMemory(long sizeBytes, Runnable onGranted) {
    var reservation = new Reservation(sizeBytes, onGranted);
    waitingReservations.add(reservation);
    grantReservations();
    return reservation;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the bytes to release so that no reservation waits. */
  long computeShortfallBytes() {
    return waitingReservations.isEmpty()
        ? 0
        : usedBytes
            + waitingReservations.stream().mapToLong(waiting -> waiting.sizeBytes).sum()
            - limitBytes;
  }

  private boolean fitsLimit(long sizeBytes) {
    return usedBytes == 0 || usedBytes + sizeBytes <= limitBytes;
  }

  private void grantReservations() {
    while (!waitingReservations.isEmpty() && fitsLimit(waitingReservations.getFirst().sizeBytes)) {
      Reservation reservation = waitingReservations.removeFirst();
      reservation.granted = true;
      usedBytes += reservation.sizeBytes;
      scheduler.execute(reservation.onGranted);
    }
  }
}
