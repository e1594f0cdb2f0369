package io.tidelog.controller.mirror;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.CredentialCipher;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Stored;
import io.tidelog.common.codec.Version1Migration;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.metadata.state.SnapshotImage;
import java.io.ByteArrayInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state that the Raft log builds: the cluster's state, the mirror's, and the committed entries
 * that are not known to be in the mirror. Those take effect once the leader has confirmed them, or
 * once a later entry reports that. Deterministic, without I/O, and not thread-safe.
 *
 * <p>A snapshot is {@code SNAPSHOT_MAGIC}, a length-prefixed {@link SnapshotHeader} and the
 * cluster's snapshot. The cluster's snapshot alone is a state that has no generation yet.
 */
final class MirroredState {
  /**
   * The period from a first start or a restore to the next restore.
   *
   * @param id random, so that the winner of the conditional put recognizes its object
   * @param startIndex the Raft index of the generation's first snapshot
   */
  record Generation(long number, long id, long startIndex) {}

  /** An entry that has taken effect. {@code result} is null unless it has a command. */
  record AppliedEntry(LogEntry entry, @Nullable CommandResult result) {}

  record StoredEntry(long index, byte[] data) {}

  @Stored("controller-mirror-snapshot")
  record SnapshotHeader(
      long appliedIndex,
      @Nullable Generation generation,
      @Nullable MirrorCursor cursor,
      long setStartIndex,
      List<String> retiredVolumeIds,
      List<StoredEntry> unconfirmedEntries,
      LogEntry.@Nullable RecordAddresses addresses,
      CredentialCipher.@Nullable Ciphertext credentials) {}

  /** The entries that a backup has only in encrypted form. */
  @Stored("controller-backup-credentials")
  record Credentials(Map<String, byte[]> entries) {}

  private record UnconfirmedEntry(LogEntry entry, MirrorFrame frame) {
    MirrorCursor getNextCursor() {
      return entry.action() instanceof LogEntry.SwitchMirror(VolumeSet volumeSet)
          ? volumeSet.getStartCursor()
          : frame.getEnd();
    }
  }

  /** Applying any entry takes about as long as applying this many bytes of a large one. */
  private static final int MIN_ENTRY_COST_BYTES = 500;

  private static final int SNAPSHOT_MAGIC = 0x544c4353;
  private static final RecordCodec<SnapshotHeader> HEADER_CODEC =
      RecordCodec.of(SnapshotHeader.class);

  private static final RecordCodec<Credentials> CREDENTIALS_CODEC =
      RecordCodec.of(Credentials.class);

  private final CommandApplier applier = new CommandApplier(ClusterState::applyCommand);
  private final Consumer<AppliedEntry> onEntryApplied;
  private final ArrayDeque<UnconfirmedEntry> unconfirmedEntries = new ArrayDeque<>();
  private final List<String> retiredVolumeIds = new ArrayList<>();
  private long appliedIndex;
  private @Nullable Generation generation;

  /** The position after the last applied frame. Null while {@code generation} is. */
  private @Nullable MirrorCursor cursor;

  private long setStartIndex;
  private LogEntry.@Nullable RecordAddresses addresses;

  /** Not null between the loading of a backup and {@link #decryptCredentials}. */
  private CredentialCipher.@Nullable Ciphertext encryptedCredentials;

  MirroredState(Consumer<AppliedEntry> onEntryApplied) {
    this.onEntryApplied = onEntryApplied;
  }

