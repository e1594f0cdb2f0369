package io.tidelog.history.read;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Orders the reads that wait for the {@link ReadRateLimit} by self-clocked fair queueing. Each gets
 * the part of the rate that its consumer needs to catch up. In arrival order, a busy partition
 * would get the same rate as each quiet partition of a replay. Confined to the scheduler.
 */
final class WeightedReadQueue<T> {
  /** When a read would end, in virtual time, if it ran at its own share of the rate. */
  private record Tag(double finishSeconds, long sequence) {}

  private final ReadRateLimit rateLimit;
  private final Map<T, Tag> tagsByRead = new HashMap<>();
  private final TreeMap<Tag, T> readsByTag =
      new TreeMap<>(
          Comparator.comparingDouble(Tag::finishSeconds).thenComparingLong(Tag::sequence));
  private double virtualSeconds;
  private long nextSequence;

  WeightedReadQueue(ReadRateLimit rateLimit) {
    this.rateLimit = rateLimit;
  }

  /** Adds {@code read}, or moves it forward if this consumer needs it sooner. */
  void addRead(T read, long sizeBytes, long ingestBytesPerSecond) {
    double finishSeconds =
        virtualSeconds
            + (double) sizeBytes
                / rateLimit.computeShareBytesPerSecond(ingestBytesPerSecond, getCount() + 1);
    Tag previous = tagsByRead.get(read);
    if (previous == null || finishSeconds < previous.finishSeconds()) {
      var _ = removeRead(read);
      var tag = new Tag(finishSeconds, nextSequence++);
      tagsByRead.put(read, tag);
      readsByTag.put(tag, read);
    }
  }

  /** Returns the next read to serve. The queue must not be empty. */
  T selectNextRead() {
    Map.Entry<Tag, T> first = readsByTag.firstEntry();
    virtualSeconds = first.getKey().finishSeconds();
    return first.getValue();
  }

  /** Returns whether {@code read} was queued. */
  boolean removeRead(T read) {
    Tag tag = tagsByRead.remove(read);
    return tag != null && readsByTag.remove(tag) != null;
  }

  boolean containsRead(T read) {
    return tagsByRead.containsKey(read);
  }

  int getCount() {
    return tagsByRead.size();
  }

  boolean isEmpty() {
    return tagsByRead.isEmpty();
  }
}
