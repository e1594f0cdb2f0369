package io.tidelog.volumeservice;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.tidelog.common.codec.FormatVersion;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.files.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/// The file that holds a [VolumeState], big-endian:
///
///     offset  size  field
///          0     4  formatVersion
///          4     4  checksum       CRC32C of the rest
///          8        the encoded state
final class VolumeStateFile {

  private static final int HEADER_SIZE_BYTES = 8;
  private static final RecordCodec<VolumeState> CODEC = RecordCodec.of(VolumeState.class);

  private VolumeStateFile() {}

  /** Replaces {@code file} atomically and durably. */
  static void writeState(Path file, VolumeState state) throws IOException {
    byte[] body = CODEC.encodeValue(state);
    ByteBuffer content =
        ByteBuffer.allocate(HEADER_SIZE_BYTES + body.length)
            .putInt(FormatVersion.CURRENT)
            .putInt(computeChecksum(body))
            .put(body)
            .flip();
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileChannel channel = FileChannel.open(temporaryFile, CREATE, TRUNCATE_EXISTING, WRITE)) {
      while (content.hasRemaining()) {
        channel.write(content);
      }
      channel.force(true);
    } catch (IOException e) {
      Files.deleteIfExists(temporaryFile);
      throw e;
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    Directories.syncDirectory(requireNonNull(file.getParent()));
  }

  /** Returns null if the file is truncated or has a wrong checksum. */
  static @Nullable VolumeState readState(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    if (content.length <= HEADER_SIZE_BYTES) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(content);
    int formatVersion = header.getInt();
    byte[] body = Arrays.copyOfRange(content, HEADER_SIZE_BYTES, content.length);
    if (header.getInt() != computeChecksum(body)) {
      return null;
    }
    if (!FormatVersion.isReadable(formatVersion)) {
      throw new IOException(
          file + " is not a volume state with formatVersion=" + FormatVersion.CURRENT);
    }
    return CODEC.decodeValue(body);
  }

  private static int computeChecksum(byte[] body) {
    var checksum = new CRC32C();
    checksum.update(body);
    return (int) checksum.getValue();
  }
}
