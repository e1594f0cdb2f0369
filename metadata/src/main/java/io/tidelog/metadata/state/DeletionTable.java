package io.tidelog.metadata.state;

import io.tidelog.metadata.model.RestorableDeletion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The {@link RestorableDeletion}s of each topic, the oldest first. Only commands mutate. */
final class DeletionTable {
  /** The contents of the table. */
  record Snapshot(
      long clockMs, long graceMs, Map<Integer, List<RestorableDeletion>> deletionsByTopicNumber) {}

  /**
   * Kafka Streams deletes records every 30 s, and each deletion has an offset for each partition.
   */
  static final int MAX_COUNT_PER_TOPIC = 16;

  private final Map<Integer, List<RestorableDeletion>> deletionsByTopicNumber = new TreeMap<>();
  private long clockMs;

  /** Is 0 before {@code FeatureLevel.RESTORABLE_DELETIONS}, so every deletion is final at once. */
  private long graceMs;

  long getClockMs() {
    return clockMs;
  }

  long getGraceMs() {
    return graceMs;
  }

  private long getGraceMs(RestorableDeletion deletion) {
    return Math.max(graceMs, deletion.graceMs());
  }

  boolean isEmpty() {
    return deletionsByTopicNumber.isEmpty();
  }

  List<Integer> listTopicNumbers() {
    return List.copyOf(deletionsByTopicNumber.keySet());
  }

  List<RestorableDeletion> getDeletions(int topicNumber) {
    return deletionsByTopicNumber.getOrDefault(topicNumber, List.of());
  }

  void setDeletions(int topicNumber, List<RestorableDeletion> deletions) {
    if (deletions.isEmpty()) {
      deletionsByTopicNumber.remove(topicNumber);
    } else {
      deletionsByTopicNumber.put(topicNumber, List.copyOf(deletions));
    }
  }

  /** Beyond the maximum count, merges the two earlier deletions that span the shortest time. */
  void addDeletion(int topicNumber, RestorableDeletion added) {
    List<RestorableDeletion> deletions = new ArrayList<>(getDeletions(topicNumber));
    if (deletions.size() >= MAX_COUNT_PER_TOPIC) {
      int index =
          IntStream.range(0, deletions.size() - 1)
              .boxed()
              .min(
                  Comparator.comparingLong(
                      first ->
                          resolveTime(deletions.get(first + 1).timeMs())
                              - resolveTime(deletions.get(first).startTimeMs())))
              .orElseThrow();
      deletions.set(index, deletions.get(index).mergeWith(deletions.remove(index + 1)));
    }
    deletions.add(added);
    setDeletions(topicNumber, deletions);
  }

  void advanceClock(long newClockMs, long newGraceMs, long maxGraceMs, long minNewDeletionId) {
    clockMs = Math.max(clockMs, newClockMs);
    UnaryOperator<RestorableDeletion> update =
        deletion ->
            deletion.withTimes(
                clockMs,
                minNewDeletionId > 0 && deletion.deletionId() >= minNewDeletionId
                    ? newGraceMs
                    : Math.max(newGraceMs, Math.min(getGraceMs(deletion), maxGraceMs)));
    deletionsByTopicNumber.replaceAll((_, deletions) -> deletions.stream().map(update).toList());
    graceMs = newGraceMs;
  }

  /** Returns what remains of the grace period, as of the latest reading of the clock. */
  long getRemainingMs(RestorableDeletion deletion) {
    return Math.max(0, getGraceMs(deletion) - getAgeMs(deletion.timeMs()));
  }

  /** Returns the time since {@code timeMs}, as of the latest reading of the clock. */
  long getAgeMs(long timeMs) {
    return clockMs - resolveTime(timeMs);
  }

  private long resolveTime(long timeMs) {
    return timeMs == RestorableDeletion.NO_TIME ? clockMs : timeMs;
  }

  Snapshot createSnapshot() {
    return new Snapshot(clockMs, graceMs, new TreeMap<>(deletionsByTopicNumber));
  }

  void loadSnapshot(Snapshot snapshot) {
    clockMs = snapshot.clockMs();
    graceMs = snapshot.graceMs();
    deletionsByTopicNumber.putAll(snapshot.deletionsByTopicNumber());
  }
}
