package io.tidelog.log;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.RingReader;
import io.tidelog.wal.WalLayout;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * What recovery would find in a WAL. Reading it changes nothing, and does not disturb its holder.
 *
 * @param startPosition the start of the oldest data segment that a listed tail needs
 * @param stateReadBytes how much of the state ring recovery reads
 */
public record WalInspection(
    long startPosition, long endPosition, long stateReadBytes, List<TailSummary> tails) {
  /** The batches that a tail had not uploaded at its last snapshot, and those appended since. */
  public record TailSummary(
      TailKey key, long startOffset, long endOffset, long sizeBytes, int producerCount) {}

  private static final int READ_PARALLELISM = 2;

  /**
   * Reads the state ring and the newest data, and lists the tails that {@code isCurrent} accepts.
   */
  public static CompletableFuture<WalInspection> inspectWal(
      BlockVolume volume,
      Wal wal,
      ClusterView view,
      Predicate<TailKey> isCurrent,
      Executor worker) {
    return new WalRecovery(volume, WalLayout.of(wal), worker)
        .recoverWal(wal, view, _ -> CompletableFuture.completedFuture(null))
        .thenApply(
            result -> {
              List<WalTail> tails =
                  result.tails().stream().filter(tail -> isCurrent.test(tail.key)).toList();
              UnuploadedSegments backlog =
                  UnuploadedSegments.of(tails, /* hasOpenTail= */ !tails.isEmpty());
              return new WalInspection(
                  backlog.isEmpty()
                      ? result.endPosition()
                      : WalLayout.of(wal)
                          .dataRing()
                          .getSegmentPosition(backlog.firstSegmentNumber()),
                  result.endPosition(),
                  result.stateReadBytes(),
                  tails.stream().map(WalInspection::summarizeTail).toList());
            });
  }

  /** Checks every data frame from startPosition, and fails at the first invalid one. */
  public CompletableFuture<Void> verifyFrames(BlockVolume volume, Wal wal, Executor worker) {
    return new RingReader(volume, WalLayout.of(wal).dataRing(), worker, READ_PARALLELISM)
        .readFrames(startPosition, endPosition, (_, _, _, _) -> {});
  }

  private static TailSummary summarizeTail(WalTail tail) {
    return new TailSummary(
        tail.key,
        tail.getFirstOffset(),
        tail.state.getEndOffset(),
        tail.getUnuploadedBytes(),
        tail.state.describeProducers(0).size());
  }
}
