package io.tidelog.controller.mirror;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.metadata.state.SnapshotImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies each command completely or not at all. After an exception it rebuilds the state from its
 * last snapshot and the commands since, and refuses the command. Every controller does the same, so
 * a command that meets a defect neither leaves a partial change nor stops the quorum.
 */
final class CommandApplier {
  /** The transition function, which is {@link ClusterState#applyCommand} outside tests. */
  interface Transition {
    CommandResult applyCommand(ClusterState state, long version, Command command);
  }

  private record AppliedCommand(long version, Command command) {}

  private static final Logger LOG = LoggerFactory.getLogger(CommandApplier.class);

  /** Bounds the encoded size of {@code commandsSinceSnapshot}. */
  private static final long MAX_RETAINED_BYTES = 16 << 20;

  private final ClusterState state = new ClusterState();
  private final Transition transition;
  private final List<AppliedCommand> commandsSinceSnapshot = new ArrayList<>();
  private SnapshotImage snapshot = state.captureSnapshot();
  private long retainedBytes;
  private long rollbackCount;

  CommandApplier(Transition transition) {
    this.transition = transition;
  }

  ClusterState getState() {
    return state;
  }

  /** Each rollback invalidates the views that the state has returned. */
  long getRollbackCount() {
    return rollbackCount;
  }

  void createCluster(UUID clusterId, int featureLevel) {
    state.assignClusterId(clusterId);
    state.assignFeatureLevel(featureLevel);
    takeSnapshot();
  }

  void addEntries(Map<String, byte[]> entries) {
    state.addEntries(entries);
    takeSnapshot();
  }

  CommandResult applyCommand(long version, Command command, int sizeBytes) {
    if (retainedBytes > MAX_RETAINED_BYTES) {
      takeSnapshot();
    }
    try {
      CommandResult result = transition.applyCommand(state, version, command);
      commandsSinceSnapshot.add(new AppliedCommand(version, command));
      retainedBytes += sizeBytes;
      return result;
    } catch (RuntimeException e) {
      String message =
          "The %s of version=%d failed and was rolled back: %s"
              .formatted(command.getClass().getSimpleName(), version, e);
      LOG.error("{}", message, e);
      rollBackState();
      return new CommandResult(
          CommandResult.Status.INVALID, message, state.getVersion(), 0, List.of());
    }
  }

  @CanIgnoreReturnValue
  SnapshotImage takeSnapshot() {
    snapshot = state.captureSnapshot();
    commandsSinceSnapshot.clear();
    retainedBytes = 0;
    return snapshot;
  }

  void loadSnapshot(InputStream input) throws IOException {
    state.loadSnapshot(input);
    takeSnapshot();
  }

  /** Keeps only what is in objects. See {@link ClusterState#loadBackup}. */
  void abandonWals() {
    try {
      state.loadBackup(new ByteArrayInputStream(state.encodeSnapshot()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    takeSnapshot();
  }

  private void rollBackState() {
    rollbackCount++;
    try {
      state.loadSnapshot(new ByteArrayInputStream(snapshot.encodeSnapshot()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    commandsSinceSnapshot.forEach(
        applied -> transition.applyCommand(state, applied.version(), applied.command()));
  }
}
