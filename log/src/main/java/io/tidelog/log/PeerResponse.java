package io.tidelog.log;

import com.google.errorprone.annotations.FormatMethod;
import io.tidelog.common.codec.Tag;
import io.tidelog.history.api.TimestampedOffset;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link PeerRequest}. */
public sealed interface PeerResponse {
  /** The request cannot be served now, because the two brokers' views differ or a limit applies. */
  @Tag(1)
  record Refused(String reason) implements PeerResponse {}

  @Tag(2)
  record StatesStored() implements PeerResponse {}

  /**
   * Batches of a tail, which are empty only for a request with skipsVolume.
   *
   * @param nextSegmentNumber the segment that has nextOffset, if the batches were read from the
   *     volume and more follow; otherwise 0
   */
  @Tag(3)
  record TailBatches(byte[] batches, long nextOffset, long nextSegmentNumber)
      implements PeerResponse {}

  @Tag(4)
  record TailOffset(@Nullable TimestampedOffset match) implements PeerResponse {}

  @FormatMethod
  static CompletableFuture<PeerResponse> refuseRequest(String format, Object... arguments) {
    return CompletableFuture.completedFuture(
        new Refused(String.format(Locale.ROOT, format, arguments)));
  }
}
