package io.tidelog.metadata.history;

/**
 * The identity of an object, which is never reused.
 *
 * @param writerEpoch a WAL's holderEpoch for a flush, or a brokerEpoch for a maintenance job
 * @param sequence increases with each object that the writer creates
 */
public record ObjectId(long writerEpoch, long sequence) implements Comparable<ObjectId> {
  /** Returns the shard whose usage table lists this object. */
  public int getShard(int shardCount) {
    return Shards.getShard(writerEpoch * 1_000_003 + sequence, shardCount);
  }

  @Override
  public int compareTo(ObjectId other) {
    int order = Long.compare(writerEpoch, other.writerEpoch);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }
}
