package io.tidelog.link;

import io.netty.buffer.ByteBuf;
import io.tidelog.log.api.BatchDigests;

/** Hashes a copied batch as the broker hashes a client's. Confined to the log's thread. */
@FunctionalInterface
public interface BatchHasher {
  /** Returns {@link BatchDigests#NONE} if the records are invalid or too large. */
  long computeDigest(ByteBuf buffer, int batchIndex, boolean retained);
}
