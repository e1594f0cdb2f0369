package io.tidelog.controller.backup;

import io.tidelog.metadata.state.SnapshotImage;

/** The state that a {@link BackupWriter} stores. Called on the state's scheduler. */
public interface BackupSource {
  /** Returns the index of the last entry that has taken effect. */
  long getAppliedIndex();

  SnapshotImage captureBackup();

  /** Returns whether the deletion of a volume waits for a backup. */
  boolean isBackupRequired();

  void onBackupStored(long index);
}
