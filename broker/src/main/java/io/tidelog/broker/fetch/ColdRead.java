package io.tidelog.broker.fetch;

import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.fetch.ColdReadAccount.Reservation;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.common.Completions;
import io.tidelog.history.api.ReadResult;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A read of data that is not in the hot cache. It runs beside the session's requests, so it never
 * delays other partitions, and a later request picks up its result. Confined to the connection's
 * network loop.
 */
final class ColdRead {
  private final CompletableFuture<ReadResult> read = new CompletableFuture<>();
  private final Reservation reservation;
  private final int maxBytes;
  private final List<Reservation> appendedReservations = new ArrayList<>();
  private long limitOffset;
  private boolean stable;
  private @Nullable ReadResult result;

  /** The batches of a result that has been extended. */
  private @Nullable CompositeByteBuf combinedBatches;

  /** The running read of the batches that follow the result. */
  private @Nullable ColdRead continuation;

  private boolean extensible = true;

  /** {@code onCompletion} runs on the thread that completes {@code source}. */
  ColdRead(
      CompletableFuture<ReadResult> source,
      Reservation reservation,
      long limitOffset,
      boolean stable,
      int maxBytes,
      Runnable onCompletion) {
    this.reservation = reservation;
    this.limitOffset = limitOffset;
    this.stable = stable;
    this.maxBytes = maxBytes;
    var _ =
        Completions.cancelWith(read, source)
            .whenComplete(
                (batches, failure) -> {
                  if (failure != null) {
                    reservation.releaseBytes();
                    read.completeExceptionally(failure);
                  } else if (!reservation.chargeResult(batches.batches().readableBytes())
                      || !read.complete(batches)) {
                    batches.batches().release();
                    reservation.releaseBytes();
                    read.cancel(false);
                  }
                  onCompletion.run();
                });
  }

  /** Returns the batches so far, or null while the first read runs or if it failed. */
  @Nullable ReadResult getResult() {
    if (result == null && read.state() == Future.State.SUCCESS) {
      result = read.resultNow();
    }
    if (result != null && continuation != null && continuation.read.isDone()) {
      result = appendResult(result, continuation);
      continuation = null;
    }
    return result;
  }

  /** Returns the offset below which all batches of the result lie. */
  long getLimitOffset() {
    return limitOffset;
  }

  /**
   * Returns whether every transaction in the result had ended when it was read. Only then is its
   * list of aborted transactions complete.
   */
  boolean isStable() {
    return stable;
  }

  boolean hasFailed() {
    return read.isCompletedExceptionally();
  }

  /** Returns whether the read failed for a reason that only an operator can remove. */
  boolean hasFailedPermanently() {
    return hasFailed()
        && !read.isCancelled()
        && switch (read.exceptionNow()) {
          case ObjectStoreException error -> error.getKind() == ObjectStoreException.Kind.DENIED;
          case CorruptDataException _ -> true;
          default -> false;
        };
  }

  Reservation getReservation() {
    return reservation;
  }

  /** Returns false once a continuation has failed or has not fit. */
  boolean isExtensible() {
    return extensible;
  }

  boolean hasContinuation() {
    return continuation != null;
  }

  /** Takes ownership of {@code next}, which starts at the result's nextOffset. */
  void setContinuation(ColdRead next) {
    continuation = next;
    limitOffset = Math.max(limitOffset, next.limitOffset);
    stable &= next.stable;
  }

  /** Cancels the read or releases its result. */
  void discardResult() {
    read.cancel(false);
    ReadResult discarded = getResult();
    if (discarded != null) {
      discarded.batches().release();
    }
    if (continuation != null) {
      continuation.discardResult();
    }
    reservation.releaseBytes();
    appendedReservations.forEach(Reservation::releaseBytes);
  }

  private ReadResult appendResult(ReadResult first, ColdRead next) {
    ReadResult second = next.getResult();
    if (second == null
        || second.batches().readableBytes() > next.maxBytes
        || lacksAbortMarker(first, second)) {
      next.discardResult();
      extensible = next.reservation.wasRefused();
      return first;
    }
    if (combinedBatches == null) {
      combinedBatches =
          Unpooled.compositeBuffer(Integer.MAX_VALUE).addComponent(true, first.batches());
    }
    appendedReservations.add(next.reservation);
    return new ReadResult(
        combinedBatches.addComponent(true, second.batches()),
        second.nextOffset(),
        Stream.concat(first.abortedTransactions().stream(), second.abortedTransactions().stream())
            .distinct()
            .toList());
  }

  /**
   * Key compaction may remove a marker between the two reads. A consumer would then also drop its
   * producer's later transactions in {@code second}.
   */
  private static boolean lacksAbortMarker(ReadResult first, ReadResult second) {
    Set<AbortedTransaction> remaining = new HashSet<>(second.abortedTransactions());
    return first.abortedTransactions().stream()
        .anyMatch(
            aborted ->
                aborted.markerOffset() >= first.nextOffset() && !remaining.contains(aborted));
  }
}
