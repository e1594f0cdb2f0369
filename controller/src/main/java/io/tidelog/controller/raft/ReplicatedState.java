package io.tidelog.controller.raft;

import io.tidelog.controller.mirror.MirrorStatus;
import io.tidelog.metadata.state.SnapshotImage;
import java.io.IOException;

/** The state that the Raft log builds. Called on Ratis's threads, one call at a time. */
public interface ReplicatedState {
  void addCommittedEntry(long term, long index, byte[] entry);

  /** Returns the state after the last added entry. */
  SnapshotImage captureSnapshot();

  /** Replaces the state. */
  void loadSnapshot(byte[] snapshot) throws IOException;

  /** Thread-safe, and does not block. */
  MirrorStatus getMirrorStatus();

  /** Returns the cluster id of the state, or empty. Thread-safe, and does not block. */
  String getClusterId();
}
