package io.tidelog.history.format;

import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;

/** An extent that has no location yet. See {@link Extent}. */
public record PendingExtent(
    long partitionId,
    long startOffset,
    long endOffset,
    long maxTimestamp,
    List<AbortedTransaction> abortedTransactions,
    BlockPayload payload) {}
