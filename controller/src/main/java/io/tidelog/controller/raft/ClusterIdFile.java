package io.tidelog.controller.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The cluster to which a data directory belongs. The state does not tell that at a start without a
 * snapshot, since the log is applied only under a leader. Thread-safe.
 */
final class ClusterIdFile {
  private final Path dataDirectory;
  private final Path file;
  private volatile String clusterId = "";

  ClusterIdFile(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    file = dataDirectory.resolve("cluster-id");
  }

  void loadClusterId() throws IOException {
    if (Files.exists(file)) {
      clusterId = new String(Files.readAllBytes(file), UTF_8);
    }
  }

  /** Returns empty if the cluster is unknown. */
  String getClusterId() {
    return clusterId;
  }

  synchronized void storeClusterId(String newClusterId) {
    if (newClusterId.isEmpty() || newClusterId.equals(clusterId)) {
      return;
    }
    try {
      Path temporaryFile = Files.writeString(dataDirectory.resolve("cluster-id.tmp"), newClusterId);
      StorageSync.syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      StorageSync.syncPath(dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    clusterId = newClusterId;
  }
}
