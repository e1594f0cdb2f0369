package io.tidelog.bench.checker.workload;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Record values: an id followed by content that the id determines. One in a hundred is large. */
final class Values {
  private static final long INVALID_ID = -1;

  private Values() {}

  static byte[] createValue(long valueId) {
    var random = new SplittableRandom(valueId);
    byte[] value = new byte[Long.BYTES + random.nextInt(random.nextInt(100) == 0 ? 20_000 : 300)];
    random.nextBytes(value);
    return ByteBuffer.wrap(value).putLong(valueId).array();
  }

  /** Returns a negative id unless every byte is as it was sent. */
  static long parseValueId(byte @Nullable [] value) {
    if (value == null || value.length < Long.BYTES) {
      return INVALID_ID;
    }
    long valueId = ByteBuffer.wrap(value).getLong();
    return Arrays.equals(value, createValue(valueId)) ? valueId : INVALID_ID;
  }
}
