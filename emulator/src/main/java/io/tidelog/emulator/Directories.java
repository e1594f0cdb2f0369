package io.tidelog.emulator;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Operations on the data directory of a service. */
public final class Directories {
  private Directories() {}

  /** Makes an existing directory durable, and locks it until the returned channel is closed. */
  public static FileChannel lockDirectory(Path directory) throws IOException {
    syncDirectory(directory);
    syncDirectory(requireNonNull(directory.toAbsolutePath().getParent()));
    FileChannel lockFile =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("Another process uses the directory");
    }
    return lockFile;
  }

  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
