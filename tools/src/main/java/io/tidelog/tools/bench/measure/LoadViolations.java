package io.tidelog.tools.bench.measure;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts the failed checks of a run, and keeps a few examples of each kind. Thread-safe. */
public final class LoadViolations {
  /** What a check found. */
  public enum Kind {
    /** A send failed or got no response in time; its outcome is unknown. */
    FAILED_SEND,
    /** A client got an error that it does not retry. */
    CLIENT_ERROR,
    /** A producer's records got offsets in another order than it sent them. */
    REORDERED,
    /** A record has a wrong checksum or is in the wrong partition. */
    CORRUPT,
    /** A consumer skipped an offset. */
    OFFSET_GAP,
    /** A group did not receive an acknowledged record. */
    UNDELIVERED,
    /** A partition has more records than were acknowledged. */
    DUPLICATED,
    /** A group received another record at an offset than was acknowledged there. */
    MOVED,
    /** A group's committed offset is below one whose commit was acknowledged. */
    LOST_COMMIT
  }

  private static final int MAX_EXAMPLES_PER_KIND = 5;

  @GuardedBy("this")
  private final Map<Kind, Long> countByKind = new EnumMap<>(Kind.class);

  @GuardedBy("this")
  private final List<String> examples = new ArrayList<>();

  public synchronized void addViolation(Kind kind, String description) {
    if (countByKind.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      examples.add(kind + ": " + description);
    }
  }

  public synchronized Map<Kind, Long> getCounts() {
    return new EnumMap<>(countByKind);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
