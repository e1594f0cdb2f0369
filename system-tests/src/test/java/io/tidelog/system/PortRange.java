package io.tidelog.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;

/**
 * Ports that no other test on this machine uses until the range is closed. They suffice for 25
 * brokers.
 */
public final class PortRange implements AutoCloseable {
  private static final int PORT_COUNT = 200;
  private static final int FIRST_PORT = 21_000;

  /** Linux assigns the ports from here on to outgoing connections. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  /** Never closed: closing any channel of a file releases all of the process's locks on it. */
  private static final FileChannel LOCK_FILE = openLockFile();

  private final FileLock lock;

  private PortRange(FileLock lock) {
    this.lock = lock;
  }

  public static PortRange acquireRange() {
    for (int basePort = FIRST_PORT;
        basePort + PORT_COUNT <= FIRST_EPHEMERAL_PORT;
        basePort += PORT_COUNT) {
      try {
        FileLock lock = LOCK_FILE.tryLock(basePort, PORT_COUNT, false);
        if (lock != null) {
          if (IntStream.range(basePort, basePort + PORT_COUNT).allMatch(PortRange::isFree)) {
            return new PortRange(lock);
          }
          lock.release();
        }
      } catch (OverlappingFileLockException e) {
        // This process holds the range.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new IllegalStateException(
        "No range of " + PORT_COUNT + " ports from " + FIRST_PORT + " is free");
  }

  public int getBasePort() {
    return (int) lock.position();
  }

  @Override
  public void close() {
    try {
      lock.release();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static FileChannel openLockFile() {
    try {
      return FileChannel.open(
          Path.of(
              System.getProperty("java.io.tmpdir"),
              "tidelog-test-ports-" + System.getProperty("user.name") + ".lock"),
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
