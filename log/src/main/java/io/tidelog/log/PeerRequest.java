package io.tidelog.log;

import io.tidelog.common.codec.Tag;
import java.util.List;

/** A request to the holder of a WAL. */
public sealed interface PeerRequest {
  long walEpoch();

  /**
   * Asks a handoff's target to store partition states durably.
   *
   * @param viewVersion a version at which the attempts had begun
   */
  @Tag(1)
  record TransferStates(long walEpoch, long viewVersion, List<TransferredState> states)
      implements PeerRequest {}

  /** A partition's encoded state, keyed by the attempt's leader epoch. */
  record TransferredState(TailKey key, byte[] state) {}

  /**
   * Reads at least one batch of a tail, from {@code offset} and below {@code endOffset}.
   *
   * @param skipsVolume whether batches that are not in the hot cache may be answered with only
   *     their segment number
   */
  @Tag(2)
  record ReadTail(
      long walEpoch, TailKey key, long offset, long endOffset, int maxBytes, boolean skipsVolume)
      implements PeerRequest {
    public ReadTail(long walEpoch, TailKey key, long offset, long endOffset, int maxBytes) {
      this(walEpoch, key, offset, endOffset, maxBytes, false);
    }
  }

  /** Searches [startOffset, endOffset) of a tail, as {@link RecordBatches#findOffset} does. */
  @Tag(3)
  record SearchTail(long walEpoch, TailKey key, long timestamp, long startOffset, long endOffset)
      implements PeerRequest {}
}
