package io.tidelog.broker.fetch;

import io.netty.buffer.ByteBuf;

/** Rewrites the batches of one partition's response that a client would mishandle. */
interface BatchReplacer {
  /** Appends the replacement to {@code output}, or returns false if the batch needs none. */
  boolean tryWriteReplacement(ByteBuf buffer, int index, ByteBuf output);
}
