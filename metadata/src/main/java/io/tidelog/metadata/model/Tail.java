package io.tidelog.metadata.model;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The offsets of one leader epoch of a partition that exist only in a WAL. A sealed tail is removed
 * once it is empty.
 *
 * @param startOffset the first offset that is neither in a committed object nor deleted
 * @param endOffset exclusive, or {@link #OPEN_END} while the leader epoch is current
 * @param openAtStart the transactions that are open at {@code startOffset}, in case the WAL is lost
 * @param openAtEnd those that are open at the end of a sealed tail
 */
public record Tail(
    int leaderEpoch,
    long walEpoch,
    long startOffset,
    long endOffset,
    List<OpenTransaction> openAtStart,
    List<OpenTransaction> openAtEnd) {
  public static final long OPEN_END = Long.MAX_VALUE;

  /** Creates a tail without open transactions. */
  public Tail(int leaderEpoch, long walEpoch, long startOffset, long endOffset) {
    this(leaderEpoch, walEpoch, startOffset, endOffset, List.of(), List.of());
  }

  public Tail withStart(long offset, List<OpenTransaction> open) {
    return new Tail(leaderEpoch, walEpoch, offset, endOffset, open, openAtEnd);
  }

  public Tail withEnd(long offset, List<OpenTransaction> open) {
    return new Tail(leaderEpoch, walEpoch, startOffset, offset, openAtStart, open);
  }

  /**
   * Returns the earlier transactions whose markers may be in this tail. If it is lost, abort
   * markers in this order from {@code startOffset} each precede their producer's next transaction.
   */
  public List<OpenTransaction> listTransactionsToAbort() {
    Map<Long, Long> firstOffsetsAtEnd =
        openAtEnd.stream()
            .collect(
                Collectors.toMap(
                    OpenTransaction::producerId, OpenTransaction::firstOffset, Math::min));
    ToLongFunction<OpenTransaction> getFirstOffsetAtEnd =
        open -> firstOffsetsAtEnd.getOrDefault(open.producerId(), OPEN_END);
    return openAtStart.stream()
        .filter(open -> getFirstOffsetAtEnd.applyAsLong(open) >= startOffset)
        .sorted(Comparator.comparingLong(getFirstOffsetAtEnd))
        .toList();
  }
}
