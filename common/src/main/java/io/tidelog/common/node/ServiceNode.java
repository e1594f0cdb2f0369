package io.tidelog.common.node;

import io.tidelog.common.Node;
import io.tidelog.common.ResourceStack;
import io.tidelog.common.files.Directories;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A running volume service or object service, which holds the lock of its data directory. */
public final class ServiceNode implements Node {
  /** Starts a service in its data directory, and adds what it opens to {@code resources}. */
  public interface Starter {
    void startService(Path dataDirectory, ResourceStack resources) throws IOException;
  }

  private final ResourceStack resources = new ResourceStack();
  private volatile boolean closed;

  private ServiceNode() {}

  /** Starts a node, or closes what was opened and throws ConfigurationException. */
  public static Node startNode(Settings settings, Starter starter) {
    Path directory = Path.of(settings.getValue(NodeSettings.DATA_DIRECTORY));
    var node = new ServiceNode();
    try {
      node.lockDirectory(directory);
      starter.startService(directory, node.resources);
      return node;
    } catch (IOException e) {
      node.close();
      throw new ConfigurationException("Cannot use data.directory=" + directory + ": " + e);
    } catch (ConfigurationException e) {
      node.close();
      throw e;
    }
  }

  @Override
  public boolean isReady() {
    return !closed;
  }

  @Override
  public void close() {
    closed = true;
    resources.close();
  }

  private void lockDirectory(Path directory) throws IOException {
    FileChannel lockFile =
        FileChannel.open(
            Directories.createDirectory(directory).resolve("lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    resources.addResource(lockFile);
    if (lockFile.tryLock() == null) {
      throw new IOException("Another process uses the directory");
    }
  }
}
