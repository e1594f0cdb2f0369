package io.tidelog.controller.raft;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** The term and index of a log entry, ordered as Raft compares logs in an election. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  static final LogPosition EMPTY_LOG = new LogPosition(0, -1);

  static LogPosition of(@Nullable TermIndex entry) {
    return entry == null ? EMPTY_LOG : of(entry.getTerm(), entry.getIndex());
  }

  /** Ratis writes an empty log with term 0 and either index -1 or index 0. */
  static LogPosition of(long term, long index) {
    return term <= 0 ? EMPTY_LOG : new LogPosition(term, index);
  }

  @Override
  public int compareTo(LogPosition other) {
    return term == other.term ? Long.compare(index, other.index) : Long.compare(term, other.term);
  }

  boolean isBelow(LogPosition other) {
    return compareTo(other) < 0;
  }
}
