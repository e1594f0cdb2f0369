package io.tidelog.broker.network;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The earliest times at which the waiting requests of one connection may have arrived. A position
 * counts the connection's bytes. Confined to the connection's loop.
 */
final class ArrivalTimes {
  private static final int MAX_MARK_COUNT = 16;

  /** Also the time after which a resumed connection has read the socket's backlog. */
  private static final long RESOLUTION_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The bytes from {@code position} on arrived at {@code timeNs} or later. */
  private record Mark(long position, long timeNs) {}

  private final ArrayDeque<Mark> marks = new ArrayDeque<>(0);
  private long nextRequestPosition;
  private long markedEndPosition;

  /** Whether the socket may hold bytes that arrived while it was not read. */
  private boolean socketHasBacklog;

  private long resumeTimeNs;

  void recordStartedRequest(int sizeBytes) {
    nextRequestPosition += sizeBytes;
  }

  /** Notes that the next request cannot start, and that the input has {@code waitingBytes}. */
  void recordWaitingInput(int waitingBytes, boolean reading, long nowNs) {
    if (socketHasBacklog) {
      markedEndPosition = nextRequestPosition + waitingBytes;
      return;
    }
    if (nextRequestPosition >= markedEndPosition) {
      marks.clear();
    }
    if (nextRequestPosition + waitingBytes > markedEndPosition) {
      if (marks.isEmpty()
          || (marks.size() < MAX_MARK_COUNT && nowNs - marks.getLast().timeNs() > RESOLUTION_NS)) {
        marks.addLast(new Mark(markedEndPosition, nowNs));
      }
      markedEndPosition = nextRequestPosition + waitingBytes;
    }
    socketHasBacklog = !reading;
  }

  void recordResumedReading(long nowNs) {
    resumeTimeNs = nowNs;
  }

  boolean hasSocketBacklog() {
    return socketHasBacklog;
  }

  /** Precedes the processing of bytes that were read after {@link #recordResumedReading}. */
  void recordRead(long nowNs) {
    socketHasBacklog &= nowNs - resumeTimeNs <= RESOLUTION_NS;
  }

  long getNextArrivalTimeNs(long nowNs) {
    if (nextRequestPosition >= markedEndPosition && !socketHasBacklog) {
      return nowNs;
    }
    Mark mark = marks.removeFirst();
    while (!marks.isEmpty() && marks.getFirst().position() <= nextRequestPosition) {
      mark = marks.removeFirst();
    }
    marks.addFirst(mark);
    return mark.timeNs();
  }
}
