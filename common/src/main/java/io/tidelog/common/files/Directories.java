package io.tidelog.common.files;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Operations on the data directory of a service. */
public final class Directories {
  private Directories() {}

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

  /** Creates {@code directory} unless it exists, makes its name durable and returns it. */
  public static Path createDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    syncDirectory(requireNonNull(directory.toAbsolutePath().getParent()));
    return directory;
  }
}
