package io.tidelog.controller.mirror;

import io.tidelog.common.codec.Version1Migration;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.metadata.state.SnapshotImage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One controller's replicated state, in which no committed entry takes effect before it is on the
 * mirror: a set of volumes from which {@link MirrorRestore} rebuilds the state after the loss of
 * all controller disks. journal/decisions/controller-mirror.md explains the rules. Confined to the
 * scheduler.
 */
public final class MirroredLog implements AutoCloseable {
  /** Also the interval between a leader's heartbeats. */
  static final long CHECK_INTERVAL_MS = 250;

  private final MirrorContext context;
  private final TaskScope scope;
  private final MirroredState state = new MirroredState(this::onEntryApplied);
  private final CurrentSet volumeSet;
  private @Nullable MirrorLeader leader;
  private volatile MirrorStatus status = MirrorStatus.UNKNOWN;

  public MirroredLog(MirrorContext context) {
    this.context = context;
    scope = new TaskScope(context.scheduler());
    volumeSet = new CurrentSet(context, scope, state);
  }

  /** Starts to attach the current set, send heartbeats and publish the status. */
  public void startMonitoring() {
    scope.scheduleTick(
        CHECK_INTERVAL_MS,
        () -> {
          if (leader != null) {
            leader.checkVolumes();
            if (leader.needsNewGeneration()) {
              leader = leader.replaceMirror();
            } else if (leader.canResumeFormerSet()) {
              leader = leader.resumeFormerSet();
            }
          }
          publishStatus();
          startMonitoring();
        });
  }

  /** Returns the state after the entries that have taken effect. */
  public ClusterState getClusterState() {
    return state.getClusterState();
  }

  /** Returns the volumes of the current set, or none before the first generation. */
  public List<String> getVolumeIds() {
    return state.getGeneration() == null
        ? List.of()
        : state.getAppliedCursor().volumeSet().volumeIds();
  }

  /** Thread-safe. */
  public MirrorStatus getStatus() {
    return status;
  }

  /** Adds the next entry that Raft has committed. */
  public void addCommittedEntry(long term, long index, byte[] data) {
    LogEntry entry = LogEntry.decodeEntry(Version1Migration.upgradeLogEntry(data, term));
    if (entry.leaderTerm() == term) {
      Optional<MirrorFrame> frame = state.addEntry(index, entry, data);
      if (leader != null) {
        frame.ifPresent(leader::onFrameCommitted);
      }
    }
  }

  public SnapshotImage captureSnapshot() {
    return state.captureSnapshot();
  }

  public void loadSnapshot(byte[] snapshot) throws IOException {
    endTerm();
    state.loadSnapshot(snapshot);
  }

  /** Starts a term as the leader. Every entry of the earlier terms must have been added. */
  public void startTerm(long leaderTerm, ConsensusLog consensus, MirrorLeader.Listener listener) {
    endTerm();
    leader = new MirrorLeader(context, state, volumeSet, consensus, leaderTerm, listener);
    leader.startTerm();
    publishStatus();
  }

  public void endTerm() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  /** If a missing volume stops this leader, declares its log complete and starts a new mirror. */
  public void replaceMissingMirror() {
    if (leader != null && leader.getStatus().volumeMissing()) {
      leader = leader.replaceMirror();
      publishStatus();
    }
  }

  /** If this leader's directory may be a copy, declares that the original never starts again. */
  public void acceptAddresses() {
    if (leader != null && leader.getStatus().addressesUnconfirmed()) {
      leader.acceptAddresses();
    }
  }

  @Override
  public void close() {
    endTerm();
    scope.close();
    volumeSet.close();
  }

  private void publishStatus() {
    status =
        leader != null
            ? leader.getStatus()
            : MirrorStatus.createForFollower(volumeSet.isReachable());
  }

  private void onEntryApplied(MirroredState.AppliedEntry applied) {
    if (leader != null) {
      leader.onEntryApplied(applied);
    }
  }
}
