package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Wal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the WALs that take no appends and whose sealed tails are not being uploaded. Their holder
 * may be unable to read the volume, which no partition's owner reveals. Confined to the
 * supervisor's scheduler.
 */
final class UploadMonitor {
  /** The holder of such a WAL starts to upload within 2 s, and continues without a pause. */
  private static final long PROGRESS_TIMEOUT_MS = 30_000;

  private final LeaderContext context;
  private final Map<Long, Long> progressTimeMsByWalEpoch = new HashMap<>();

  UploadMonitor(LeaderContext context) {
    this.context = context;
  }

  void recordFlush(long walEpoch) {
    progressTimeMsByWalEpoch.replace(walEpoch, context.getTimeMs());
  }

  /** Must be called periodically, because a WAL's timeout starts at the first call that sees it. */
  List<String> listWarnings() {
    List<Long> walEpochs =
        context.getFleet().getWals().stream()
            .filter(wal -> !wal.isWritable() && hasSealedTails(wal))
            .map(Wal::walEpoch)
            .toList();
    long nowMs = context.getTimeMs();
    progressTimeMsByWalEpoch.keySet().retainAll(walEpochs);
    walEpochs.forEach(walEpoch -> progressTimeMsByWalEpoch.putIfAbsent(walEpoch, nowMs));
    List<Long> overdueWalEpochs =
        progressTimeMsByWalEpoch.entrySet().stream()
            .filter(entry -> nowMs - entry.getValue() >= PROGRESS_TIMEOUT_MS)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    return overdueWalEpochs.isEmpty()
        ? List.of()
        : List.of(
            "WALs %s have uploaded none of their remaining records for %d s. Check the object store and their volumes: consumers stop at the records of an unreadable volume."
                .formatted(overdueWalEpochs, PROGRESS_TIMEOUT_MS / 1000));
  }

  private boolean hasSealedTails(Wal wal) {
    return context.getPartitions().getTailIds(wal.walEpoch()).size() > context.getOwnedCount(wal);
  }
}
