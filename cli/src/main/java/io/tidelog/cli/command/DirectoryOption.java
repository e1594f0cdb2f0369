package io.tidelog.cli.command;

import io.tidelog.cli.local.ClusterDirectory;
import io.tidelog.cli.local.LocalCluster;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects a local cluster. */
public final class DirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The directory of the local cluster. Default: .tidelog")
  private @Nullable Path path;

  public boolean isSpecified() {
    return path != null;
  }

  /** Returns the command line that runs {@code command} on the selected cluster. */
  String formatCommand(String command) {
    return "`tidelog " + command + (path == null ? "" : " --dir " + path) + "`";
  }

  ClusterDirectory getDirectory() {
    return new ClusterDirectory(path == null ? Path.of(".tidelog") : path);
  }

  /** Opens the cluster, which reports progress on standard error. */
  public LocalCluster openCluster() {
    return LocalCluster.openCluster(getDirectory().path()).withProgress(System.err::println);
  }
}
