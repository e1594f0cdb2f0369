package io.tidelog.tools.checker;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Derives a record from its value id. A value is the id followed by random content, and one in a
 * hundred is large. Only topics with a cleanup policy use the keys, tombstones and timestamps.
 */
public final class Values {
  /** The difference between the timestamps of consecutive ids. Id 0 has timestamp 0. */
  public static final Duration TIMESTAMP_STEP = Duration.ofSeconds(30);

  private static final long INVALID_ID = -1;
  private static final int IDS_PER_KEY_SET = 4000;
  private static final int KEYS_PER_SET = 8;
  private static final int TOMBSTONE_PERIOD = 11;

  private Values() {}

  public static byte[] createValue(long valueId) {
    var random = new SplittableRandom(valueId);
    byte[] value = new byte[Long.BYTES + random.nextInt(random.nextInt(100) == 0 ? 20_000 : 300)];
    random.nextBytes(value);
    return ByteBuffer.wrap(value).putLong(valueId).array();
  }

  /** Returns a negative id unless every byte is as it was sent. */
  public static long parseValueId(@Nullable ByteBuffer value) {
    if (value == null || value.remaining() < Long.BYTES) {
      return INVALID_ID;
    }
    long valueId = value.getLong(value.position());
    return value.equals(ByteBuffer.wrap(createValue(valueId))) ? valueId : INVALID_ID;
  }

  /** A key is used for a few seconds only, so no later write hides the loss of its last record. */
  public static long getKey(long valueId) {
    return valueId / IDS_PER_KEY_SET * KEYS_PER_SET + valueId % KEYS_PER_SET;
  }

  public static boolean isTombstone(long valueId) {
    return valueId % TOMBSTONE_PERIOD == 0;
  }

  public static long getTimestampMs(long valueId) {
    return valueId * TIMESTAMP_STEP.toMillis();
  }
}
