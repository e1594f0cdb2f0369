package io.tidelog.broker.network;

/** The times of a loop's last poll of its client sockets. Confined to the loop. */
final class PollTimes {
  private boolean hasPollEnded;
  private long pollEndNs;

  /** The time between the last poll and the one before it. */
  private long unpolledNs;

  void recordPollStart(long nowNs) {
    unpolledNs = getTimeSincePollNs(nowNs);
    hasPollEnded = false;
  }

  void recordPollEnd(long nowNs) {
    pollEndNs = nowNs;
    hasPollEnded = true;
  }

  /**
   * Returns the mean time since the arrival of the bytes that the last poll found. Arrivals are
   * assumed to be uniform between two polls.
   */
  long estimateReadDelayNs(long nowNs) {
    return unpolledNs / 2 + getTimeSincePollNs(nowNs);
  }

  private long getTimeSincePollNs(long nowNs) {
    return hasPollEnded ? nowNs - pollEndNs : 0;
  }
}
