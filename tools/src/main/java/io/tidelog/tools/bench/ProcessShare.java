package io.tidelog.tools.bench;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides the consumption of a run among its processes. For each group, a partition is consumed by
 * one of the processes that write it.
 *
 * @param writtenIndexesByProcess the partitions to which each process sends
 */
record ProcessShare(List<BitSet> writtenIndexesByProcess, int processIndex, int groupCount) {
  /**
   * Returns the partitions that this process consumes for a group. The groups read a partition from
   * different processes, so that a busy one does not saturate one link.
   */
  List<Integer> listConsumedIndexes(int groupIndex) {
    return getWrittenIndexes().stream()
        .filter(index -> findConsumingProcess(index, groupIndex) == processIndex)
        .boxed()
        .toList();
  }

  /** Returns this process's part of {@code consumerCount}, in proportion to its consumption. */
  int divideConsumerCount(int consumerCount) {
    long consumedCount = listConsumedIndexes(0).size();
    return Math.clamp(
        Math.ceilDiv(consumerCount * consumedCount, getWrittenIndexes().cardinality()),
        1,
        consumerCount);
  }

  private BitSet getWrittenIndexes() {
    return writtenIndexesByProcess.get(processIndex);
  }

  private int findConsumingProcess(int partitionIndex, int groupIndex) {
    int[] writers =
        IntStream.range(0, writtenIndexesByProcess.size())
            .filter(index -> writtenIndexesByProcess.get(index).get(partitionIndex))
            .toArray();
    int shift = groupIndex * Math.max(1, writers.length / Math.max(1, groupCount));
    return writers[(partitionIndex + shift) % writers.length];
  }
}
