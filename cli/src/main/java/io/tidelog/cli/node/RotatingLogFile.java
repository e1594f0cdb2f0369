package io.tidelog.cli.node;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.common.settings.ConfigurationException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Executor;

/**
 * Appends to a file, and rotates it in the background. It copies and truncates the file instead of
 * renaming it, because the JVM's own output and child processes may append to it too. Thread-safe.
 */
final class RotatingLogFile extends OutputStream {
  static final int PREVIOUS_FILE_COUNT = 4;

  private final Path path;
  private final long maxSizeBytes;
  private final Executor executor;

  /** Unlike a channel, it stays open when a thread that logs is interrupted. */
  private final FileOutputStream output;

  @GuardedBy("this")
  private long sizeBytes;

  @GuardedBy("this")
  private boolean rotating;

  RotatingLogFile(Path path, long maxSizeBytes, Executor executor) throws IOException {
    this.path = path;
    this.maxSizeBytes = maxSizeBytes;
    this.executor = executor;
    output = new FileOutputStream(path.toFile(), /* append= */ true);
    sizeBytes = Files.size(path);
  }

  /** Throws ConfigurationException if {@code path} cannot be written. */
  static RotatingLogFile openFile(Path path, long maxSizeBytes) {
    try {
      return new RotatingLogFile(
          path,
          maxSizeBytes,
          task -> Thread.ofPlatform().name("log-rotation").daemon().start(task));
    } catch (IOException e) {
      throw new ConfigurationException("Cannot append to log.file: " + e.getMessage());
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    output.write(bytes, offset, length);
    sizeBytes += length;
    if (sizeBytes >= maxSizeBytes && !rotating) {
      rotating = true;
      executor.execute(this::rotateFile);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private void rotateFile() {
    try {
      for (int number = PREVIOUS_FILE_COUNT - 1; number > 0; number--) {
        if (Files.exists(getPreviousFile(number))) {
          Files.move(
              getPreviousFile(number),
              getPreviousFile(number + 1),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
      try (InputStream source = Files.newInputStream(path);
          OutputStream target = Files.newOutputStream(getPreviousFile(1))) {
        source.transferTo(target);
        // Writers wait only for the copy of the lines that they have added meanwhile.
        synchronized (this) {
          source.transferTo(target);
          output.getChannel().truncate(0);
        }
      }
    } catch (IOException e) {
      System.err.println("Cannot rotate log.file=" + path + ": " + e);
    } finally {
      synchronized (this) {
        sizeBytes = 0;
        rotating = false;
      }
    }
  }

  private Path getPreviousFile(int number) {
    return path.resolveSibling(path.getFileName() + "." + number);
  }
}
