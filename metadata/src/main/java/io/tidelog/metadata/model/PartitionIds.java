package io.tidelog.metadata.model;

/** Packs a topic number, which is never reused, and a partition index into a positive long. */
public final class PartitionIds {
  private static final int INDEX_BIT_COUNT = 20;

  private static final int INDEX_MASK = (1 << INDEX_BIT_COUNT) - 1;

  private PartitionIds() {}

  public static long of(int topicNumber, int partitionIndex) {
    return (long) topicNumber << INDEX_BIT_COUNT | partitionIndex;
  }

  public static int getTopicNumber(long partitionId) {
    return (int) (partitionId >>> INDEX_BIT_COUNT);
  }

  public static int getPartitionIndex(long partitionId) {
    return (int) (partitionId & INDEX_MASK);
  }
}
