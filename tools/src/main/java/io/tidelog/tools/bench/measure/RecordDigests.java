package io.tidelog.tools.bench.measure;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * For each partition, the number of records and the sum of a 64-bit hash of each one's offset and
 * checksum. The sum does not depend on order, so producers in any number of processes can add to
 * it, and it equals a consumer's only if both saw the same records at the same offsets.
 * Thread-safe.
 */
public final class RecordDigests {
  private final AtomicLongArray countsAndSums;

  public RecordDigests(int partitionCount) {
    countsAndSums = new AtomicLongArray(2 * partitionCount);
  }

  public void addRecord(int partitionIndex, long offset, int checksum) {
    // The finalizer of SplitMix64.
    long hash = offset * 0x9E3779B97F4A7C15L + checksum;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    addDigest(partitionIndex, 1, hash ^ (hash >>> 31));
  }

  public void addDigest(int partitionIndex, long recordCount, long hashSum) {
    countsAndSums.addAndGet(2 * partitionIndex + 1, hashSum);
    countsAndSums.addAndGet(2 * partitionIndex, recordCount);
  }

  public int getPartitionCount() {
    return countsAndSums.length() / 2;
  }

  public long getRecordCount(int partitionIndex) {
    return countsAndSums.get(2 * partitionIndex);
  }

  public long getHashSum(int partitionIndex) {
    return countsAndSums.get(2 * partitionIndex + 1);
  }

  public long getTotalRecordCount() {
    return IntStream.range(0, getPartitionCount()).mapToLong(this::getRecordCount).sum();
  }
}
