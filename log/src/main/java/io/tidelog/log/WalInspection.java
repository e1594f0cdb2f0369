package io.tidelog.log;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.RingReader;
import io.tidelog.wal.WalLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What recovery would find in a WAL. Reading it changes nothing, and does not disturb its holder.
 *
 * @param startPosition the start of the oldest data segment that a listed tail needs
 * @param stateReadBytes how much of the state ring recovery reads
 */
public record WalInspection(
    long startPosition, long endPosition, long stateReadBytes, List<TailSummary> tails) {
  /** The batches of a tail that are not uploaded. */
  public record TailSummary(
      TailKey key, long startOffset, long endOffset, long sizeBytes, int producerCount) {}

  private static final int READ_PARALLELISM = 2;

  /** Reads the state ring and the newest data, and lists the tails of {@code boundsByKey}. */
  public static CompletableFuture<WalInspection> inspectWal(
      BlockVolume volume,
      Wal wal,
      ClusterView view,
      Map<TailKey, Tail> boundsByKey,
      Executor worker) {
    return new WalRecovery(volume, WalLayout.of(wal), worker)
        .recoverWal(wal, view, _ -> CompletableFuture.completedFuture(null))
        .thenApply(
            result -> {
              List<WalTail> tails = new ArrayList<>();
              for (WalTail tail : result.tails()) {
                Tail bounds = boundsByKey.get(tail.key);
                if (bounds != null) {
                  // The segments of uploaded batches may be overwritten.
                  tail.applyBounds(bounds);
                  tails.add(tail);
                }
              }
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
