package io.tidelog.controller.raft;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the fsync calls that Ratis omits: it syncs no directory, no received snapshot, and no entry
 * that an earlier process wrote. Thread-safe.
 */
final class StorageSync {
  /**
   * A change of {@code currentTerm} or {@code lastEntryTerm} may replace a file under the same
   * name.
   */
  private record DirectoryState(Set<Path> files, long currentTerm, long lastEntryTerm) {}

  private final Path logDirectory;

  @GuardedBy("this")
  private @Nullable DirectoryState syncedState;

  /** {@code logDirectory} has the log segments and the file with the term and the vote. */
  StorageSync(Path logDirectory) {
    this.logDirectory = logDirectory;
  }

  /** Syncs every file and directory under {@code root}, and its parent. */
  static void syncTree(Path root) throws IOException {
    syncDescendants(root);
    syncPath(requireNonNull(root.toAbsolutePath().getParent()));
  }

  void syncVote() throws IOException {
    syncPath(logDirectory);
  }

  /** Makes the names of the segments and the term durable. Syncs only if they have changed. */
  synchronized void syncLogDirectory(long currentTerm, long lastEntryTerm) throws IOException {
    var state = new DirectoryState(listFiles(logDirectory), currentTerm, lastEntryTerm);
    if (!state.equals(syncedState)) {
      syncPath(logDirectory);
      syncedState = state;
    }
  }

  private static void syncDescendants(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path child : listFiles(path)) {
        syncDescendants(child);
      }
    }
    if (!path.endsWith(RatisInternals.LOCK_FILE_NAME)) {
      try {
        syncPath(path);
      } catch (NoSuchFileException _) {
        // Ratis purged or renamed the file meanwhile; its directory is synced after it.
      }
    }
  }

  private static Set<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.collect(Collectors.toSet());
    }
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
