package io.tidelog.log;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.RingReader;
import io.tidelog.wal.WalStore;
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
      WalStore store, Wal wal, ClusterView view, Map<TailKey, Tail> boundsByKey, Executor worker) {
    return new WalRecovery(store, worker)
        .recoverWal(wal, view, _ -> CompletableFuture.completedFuture(null), _ -> {})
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
              var table = new TailTable();
              tails.forEach(table::addTail);
              UnuploadedSegments backlog = table.getUnuploadedSegments();
              return new WalInspection(
                  backlog.isEmpty()
                      ? result.endPosition()
                      : store
                          .getLayout()
                          .dataRing()
                          .getSegmentPosition(backlog.firstSegmentNumber()),
                  result.endPosition(),
                  result.stateReadBytes(),
                  tails.stream().map(WalInspection::summarizeTail).toList());
            });
  }

  /** Checks every data frame from startPosition, and fails at the first that no replica has. */
  public CompletableFuture<Void> verifyFrames(WalStore store, Executor worker) {
    return new RingReader(store, store.getLayout().dataRing(), worker, READ_PARALLELISM)
        .readFrames(
            startPosition, endPosition, RingReader.CopySelection.COMPARE_ALL, (_, _, _, _) -> {});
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
