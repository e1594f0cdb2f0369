package io.tidelog.controller.mirror;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.FormatVersion;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Stored;
import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.TopicCommand;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The data of a Raft log entry: one byte with the format version, then this record.
 *
 * @param leaderTerm the proposer's term; the entry is skipped if Raft appends it in another term
 * @param proposalId random, so that no two proposals have the same bytes
 * @param confirmedIndex the index up to which the proposer knew that the mirror has the log
 */
@Stored("controller-log-entry")
record LogEntry(long leaderTerm, long proposalId, long confirmedIndex, Action action) {
  /** The effect of an entry. */
  sealed interface Action {}

  @Tag(1)
  record ApplyCommand(Command command) implements Action {}

  /** Written by the releases of feature level 0. */
  @Tag(2)
  record AssignClusterId(UUID clusterId) implements Action {}

  /** Starts a mirror on {@code set}. Every earlier entry takes effect without a confirmation. */
  @Tag(3)
  record StartGeneration(long number, VolumeSet volumeSet) implements Action {}

  /** Names the next set, and is the last frame of the current one. */
  @Tag(4)
  record SwitchMirror(VolumeSet volumeSet) implements Action {}

  /** Removes retired volumes that have been deleted. */
  @Tag(5)
  record RemoveRetiredVolumes(List<String> volumeIds) implements Action {}

  /** Changes no state, and only replicates the entry's {@code confirmedIndex}. */
  @Tag(6)
  record PublishConfirmedIndex() implements Action {}

  /**
   * Applies a command that activates {@code featureLevel}. A controller without that level stops at
   * this action, whereas it would roll back an {@link ApplyCommand} and continue.
   */
  @Tag(7)
  @Since(1)
  record ActivateFeatureLevel(int featureLevel, Command command) implements Action {}

  /** Sets the id and the feature level of a new cluster. */
  @Tag(8)
  @Since(1)
  record CreateCluster(UUID clusterId, int featureLevel) implements Action {}

  /** Stores controller.addresses of the leader. See {@link AddressCheck}. */
  @Tag(9)
  @Since(2)
  record RecordAddresses(List<String> addresses) implements Action {}

  /**
   * Applies a command that exceeds the size of an entry unless it is compressed.
   *
   * @param deflated the encoded command in the format of zlib
   * @param sizeBytes its size before the compression
   */
  @Tag(20)
  @Since(2)
  record ApplyDeflatedCommand(byte[] deflated, int sizeBytes) implements Action {
    static ApplyDeflatedCommand deflateCommand(Command command) {
      byte[] encoded = RecordCodec.of(Command.class).encodeValue(command);
      var output = new ByteArrayOutputStream();
      try (var deflater = new Deflater(Deflater.BEST_SPEED);
          var stream = new DeflaterOutputStream(output, deflater)) {
        stream.write(encoded);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return new ApplyDeflatedCommand(output.toByteArray(), encoded.length);
    }

    Command inflateCommand() {
      try (var stream = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
        return RecordCodec.of(Command.class).decodeValue(stream.readNBytes(sizeBytes));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static final RecordCodec<LogEntry> CODEC = RecordCodec.of(LogEntry.class);

  static Action createAction(Command command) {
    int level = getActivatedLevel(command);
    return level > FeatureLevel.INITIAL
        ? new ActivateFeatureLevel(level, command)
        : new ApplyCommand(command);
  }

  private static int getActivatedLevel(Command command) {
    if (AuditCommand.unwrapCommand(command) instanceof TopicCommand.UpdateEntries update) {
      byte[] value = update.updates().get(ActiveFeatureLevel.ENTRY_KEY);
      // A shorter value fails the command in every release.
      if (value != null && value.length >= Integer.BYTES) {
        return ActiveFeatureLevel.getLevel(update.updates());
      }
    }
    return FeatureLevel.INITIAL;
  }

  @Nullable Command findCommand() {
    return switch (action) {
      case ApplyCommand(Command command) -> AuditCommand.unwrapCommand(command);
      case ActivateFeatureLevel(_, Command command) -> AuditCommand.unwrapCommand(command);
      case ApplyDeflatedCommand deflated -> deflated.inflateCommand();
      default -> null;
    };
  }

  /** Returns the feature level that a controller must support to add this entry. */
  int getRequiredLevel() {
    return switch (action) {
      case ActivateFeatureLevel(int featureLevel, _) -> featureLevel;
      case CreateCluster(_, int featureLevel) -> featureLevel;
      default -> FeatureLevel.INITIAL;
    };
  }

  byte[] encodeEntry() {
    byte[] content = CODEC.encodeValue(this);
    return ByteBuffer.allocate(1 + content.length).put(FormatVersion.CURRENT).put(content).array();
  }

  static LogEntry decodeEntry(byte[] data) {
    checkState(
        data[0] == FormatVersion.CURRENT,
        "A log entry has formatVersion=%d, expected %d; upgrade this controller",
        data[0],
        FormatVersion.CURRENT);
    return CODEC.decodeValue(Arrays.copyOfRange(data, 1, data.length));
  }
}
