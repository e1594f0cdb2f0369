package io.tidelog.log;

import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.wal.WalStore;
import io.tidelog.wal.WalWriter;
import java.util.Set;
import java.util.TreeSet;

/**
 * Makes a writer and the controller agree on the dropped replicas of a WAL, so that the controller
 * replaces it. No confirmation waits for that. Confined to the log's thread.
 */
final class ReplicaDropReporter {
  private final LogContext context;
  private final long walEpoch;
  private final WalStore store;
  private boolean reporting;

  ReplicaDropReporter(LogContext context, long walEpoch, WalStore store) {
    this.context = context;
    this.walEpoch = walEpoch;
    this.store = store;
  }

  /** Call it after a drop, and periodically. */
  void reconcileDrops(WalWriter writer) {
    Wal wal = context.getView().wals().get(walEpoch);
    if (wal == null) {
      return;
    }
    store.updateWal(wal);
    writer.dropReplicas(wal.getDroppedVolumeIds());
    writer.dropReplicas(wal.getLostVolumeIds());
    Set<String> unreportedVolumeIds = new TreeSet<>(wal.getVolumeIds());
    unreportedVolumeIds.removeAll(writer.getWrittenVolumeIds());
    unreportedVolumeIds.removeAll(wal.getDroppedVolumeIds());
    if (!reporting && !unreportedVolumeIds.isEmpty()) {
      reporting = true;
      context.submitCommand(
          new BrokerCommand.DropWalReplicas(walEpoch, unreportedVolumeIds), _ -> reporting = false);
    }
  }
}
