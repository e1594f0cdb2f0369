package io.tidelog.broker.discovery;

import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.TopicView;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Chooses the reader that Metadata names as a partition's leader. Any reader can serve any
 * partition, so the choice affects only the load.
 *
 * <p>Each reader gets an equal range of a topic's partitions, in the order of their owners. One
 * writer's partitions share objects, and so requests to the store if one reader serves them. A
 * partition on the border of two ranges has both readers, and a hot one has all. A client's
 * <em>lane</em> selects among them.
 */
final class ReaderAssignment {
  private ReaderAssignment() {}

  /** Returns the reader of each partition. {@code lane} is not negative. */
  static int[] assignPartitions(
      TopicView topic, List<Integer> readerIds, Set<Long> hotPartitionIds, int lane) {
    List<Partition> partitions = topic.partitions();
    List<Integer> indexesByOwner =
        IntStream.range(0, partitions.size())
            .boxed()
            .sorted(Comparator.comparingLong(index -> partitions.get(index).walEpoch()))
            .toList();
    // One client's small topics have different readers.
    long topicLane = ((long) lane + topic.topic().topicNumber()) % readerIds.size();
    int[] readerIdByIndex = new int[partitions.size()];
    for (int rank = 0; rank < partitions.size(); rank++) {
      int index = indexesByOwner.get(rank);
      long position = ((long) rank * readerIds.size() + topicLane) / partitions.size();
      if (hotPartitionIds.contains(partitions.get(index).partitionId())) {
        position = (topicLane + index) % readerIds.size();
      }
      readerIdByIndex[index] = readerIds.get((int) position);
    }
    return readerIdByIndex;
  }
}
