package io.tidelog.cli.command;

import io.tidelog.cli.local.ClusterDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Stops a local cluster. */
@Command(name = "down", description = "Stops the local cluster. Its data stays.")
public final class DownCommand implements Runnable {
  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Override
  public void run() {
    ClusterDirectory directory = directoryOption.getDirectory();
    if (directory.hasCluster()) {
      directoryOption.openCluster().stopCluster();
      System.out.println("Stopped the cluster in " + directory.path() + ".");
    } else {
      System.out.println("There is no cluster in " + directory.path() + ".");
    }
  }
}