  static MirroredState decodeSnapshot(byte[] snapshot) {
    var state = new MirroredState(_ -> {});
    try {
      state.loadSnapshot(snapshot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return state;
  }

  ClusterState getClusterState() {
    return applier.getState();
  }

  String getClusterId() {
    return getClusterState().getFleet().getClusterId();
  }

  long getRollbackCount() {
    return applier.getRollbackCount();
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  long getCommittedIndex() {
    return unconfirmedEntries.isEmpty()
        ? appliedIndex
        : unconfirmedEntries.getLast().frame().index();
  }

  @Nullable Generation getGeneration() {
    return generation;
  }

  long getNextGenerationNumber() {
    return generation == null ? 0 : generation.number() + 1;
  }

  /** Returns the position after the last applied frame. Requires a generation. */
  MirrorCursor getAppliedCursor() {
    return requireNonNull(cursor);
  }

  /** Returns the position after the last committed frame. Requires a generation. */
  MirrorCursor getCommittedCursor() {
    return unconfirmedEntries.isEmpty()
        ? getAppliedCursor()
        : unconfirmedEntries.getLast().getNextCursor();
  }

  /** Returns the index of the entry that named the current set. */
  long getSetStartIndex() {
    return setStartIndex;
  }

  /** Returns the volumes of earlier sets that may still exist. */
  List<String> getRetiredVolumeIds() {
    return List.copyOf(retiredVolumeIds);
  }

  /** Returns the addresses that a leader of this generation has recorded, if any. */
  List<String> getControllerAddresses() {
    LogEntry.RecordAddresses last = addresses;
    // After a restart, the log's last entries are unconfirmed although they have taken effect.
    for (UnconfirmedEntry unconfirmed : unconfirmedEntries) {
      if (unconfirmed.entry().action() instanceof LogEntry.RecordAddresses recorded) {
        last = recorded;
      }
    }
    return last == null ? List.of() : last.addresses();
  }

  boolean hasUnconfirmedEntries() {
    return !unconfirmedEntries.isEmpty();
  }

  /** Returns the unconfirmed frames that belong on the current set. */
  List<MirrorFrame> getUnconfirmedFrames() {
    return unconfirmedEntries.stream()
        .map(UnconfirmedEntry::frame)
        .takeWhile(this::isOnCurrentSet)
        .toList();
  }

  /** Returns false if an earlier release has filled the current set up to its last blocks. */
  boolean hasSpaceForClaims() {
    List<MirrorFrame> frames = getUnconfirmedFrames();
    MirrorCursor end = frames.isEmpty() ? getAppliedCursor() : frames.getLast().getEnd();
    return end.position() <= end.volumeSet().getFrameLimit();
  }

  /** Adds the next committed entry, and returns its frame if that belongs on the current set. */
  @CanIgnoreReturnValue
  Optional<MirrorFrame> addEntry(long index, LogEntry entry, byte[] data) {
    ActiveFeatureLevel.requireSupported(entry.getRequiredLevel());
    if (generation == null || entry.action() instanceof LogEntry.StartGeneration) {
      confirmEntries(index);
      applyEntry(index, entry, data.length);
      return Optional.empty();
    }
    confirmEntries(entry.confirmedIndex());
    var frame = MirrorFrame.of(getCommittedCursor(), index, data);
    unconfirmedEntries.add(new UnconfirmedEntry(entry, frame));
    return Optional.of(frame).filter(this::isOnCurrentSet);
  }

  /**
   * Returns {@code confirmedIndex}, or a lower index if the entries up to it exceed {@code
   * maxBytes}. That includes at least one entry.
   */
  long limitConfirmedIndex(long confirmedIndex, int maxBytes) {
    long sizeBytes = 0;
    for (UnconfirmedEntry unconfirmed : unconfirmedEntries) {
      sizeBytes += unconfirmed.frame().entry().length + MIN_ENTRY_COST_BYTES;
      if (unconfirmed.frame().index() >= confirmedIndex) {
        break;
      }
      if (sizeBytes >= maxBytes) {
        return unconfirmed.frame().index();
      }
    }
    return confirmedIndex;
  }

  /** Applies the entries up to {@code confirmedIndex}, which the mirror must have. */
  void confirmEntries(long confirmedIndex) {
    while (!unconfirmedEntries.isEmpty()
        && unconfirmedEntries.getFirst().frame().index() <= confirmedIndex) {
      UnconfirmedEntry next = unconfirmedEntries.removeFirst();
      cursor = next.frame().getEnd();
      applyEntry(next.frame().index(), next.entry(), next.frame().entry().length);
    }
  }

  /** Discards every WAL, for a restore from a mirror that may be incomplete. */
  void abandonWals() {
    applier.abandonWals();
    appliedIndex = Math.max(appliedIndex, getClusterState().getVersion());
  }

  /** Returns the snapshot for Raft, which includes the unconfirmed entries. */
  SnapshotImage captureSnapshot() {
    return prependHeader(
        unconfirmedEntries.stream()
            .map(entry -> new StoredEntry(entry.frame().index(), entry.frame().entry()))
            .toList(),
        null,
        applier.takeSnapshot());
  }

  /** Returns the snapshot for the bucket, which has only what has taken effect. */
  SnapshotImage captureBackup(CredentialCipher cipher) {
    ClusterState cluster = getClusterState();
    Map<String, byte[]> credentials = cluster.getCredentialEntries();
    if (credentials.isEmpty()
        || !cipher.hasSecret()
        || cluster.getFeatureLevel() < FeatureLevel.PROTECTED_BACKUPS) {
      return prependHeader(List.of(), null, applier.takeSnapshot());
    }
    return prependHeader(
        List.of(),
        cipher.encryptBytes(CREDENTIALS_CODEC.encodeValue(new Credentials(credentials))),
        cluster.captureSnapshotWithoutCredentials());
  }

  /** Adds the credentials of the loaded backup, and returns false if the cipher lacks their key. */
  boolean decryptCredentials(CredentialCipher cipher) {
    if (encryptedCredentials == null) {
      return true;
    }
    Optional<byte[]> plaintext = cipher.decryptBytes(encryptedCredentials);
    encryptedCredentials = null;
    plaintext.ifPresent(
        bytes -> applier.addEntries(CREDENTIALS_CODEC.decodeValue(bytes).entries()));
    return plaintext.isPresent();
  }

  void loadSnapshot(byte[] storedSnapshot) throws IOException {
    byte[] snapshot = Version1Migration.upgradeControllerSnapshot(storedSnapshot, SNAPSHOT_MAGIC);
    var buffer = ByteBuffer.wrap(snapshot);
    byte[] headerBytes = new byte[buffer.position(Integer.BYTES).getInt()];
    buffer.get(headerBytes);
    SnapshotHeader header = HEADER_CODEC.decodeValue(headerBytes);
    applier.loadSnapshot(new ByteArrayInputStream(snapshot, buffer.position(), buffer.remaining()));
    appliedIndex = Math.max(header.appliedIndex(), getClusterState().getVersion());
    generation = header.generation();
    cursor = header.cursor();
    setStartIndex = header.setStartIndex();
    addresses = header.addresses();
    encryptedCredentials = header.credentials();
    retiredVolumeIds.clear();
    retiredVolumeIds.addAll(header.retiredVolumeIds());
    unconfirmedEntries.clear();
    for (StoredEntry stored : header.unconfirmedEntries()) {
      addEntry(stored.index(), LogEntry.decodeEntry(stored.data()), stored.data());
    }
  }

  private SnapshotImage prependHeader(
      List<StoredEntry> entries,
      CredentialCipher.@Nullable Ciphertext credentials,
      SnapshotImage clusterSnapshot) {
    byte[] header =
        HEADER_CODEC.encodeValue(
            new SnapshotHeader(
                appliedIndex,
                generation,
                cursor,
                setStartIndex,
                retiredVolumeIds,
                entries,
                addresses,
                credentials));
    return stream -> {
      var output = new DataOutputStream(stream);
      output.writeInt(SNAPSHOT_MAGIC);
      output.writeInt(header.length);
      output.write(header);
      clusterSnapshot.writeSnapshot(stream);
    };
  }

  private void applyEntry(long index, LogEntry entry, int sizeBytes) {
    appliedIndex = index;
    CommandResult result = null;
    switch (entry.action()) {
      case LogEntry.ApplyCommand(Command command) ->
          result = applier.applyCommand(index, command, sizeBytes);
      case LogEntry.ApplyDeflatedCommand deflated ->
          result = applier.applyCommand(index, deflated.inflateCommand(), deflated.sizeBytes());
      case LogEntry.ActivateFeatureLevel(_, Command command) ->
          result = applier.applyCommand(index, command, sizeBytes);
      case LogEntry.AssignClusterId(UUID clusterId) ->
          applier.createCluster(clusterId, FeatureLevel.INITIAL);
      case LogEntry.CreateCluster(UUID clusterId, int featureLevel) ->
          applier.createCluster(clusterId, featureLevel);
      case LogEntry.StartGeneration(long number, VolumeSet volumeSet) -> {
        generation = new Generation(number, entry.proposalId(), index);
        addresses = null;
        replaceSet(volumeSet);
      }
      case LogEntry.SwitchMirror(VolumeSet volumeSet) -> replaceSet(volumeSet);
      case LogEntry.RemoveRetiredVolumes(List<String> volumeIds) ->
          retiredVolumeIds.removeAll(volumeIds);
      case LogEntry.RecordAddresses recorded -> addresses = recorded;
      case LogEntry.PublishConfirmedIndex() -> {}
    }
    onEntryApplied.accept(new AppliedEntry(entry, result));
  }

  private boolean isOnCurrentSet(MirrorFrame frame) {
    return frame.start().volumeSet().equals(getAppliedCursor().volumeSet());
  }

  private void replaceSet(VolumeSet volumeSet) {
    if (cursor != null) {
      retiredVolumeIds.addAll(cursor.volumeSet().volumeIds());
    }
    cursor = volumeSet.getStartCursor();
    setStartIndex = appliedIndex;
  }
}
