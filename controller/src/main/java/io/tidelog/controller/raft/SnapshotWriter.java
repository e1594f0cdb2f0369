package io.tidelog.controller.raft;

import io.tidelog.metadata.state.SnapshotImage;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Encodes one snapshot into a temporary file on a thread of its own, so that entries are applied
 * meanwhile. Confined to the thread that creates it.
 */
final class SnapshotWriter {
  private static final String TEMPORARY_FILE_NAME = "snapshot.tmp";
  private static final int BUFFER_SIZE_BYTES = 256 << 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final Path temporaryFile;
  private final FutureTask<MD5Hash> checksum;
  private final Thread thread;

  /** Starts to write. No other writer may use {@code dataDirectory}. */
  SnapshotWriter(Path dataDirectory, SnapshotImage image) {
    temporaryFile = dataDirectory.resolve(TEMPORARY_FILE_NAME);
    checksum = new FutureTask<>(() -> writeFile(image));
    thread = Thread.ofPlatform().name("controller-snapshot").daemon().start(checksum);
  }

  /** Deletes what a crash has left. */
  static void deleteTemporaryFile(Path dataDirectory) throws IOException {
    Files.deleteIfExists(dataDirectory.resolve(TEMPORARY_FILE_NAME));
  }

  /** Waits while {@code mayWait}, and returns whether the write has succeeded or failed. */
  boolean awaitEnd(BooleanSupplier mayWait) throws InterruptedIOException {
    try {
      while (thread.isAlive() && mayWait.getAsBoolean()) {
        thread.join(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while a snapshot was being written");
    }
    return !thread.isAlive();
  }

  /**
   * Waits for the write, and durably names the snapshot {@code file}, after the file with its
   * checksum.
   */
  MD5Hash publishFile(File file) throws IOException {
    try {
      var _ = awaitEnd(() -> true);
      if (checksum.state() == FutureTask.State.FAILED) {
        throw new IOException("Cannot write " + temporaryFile, checksum.exceptionNow());
      }
      MD5FileUtil.saveMD5File(file, checksum.resultNow());
      Files.move(temporaryFile, file.toPath(), StandardCopyOption.ATOMIC_MOVE);
      StorageSync.syncTree(file.getParentFile().toPath());
      return checksum.resultNow();
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Returns once the thread has ended and the temporary file is deleted. */
  void cancelWrite() throws IOException {
    thread.interrupt();
    var _ = awaitEnd(() -> true);
    Files.deleteIfExists(temporaryFile);
  }

  private MD5Hash writeFile(SnapshotImage image) throws IOException {
    MessageDigest digest = MD5FileUtil.newMD5();
    try (FileChannel channel =
        FileChannel.open(
            temporaryFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      var output =
          new BufferedOutputStream(
              new DigestOutputStream(Channels.newOutputStream(channel), digest), BUFFER_SIZE_BYTES);
      image.writeSnapshot(output);
      output.flush();
      channel.force(true);
    } catch (IOException e) {
      // A full disk must not stay full until the next entry is applied.
      Files.deleteIfExists(temporaryFile);
      throw e;
    }
    return MD5Hash.newInstance(digest.digest());
  }
}
