package io.tidelog.controller.raft;

import io.tidelog.common.settings.PrivateDirectories;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.SizeInBytes;

/** Prepares the data directory of a controller that is not running. */
public final class RaftDirectory {

  private RaftDirectory() {}

  /** Creates the directory if it is missing, and throws if it has content. */
  public static void requireEmptyDirectory(Path dataDirectory) throws IOException {
    PrivateDirectories.createDirectory(dataDirectory);
    try (Stream<Path> files = Files.list(dataDirectory)) {
      if (files.anyMatch(file -> !file.endsWith("lost+found"))) {
        throw new IOException("the directory is not empty");
      }
    }
  }

  /**
   * Fills an empty or missing directory with one snapshot. If the other controllers start empty,
   * the recovery barrier lets only this one become the leader.
   */
  public static void createFromSnapshot(Path dataDirectory, long term, long index, byte[] snapshot)
      throws IOException {
    requireEmptyDirectory(dataDirectory);
    // Ratis clears a directory that it has not formatted.
    try (RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(RatisInternals.getGroupDirectory(dataDirectory).toFile())
            .setOption(RaftStorage.StartupOption.FORMAT)
            .setStorageFreeSpaceMin(SizeInBytes.valueOf(snapshot.length))
            .build()) {
      storage.initialize();
      storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(term, null));
      var _ =
          new SnapshotWriter(dataDirectory, output -> output.write(snapshot))
              .publishFile(
                  new File(
                      storage.getStorageDir().getStateMachineDir(),
                      SimpleStateMachineStorage.getSnapshotFileName(term, index)));
    }
    // Root restores for a controller that runs as the directory's owner.
    if (Files.getAttribute(RatisInternals.getGroupDirectory(dataDirectory), "unix:uid").equals(0)) {
      Object ownerId = Files.getAttribute(dataDirectory, "unix:uid");
      try (Stream<Path> files = Files.walk(dataDirectory.toRealPath())) {
        for (Path file : files.filter(file -> !file.endsWith("lost+found")).toList()) {
          if (!Files.getAttribute(file, "unix:uid", LinkOption.NOFOLLOW_LINKS).equals(ownerId)) {
            Files.setAttribute(file, "unix:uid", ownerId, LinkOption.NOFOLLOW_LINKS);
          }
        }
      }
    }
    StorageSync.syncTree(dataDirectory);
  }

  /** Returns whether the log belongs to another user, which Ratis reports like a damaged one. */
  static boolean isAccessDenied(Path dataDirectory) {
    return Stream.of(dataDirectory, RatisInternals.getGroupDirectory(dataDirectory))
        .anyMatch(directory -> Files.exists(directory) && !Files.isWritable(directory));
  }
}
