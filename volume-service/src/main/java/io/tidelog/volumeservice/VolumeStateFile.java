package io.tidelog.volumeservice;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.tidelog.common.codec.FormatVersion;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.files.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The file that holds a [VolumeState], big-endian:
///
///     offset  size  field
///          0     4  formatVersion
///          4     4  checksum       CRC32C of the rest
///          8        the encoded state
final class VolumeStateFile {
  private static final Logger LOG = LoggerFactory.getLogger(VolumeStateFile.class);
  private static final int HEADER_SIZE_BYTES = 8;
  private static final RecordCodec<VolumeState> CODEC = RecordCodec.of(VolumeState.class);

  private VolumeStateFile() {}

  /** Returns the file whose blocks receive the next state of {@code file}. It is never read. */
  static Path getSpareFile(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  /** Allocates the spare file of {@code file}, unless it exists. */
  static void createSpareFile(Path file) throws IOException {
    if (Files.notExists(getSpareFile(file))) {
      Files.write(getSpareFile(file), new byte[HEADER_SIZE_BYTES]);
    }
  }

  /**
   * Replaces {@code file} atomically and durably. The replaced file becomes the spare file, so an
   * update neither frees nor allocates a block, and succeeds while another program fills the disk.
   */
  static void writeState(Path file, VolumeState state) throws IOException {
    byte[] body = CODEC.encodeValue(state);
    ByteBuffer content =
        ByteBuffer.allocate(HEADER_SIZE_BYTES + body.length)
            .putInt(FormatVersion.CURRENT)
            .putInt(computeChecksum(body))
            .put(body)
            .flip();
    Path spareFile = getSpareFile(file);
    try (FileChannel channel = FileChannel.open(spareFile, CREATE, WRITE)) {
      while (content.hasRemaining()) {
        channel.write(content);
      }
      channel.truncate(content.limit()).force(true);
    } catch (IOException e) {
      Files.deleteIfExists(spareFile);
      throw e;
    }
    Path replacedFile = file.resolveSibling(file.getFileName() + ".old");
    boolean replaces = Files.exists(file);
    if (replaces) {
      Files.deleteIfExists(replacedFile);
      Files.createLink(replacedFile, file);
    }
    Files.move(spareFile, file, StandardCopyOption.ATOMIC_MOVE);
    // Until this returns, a power loss can give the replaced file its name back.
    Directories.syncDirectory(requireNonNull(file.getParent()));
    if (replaces) {
      Files.move(replacedFile, spareFile, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /**
   * Returns null if the file is truncated, has a wrong checksum or has an unreadable sector. Throws
   * if it cannot be opened, since a wrong owner or a lack of descriptors is no damage.
   */
  static @Nullable VolumeState readState(Path file) throws IOException {
    byte[] content;
    try (InputStream input = Files.newInputStream(file)) {
      try {
        content = input.readAllBytes();
      } catch (IOException e) {
        LOG.error("Cannot read {}: {}", file, e.toString());
        return null;
      }
    }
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
