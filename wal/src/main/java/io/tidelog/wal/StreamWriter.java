package io.tidelog.wal;

import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.CommitStream;
import io.tidelog.common.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Confirms a write in one round trip, on storage that orders its frame, marker and fence check. */
final class StreamWriter implements ReplicaWriter {
  private static final List<RingWrite.Part> NO_DATA =
      List.of(new RingWrite.Part(0, Unpooled.EMPTY_BUFFER));

  private final CommitStream stream;
  private final Ring markerRing;
  private final Scheduler scheduler;
  private WalMarkers markers = WalMarkers.INITIAL;

  StreamWriter(CommitStream stream, Ring markerRing, Scheduler scheduler) {
    this.stream = stream;
    this.markerRing = markerRing;
    this.scheduler = scheduler;
  }

  /** The storage would coalesce two concurrent markers. */
  @Override
  public CompletableFuture<Void> writeInitialMarkers() {
    List<byte[]> variants = encodeVariants();
    return stream
        .commitWrite(0, Unpooled.EMPTY_BUFFER, variants)
        .thenCompose(_ -> stream.commitWrite(0, Unpooled.EMPTY_BUFFER, variants));
  }

  @Override
  public void submitWrite(RingWrite write, Runnable onConfirmed, Consumer<Throwable> onFailure) {
    WalMarkers previousMarkers = markers;
    markers = markers.mergeMarkers(write.markers());
    List<RingWrite.Part> parts = write.parts().isEmpty() ? NO_DATA : write.parts();
    for (int index = 0; index < parts.size() - 1; index++) {
      scheduler.onCompletion(commitPart(parts.get(index), List.of()), _ -> {}, onFailure);
    }
    scheduler.onCompletion(
        commitPart(parts.getLast(), markers.equals(previousMarkers) ? List.of() : encodeVariants()),
        _ -> onConfirmed.run(),
        onFailure);
  }

  private CompletableFuture<Void> commitPart(RingWrite.Part part, List<byte[]> markerVariants) {
    return stream.commitWrite(
        part.volumePosition(), part.data().retainedDuplicate(), markerVariants);
  }

  private List<byte[]> encodeVariants() {
    return List.of(markers.encodeMarker(markerRing, 0), markers.encodeMarker(markerRing, 1));
  }
}
