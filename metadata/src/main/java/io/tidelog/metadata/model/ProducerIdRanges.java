package io.tidelog.metadata.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/**
 * A link mixes the producer ids of two clusters in one partition, where equal ids would make new
 * batches look like duplicates. Kafka counts its ids from 0, as did feature level 1. From level 2,
 * a cluster counts from a start that its random id determines, and that no such count reaches.
 */
public final class ProducerIdRanges {
  private static final long MIN_FIRST_ID = 1L << 48;

  /** Keeps the ids exact for tools that read them as doubles. */
  private static final int RANDOM_BIT_COUNT = 52;

  private ProducerIdRanges() {}

  public static boolean isShared(long producerId) {
    return producerId < MIN_FIRST_ID;
  }

  public static long computeFirstId(String clusterId) {
    long hash = UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)).getLeastSignificantBits();
    return MIN_FIRST_ID + (hash & ((1L << RANDOM_BIT_COUNT) - 1));
  }
}
