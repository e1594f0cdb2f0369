package io.tidelog.controller.raft;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares the data directory of a controller that is not running. */
public final class RaftDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDirectory.class);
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

  /**
   * Ratis replaces the file with the term and the vote even if writing the new one failed, so a
   * full disk leaves it empty. This makes it an older disk, which the recovery gate covers: the
   * term is the last entry's, and there is no vote.
   */
  static void repairMetadata(Path dataDirectory) throws IOException {
    Path logDirectory = RaftConfiguration.getLogDirectory(dataDirectory);
    Path configurationFile = logDirectory.resolve("raft-meta.conf");
    if (Files.exists(configurationFile) && Files.size(configurationFile) == 0) {
      Files.delete(configurationFile);
    }
    Path metadataFile = logDirectory.resolve("raft-meta");
    if (Files.exists(metadataFile) && !hasTermAndVote(metadataFile)) {
      long term = findLastTerm(RaftConfiguration.getGroupDirectory(dataDirectory));
      LOG.warn("{} is incomplete; continuing from term={}", metadataFile, term);
      Files.writeString(metadataFile, "term=" + term + "\nvotedFor=\n");
    }
  }

  private static boolean hasTermAndVote(Path metadataFile) throws IOException {
    String text = Files.readString(metadataFile, StandardCharsets.ISO_8859_1);
    return text.contains("term=") && text.contains("votedFor=") && text.endsWith("\n");
  }

  private static long findLastTerm(Path groupDirectory) throws IOException {
    List<Path> files;
    try (Stream<Path> tree = Files.walk(groupDirectory)) {
      files = tree.toList();
    }
    var lastTerm = new LongAccumulator(Math::max, 0);
    for (Path file : files) {
      LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
      if (segment != null) {
        LogSegment.readSegmentFile(
            file.toFile(),
            segment.getStartEnd(),
            SizeInBytes.valueOf(RaftConfiguration.MAX_ENTRY_SIZE_BYTES),
            RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
            null,
            entry -> lastTerm.accumulate(entry.getTerm()));
      } else if (SimpleStateMachineStorage.SNAPSHOT_REGEX
          .matcher(file.getFileName().toString())
          .matches()) {
        lastTerm.accumulate(
            SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()).getTerm());
      }
    }
    return lastTerm.get();
  }
}
