package io.tidelog.log.api;

/// A batch digest distinguishes a retry from new records with a used sequence. It is one word:
///
///     bits  field
///       63  always set, so that a WAL entry's digest differs from every partition id
///       32  set if the partition keeps the hash with the batch's offset
///     0-31  the hash of the keys, values and headers, which is never 0
///
/// Without bit 32, the hash only becomes part of the checksum of the batch at sequence 0.
public final class BatchDigests {
  /** The batch has no digest, because its client never reuses that sequence. */
  public static final long NONE = 0;

  private static final long RETAINED_FLAG = 1L << Integer.SIZE;

  private BatchDigests() {}

  public static long createDigest(int hash, boolean retained) {
    return Long.MIN_VALUE
        | (retained ? RETAINED_FLAG : 0)
        | Math.max(1, Integer.toUnsignedLong(hash));
  }

  /** Returns 0 for {@link #NONE}. */
  public static int getHash(long digest) {
    return (int) digest;
  }

  public static boolean isRetained(long digest) {
    return (digest & RETAINED_FLAG) != 0;
  }
}
