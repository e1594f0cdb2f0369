package io.tidelog.broker.fetch;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntArrayQueue;

/**
 * The order in which one loop evaluates its sessions, which it knows only by their indexes. A
 * session has at most one turn, and the earliest request for it applies. Not thread-safe. See
 * journal/decisions/fetch-path.md.
 *
 * <p>A few consumers share a cycle about every 20 ms, so that only the first reads the new batches
 * from memory. With many, the responses cost more than the records in them. Each is then answered a
 * fixed time after its first new batch, which gives the fewest responses for that maximum delay.
 * The time by which a stall has delayed that batch counts toward it.
 */
final class TurnQueue {
  static final int NO_SESSION = -1;
  static final int MAX_DELAY_CYCLES = 50;

  private static final long TARGET_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_BATCH_DELAY_CYCLES = 4;

  // The consumers that get records within one window. Holding does not halve their number.
  private static final int MIN_COUNT_TO_START_HOLDING = 64;
  private static final int MIN_COUNT_TO_KEEP_HOLDING = 32;
  private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(30);

  private static final long NO_TURN = Long.MAX_VALUE;
  private static final long DUE = -1;

  /** A timing wheel. An element counts only while cycleBySession has its cycle. */
  private final IntArrayList[] sessionsByCycle =
      Stream.generate(IntArrayList::new).limit(MAX_DELAY_CYCLES + 1).toArray(IntArrayList[]::new);

  // Each kind has its own time slice, so that no number of large responses delays tail consumers.
  private final IntArrayQueue tailSessions = new IntArrayQueue(NO_SESSION);
  private final IntArrayQueue laggingSessions = new IntArrayQueue(NO_SESSION);

  /** The period of a few consumers, and the delay of each of many. */
  private final int batchDelayCycles;

  private long[] cycleBySession = new long[0];
  private long cycleNumber;

  /** Recent cycles without a confirmation. It falls gradually, because their backlog follows. */
  private int stalledCycleCount;

  private long lastCommitCycle;
  private int delayedCount;
  private long windowStartNs;
  private int windowSessionCount;
  private boolean holding;

  TurnQueue(long maxCycleNs, long nowNs) {
    batchDelayCycles =
        Math.clamp(
            Math.round((double) TARGET_DELAY_NS / (double) maxCycleNs), 1, MAX_BATCH_DELAY_CYCLES);
    windowStartNs = nowNs;
  }

  /** Precedes the other calls for {@code session}, and cancels its turn. */
  void resetSession(int session) {
    int length = cycleBySession.length;
    if (session >= length) {
      cycleBySession = Arrays.copyOf(cycleBySession, 2 * session + 1);
      Arrays.fill(cycleBySession, length, cycleBySession.length, NO_TURN);
    }
    setCycle(session, NO_TURN);
  }

  boolean hasDelayedTurns() {
    return delayedCount > 0;
  }

  boolean hasDueTurns() {
    return !tailSessions.isEmpty() || !laggingSessions.isEmpty();
  }

  boolean isHolding() {
    return holding;
  }

  /** Returns the cycles between two responses of a consumer that always has new records. */
  private int getPeriodCycles() {
    return holding ? batchDelayCycles + 1 : batchDelayCycles;
  }

  /** Returns the delay of a request that follows a response of {@code elapsedCycles} ago. */
  int getRequestDelayCycles(long elapsedCycles) {
    if (elapsedCycles >= getPeriodCycles()) {
      return 0;
    }
    return holding ? getPeriodCycles() - (int) elapsedCycles : getCyclesUntilShared();
  }

  /** Returns the delay of a session whose first new batch is found at or after a cycle's start. */
  int getChangeDelayCycles(boolean cycleStart) {
    if (holding) {
      return batchDelayCycles - stalledCycleCount;
    }
    return cycleStart ? getCyclesUntilShared() % batchDelayCycles : getCyclesUntilShared();
  }

  /** Gives {@code session} a turn within {@code delayCycles}, from 0 to MAX_DELAY_CYCLES. */
  void addTailTurn(int session, int delayCycles) {
    long cycle = cycleNumber + delayCycles;
    if (delayCycles == 0) {
      addDueTurn(session, tailSessions);
    } else if (cycle < cycleBySession[session]) {
      setCycle(session, cycle);
      getSessions(cycle).addInt(session);
    }
  }

  void addLaggingTurn(int session) {
    addDueTurn(session, laggingSessions);
  }

  /** Removes and returns the session of the oldest due turn of one kind, or NO_SESSION. */
  int pollTurn(boolean lagging) {
    IntArrayQueue sessions = lagging ? laggingSessions : tailSessions;
    int session = sessions.pollInt();
    while (session != NO_SESSION && cycleBySession[session] != DUE) {
      session = sessions.pollInt();
    }
    if (session != NO_SESSION) {
      cycleBySession[session] = NO_TURN;
    }
    return session;
  }

  /** Counts a tail consumer's response, which follows one at {@code previousResponseNs}. */
  void countResponse(long previousResponseNs) {
    windowSessionCount += previousResponseNs - windowStartNs < 0 ? 1 : 0;
  }

  /** Precedes {@link #getChangeDelayCycles} for the batches of a new confirmation. */
  void recordCommit() {
    if (lastCommitCycle != cycleNumber) {
      stalledCycleCount =
          Math.clamp(
              cycleNumber - lastCommitCycle - 1,
              Math.max(0, stalledCycleCount - 1),
              batchDelayCycles);
      lastCommitCycle = cycleNumber;
    }
  }

  /**
   * While holding, it also passes the cycles that a stall has taken, up to {@code elapsedCount}.
   */
  void advanceCycles(long elapsedCount, long nowNs) {
    for (int count = holding ? Math.clamp(elapsedCount, 1, MAX_DELAY_CYCLES) : 1;
        count > 0;
        count--) {
      advanceCycle();
    }
    if (nowNs - windowStartNs >= WINDOW_NS) {
      holding =
          windowSessionCount >= (holding ? MIN_COUNT_TO_KEEP_HOLDING : MIN_COUNT_TO_START_HOLDING);
      windowStartNs = nowNs;
      windowSessionCount = 0;
    }
  }

  private void advanceCycle() {
    IntArrayList sessions = getSessions(++cycleNumber);
    for (int index = 0; index < sessions.size(); index++) {
      if (cycleBySession[sessions.getInt(index)] == cycleNumber) {
        addDueTurn(sessions.getInt(index), tailSessions);
      }
    }
    sessions.clear();
  }

  private int getCyclesUntilShared() {
    return batchDelayCycles - (int) (cycleNumber % batchDelayCycles);
  }

  private void addDueTurn(int session, IntArrayQueue sessions) {
    if (cycleBySession[session] != DUE) {
      setCycle(session, DUE);
      sessions.addInt(session);
    }
  }

  private void setCycle(int session, long cycle) {
    delayedCount += (isDelayed(cycle) ? 1 : 0) - (isDelayed(cycleBySession[session]) ? 1 : 0);
    cycleBySession[session] = cycle;
  }

  private static boolean isDelayed(long cycle) {
    return cycle != DUE && cycle != NO_TURN;
  }

  private IntArrayList getSessions(long cycle) {
    return sessionsByCycle[(int) (cycle % sessionsByCycle.length)];
  }
}
