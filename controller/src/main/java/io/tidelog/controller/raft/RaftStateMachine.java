package io.tidelog.controller.raft;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries to a {@link ReplicatedState} and keeps its snapshot files. Ratis's
 * updater thread applies entries and loads snapshots; other threads read the volatile fields.
 */
final class RaftStateMachine extends BaseStateMachine {
  private record PendingSnapshot(TermIndex lastEntry, SnapshotWriter writer) {}

  private final ReplicatedState state;
  private final Path dataDirectory;
  private final StorageSync storageSync;
  private final ClusterIdFile clusterIdFile;
  private final Runnable onTermApplied;
  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
  private volatile LifeCycle.State lifeCycleState = LifeCycle.State.NEW;
  private volatile @Nullable Throwable logFailure;

  private volatile @Nullable RaftLog raftLog;

  /** The snapshot that is being written. Confined to the updater thread until that has ended. */
  private volatile @Nullable PendingSnapshot pendingSnapshot;

  /** {@code onTermApplied} runs once the first entry of a term has been applied. */
  RaftStateMachine(
      ReplicatedState state,
      Path dataDirectory,
      StorageSync storageSync,
      ClusterIdFile clusterIdFile,
      Runnable onTermApplied) {
    this.clusterIdFile = clusterIdFile;
    this.state = state;
    this.dataDirectory = dataDirectory;
    this.storageSync = storageSync;
    this.onTermApplied = onTermApplied;
  }

  /** Until this call, applying entries waits for snapshots. */
  void setLog(RaftLog log) {
    raftLog = log;
  }

  /** Returns the error after which Ratis writes no more entries, such as a full disk. */
  @Nullable Throwable getLogFailure() {
    return logFailure;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    snapshots.init(storage);
    SnapshotWriter.deleteTemporaryFile(dataDirectory);
    StorageSync.syncTree(dataDirectory);
    reinitialize();
  }

  /** Runs before Ratis publishes a received snapshot and purges the log. */
  @Override
  public void pause() {
    try {
      StorageSync.syncTree(dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lifeCycleState = LifeCycle.State.PAUSED;
  }

  @Override
  public void reinitialize() throws IOException {
    cancelSnapshot();
    lifeCycleState = LifeCycle.State.RUNNING;
    SingleFileSnapshotInfo snapshot = snapshots.loadLatestSnapshot();
    if (snapshot == null) {
      verifyNoSnapshotFile();
      return;
    }
    Path file = snapshot.getFile().getPath();
    if (!MD5FileUtil.computeMd5ForFile(file.toFile()).equals(snapshot.getFile().getFileDigest())) {
      throw new IOException("The snapshot " + file + " does not match its checksum");
    }
    state.loadSnapshot(Files.readAllBytes(file));
    clusterIdFile.storeClusterId(state.getClusterId());
    setLastAppliedTermIndex(snapshot.getTermIndex());
  }

  /** Ratis reports that there is no snapshot if it cannot parse one of the checksum files. */
  private void verifyNoSnapshotFile() throws IOException {
    Path directory = snapshots.getSnapshotFile(0, 0).getParentFile().toPath();
    try (Stream<Path> files = Files.list(directory)) {
      if (files
          .map(file -> file.getFileName().toString())
          .anyMatch(SimpleStateMachineStorage.SNAPSHOT_REGEX.asMatchPredicate())) {
        throw new IOException("A snapshot's checksum file in " + directory + " is unreadable");
      }
    }
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    if (transaction.getClientRequest() != null) {
      syncLeaderLog(entry.getTerm());
    }
    state.addCommittedEntry(
        entry.getTerm(),
        entry.getIndex(),
        entry.getStateMachineLogEntry().getLogData().toByteArray());
    clusterIdFile.storeClusterId(state.getClusterId());
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** The leader's own copy counts toward the commit, so its segment must have a durable name. */
  private void syncLeaderLog(long term) {
    try {
      storageSync.syncLogDirectory(term, term);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Ratis applies no entry during this call, so it returns without a snapshot as soon as one is
   * committed. Ratis then repeats the call after each batch of entries.
   */
  @Override
  public long takeSnapshot() throws IOException {
    PendingSnapshot pending = pendingSnapshot;
    if (pending == null) {
      pending =
          new PendingSnapshot(
              getLastAppliedTermIndex(),
              new SnapshotWriter(dataDirectory, state.captureSnapshot()));
      pendingSnapshot = pending;
    }
    long appliedIndex = getLastAppliedTermIndex().getIndex();
    RaftLog log = raftLog;
    if (!pending
        .writer()
        .awaitEnd(() -> log == null || log.getLastCommittedIndex() <= appliedIndex)) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    pendingSnapshot = null;
    TermIndex last = pending.lastEntry();
    File file = snapshots.getSnapshotFile(last.getTerm(), last.getIndex());
    MD5Hash checksum = pending.writer().publishFile(file);
    snapshots.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file.toPath(), checksum), last));
    return last.getIndex();
  }

  @Override
  public void close() throws IOException {
    cancelSnapshot();
  }

  private void cancelSnapshot() throws IOException {
    PendingSnapshot pending = pendingSnapshot;
    pendingSnapshot = null;
    if (pending != null) {
      pending.writer().cancelWrite();
    }
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    super.notifyTermIndexUpdated(term, index);
    onTermApplied.run();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    logFailure = cause;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return lifeCycleState;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }
}
