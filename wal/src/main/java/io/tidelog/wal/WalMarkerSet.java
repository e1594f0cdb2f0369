package io.tidelog.wal;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The markers that the replicas of a WAL had before a scan of its rings. Immutable. */
public final class WalMarkerSet {
  private final Map<WalReplica, ReplicaMarkers> markersByReplica;

  WalMarkerSet(Map<WalReplica, ReplicaMarkers> markersByReplica) {
    this.markersByReplica = markersByReplica;
  }

  /** Returns the highest positions of all replicas that have answered. */
  public WalMarkers getHighestMarkers() {
    return markersByReplica.values().stream()
        .map(ReplicaMarkers::highest)
        .reduce(WalMarkers.INITIAL, WalMarkers::mergeMarkers);
  }

  /** Returns the markers of {@code replica}, and reads them now if it had not answered. */
  CompletableFuture<ReplicaMarkers> loadMarkers(WalReplica replica) {
    ReplicaMarkers markers = markersByReplica.get(replica);
    return markers == null ? replica.readMarkers() : CompletableFuture.completedFuture(markers);
  }
}
