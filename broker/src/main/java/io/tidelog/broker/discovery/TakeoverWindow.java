package io.tidelog.broker.discovery;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Wal;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The first seconds of a takeover, in which clients should refresh their metadata often. Partitions
 * that stay offline for longer leave the clients to their backoff. Thread-safe.
 */
final class TakeoverWindow {
  private static final long LENGTH_NS = TimeUnit.SECONDS.toNanos(5);

  private Set<Long> revokedWalEpochs = Set.of();
  private long startTimeNs;

  /** The window opens with the first call whose {@code view} shows another WAL as REVOKED. */
  synchronized boolean isOpen(ClusterView view, long nowNs) {
    Set<Long> walEpochs =
        view.wals().values().stream()
            .filter(wal -> wal.phase() == Wal.Phase.REVOKED)
            .map(Wal::walEpoch)
            .collect(Collectors.toSet());
    if (!revokedWalEpochs.containsAll(walEpochs)) {
      startTimeNs = nowNs;
    }
    revokedWalEpochs = walEpochs;
    return !walEpochs.isEmpty() && nowNs - startTimeNs < LENGTH_NS;
  }
}
