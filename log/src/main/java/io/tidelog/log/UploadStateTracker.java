package io.tidelog.log;

import io.tidelog.metadata.model.UploadState;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Derives a broker's {@link UploadState} from the WALs that it holds. Not thread-safe. */
final class UploadStateTracker {
  /** Keeps an intermittent outage from replacing the WAL each time. */
  private static final long RECOVERY_DELAY_NS = TimeUnit.SECONDS.toNanos(30);

  private UploadState state = UploadState.CURRENT;
  private long lastStallTimeNs;

  UploadState getState() {
    return state;
  }

  /**
   * The broker stays BEHIND until {@code writer} has uploaded its backlog. The controller would
   * otherwise have to keep all extents of the successor, which it cannot index before that backlog.
   */
  void updateState(Collection<HeldWal> wals, @Nullable WriterWal writer, long nowNs) {
    if (wals.stream().anyMatch(HeldWal::isUploadStalled)) {
      lastStallTimeNs = nowNs;
    } else if (state == UploadState.CURRENT) {
      return;
    }
    if (nowNs - lastStallTimeNs < RECOVERY_DELAY_NS) {
      state = writer != null && writer.isHalfFull() ? UploadState.OVERFLOWING : UploadState.BEHIND;
    } else {
      state = writer != null && writer.hasBacklog() ? UploadState.BEHIND : UploadState.CURRENT;
    }
  }
}
