package io.tidelog.storage.log;

import com.google.errorprone.annotations.FormatMethod;
import io.tidelog.storage.api.TimestampedOffset;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link PeerRequest}. */
public sealed interface PeerResponse {
  /** The request cannot be served now, because the two brokers' views differ or a limit applies. */
  record Refused(String reason) implements PeerResponse {}

  record StatesStored() implements PeerResponse {}

  record TailBatches(byte[] batches, long nextOffset) implements PeerResponse {}

  record TailOffset(@Nullable TimestampedOffset match) implements PeerResponse {}

  @FormatMethod
  static CompletableFuture<PeerResponse> refuseRequest(String format, Object... arguments) {
    return CompletableFuture.completedFuture(
        new Refused(String.format(Locale.ROOT, format, arguments)));
  }
}
