package io.tidelog.metadata.history;

/**
 * Divides each shard's objects into the units of one erasure job, so that every broker of a large
 * fleet can rewrite objects. Part of the format.
 */
public final class ErasureGroups {
  public static final int COUNT_PER_SHARD = 8;

  private ErasureGroups() {}

  /** Returns the object's group. The groups of a shard have consecutive numbers. */
  public static int getGroup(ObjectId objectId, int shardCount) {
    return objectId.getShard(shardCount * COUNT_PER_SHARD);
  }

  public static int getShard(int group) {
    return Math.floorDiv(group, COUNT_PER_SHARD);
  }

  public static int getIndexInShard(int group) {
    return Math.floorMod(group, COUNT_PER_SHARD);
  }
}
