package io.tidelog.metadata.model;

/**
 * The offsets of one leader epoch of a partition that exist only in a WAL. A sealed tail is removed
 * once it is empty.
 *
 * @param startOffset the first offset that is neither in a committed object nor deleted
 * @param endOffset exclusive, or {@link #OPEN_END} while the leader epoch is current
 */
public record Tail(int leaderEpoch, long walEpoch, long startOffset, long endOffset) {
  public static final long OPEN_END = Long.MAX_VALUE;
}
