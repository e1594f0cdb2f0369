package io.tidelog.history.api;

import io.netty.buffer.ByteBuf;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;

/**
 * Whole batches of one partition.
 *
 * @param batches released by the receiver
 * @param nextOffset the offset after the last batch
 * @param abortedTransactions includes those that overlap the batches
 */
public record ReadResult(
    ByteBuf batches, long nextOffset, List<AbortedTransaction> abortedTransactions) {}
