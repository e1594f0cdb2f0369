package io.tidelog.controller.raft;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.SizeInBytes;

/** Prepares the data directory of a controller that is not running. */
public final class RaftDirectory {
  private static final long FIRST_TERM = 1;

  private RaftDirectory() {}

  /**
   * Fills an empty or missing directory with one snapshot. If the other controllers start empty,
   * the recovery gate lets only this one become the leader.
   */
  public static void createFromSnapshot(Path dataDirectory, long index, byte[] snapshot)
      throws IOException {
    Files.createDirectories(dataDirectory);
    try (Stream<Path> files = Files.list(dataDirectory)) {
      if (files.anyMatch(file -> !file.endsWith("lost+found"))) {
        throw new IOException("the directory is not empty");
      }
    }
    // Ratis clears a directory that it has not formatted.
    try (RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(RaftConfiguration.getGroupDirectory(dataDirectory).toFile())
            .setOption(RaftStorage.StartupOption.FORMAT)
            .setStorageFreeSpaceMin(SizeInBytes.valueOf(snapshot.length))
            .build()) {
      storage.initialize();
      storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(FIRST_TERM, null));
      RaftStateMachine.writeSnapshotFile(
          new File(
              storage.getStorageDir().getStateMachineDir(),
              SimpleStateMachineStorage.getSnapshotFileName(FIRST_TERM, index)),
          snapshot);
    }
    StorageSync.syncTree(dataDirectory);
  }
}
