package io.tidelog.cli.local;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.common.settings.ConfigurationException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/// The files of a local cluster. Several threads and processes may use them at once.
///
///     cluster.json         the definition, which has the secrets
///     lock                 held while the definition changes or a node is launched
///     stopped              exists from `down` to the next `up`; no node is launched meanwhile
///     nodes/ROLE-ID/       node.properties, node.log, pid, data/
public record ClusterDirectory(Path path) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A file lock excludes other processes, but not other threads. */
  private static final Object THREAD_LOCK = new Object();

  /** An action on files. */
  interface FileAction {
    void run() throws IOException;
  }

  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  public boolean hasCluster() {
    return Files.exists(getDefinitionFile());
  }

  public boolean isStopped() {
    return !hasCluster() || Files.exists(getStopMarker());
  }

  public void requireStarted() {
    if (isStopped()) {
      throw new OperationException(
          "The cluster in " + path + " is stopped. `tidelog up` starts it.");
    }
  }

  void setStopped(boolean stopped) {
    runWithLock(
        () -> {
          if (stopped) {
            Files.writeString(getStopMarker(), "");
          } else {
            Files.deleteIfExists(getStopMarker());
          }
        });
  }

  Path getNodeDirectory(NodeId node) {
    return path.resolve("nodes").resolve(node.toString());
  }

  /** Returns every node that has ever been launched, including brokers that have since drained. */
  List<NodeId> listLaunchedNodes() {
    String[] names =
        Objects.requireNonNullElse(path.resolve("nodes").toFile().list(), new String[0]);
    return Arrays.stream(names)
        .filter(name -> name.matches("[a-z-]+-\\d+"))
        .sorted()
        .map(NodeId::parseNodeId)
        .toList();
  }

  ClusterDefinition readDefinition() {
    if (!hasCluster()) {
      throw new ConfigurationException(
          "There is no cluster in "
              + path
              + ". `tidelog up` creates one, and --dir names another directory.");
    }
    try {
      return JSON.readValue(getDefinitionFile().toFile(), ClusterDefinition.class);
    } catch (JsonProcessingException e) {
      // The parser's own message quotes the text at the error, which may be a secret.
      throw e.getCause() instanceof ConfigurationException cause
          ? cause
          : new ConfigurationException(
              "Cannot read %s: it is invalid at %s"
                  .formatted(
                      getDefinitionFile(),
                      e.getLocation() == null ? "its end" : e.getLocation().offsetDescription()));
    } catch (IOException e) {
      throw new ConfigurationException(
          "Cannot read " + getDefinitionFile() + ": " + e.getMessage());
    }
  }

  void createDefinition(ClusterDefinition definition) {
    if (Files.isRegularFile(path)) {
      throw new ConfigurationException("Invalid --dir " + path + ": it is a file.");
    }
    runWithLock(
        () -> {
          if (hasCluster()) {
            throw new ConfigurationException("There is already a cluster in " + path + ".");
          }
          writeDefinition(definition);
        });
  }

  void updateDefinition(UnaryOperator<ClusterDefinition> update) {
    runWithLock(() -> writeDefinition(update.apply(readDefinition())));
  }

  /** Runs {@code action} under the cluster's lock, which is not reentrant. */
  void runWithLock(FileAction action) {
    synchronized (THREAD_LOCK) {
      try (FileChannel channel =
              FileChannel.open(
                  Files.createDirectories(path).resolve("lock"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE);
          var _ = channel.lock()) {
        action.run();
      } catch (IOException e) {
        throw new OperationException("Cannot update the cluster in " + path + ": " + e);
      }
    }
  }

  /** Replaces {@code file} atomically with one that only its owner can read. */
  static void writePrivateFile(Path file, String content, StandardOpenOption... options)
      throws IOException {
    Path temporaryFile = Files.createTempFile(requireNonNull(file.getParent()), null, null);
    Files.writeString(temporaryFile, content, options);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private void writeDefinition(ClusterDefinition definition) throws IOException {
    writePrivateFile(
        getDefinitionFile(),
        JSON.writerWithDefaultPrettyPrinter().writeValueAsString(definition),
        StandardOpenOption.SYNC);
  }

  private Path getDefinitionFile() {
    return path.resolve("cluster.json");
  }

  private Path getStopMarker() {
    return path.resolve("stopped");
  }
}
