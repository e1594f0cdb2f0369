package io.tidelog.cli.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Resizes a local cluster. */
@Command(name = "scale", description = "Starts or drains brokers until the local cluster has N.")
public final class ScaleCommand implements Runnable {
  @Parameters(paramLabel = "N", description = "The number of brokers.")
  private int brokerCount;

  @Mixin private DirectoryOption directoryOption = new DirectoryOption();
  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

  @Override
  public void run() {
    directoryOption.openCluster().scale(brokerCount, timeoutOption.getTimeout());
    System.out.println(
        "The cluster has " + brokerCount + (brokerCount == 1 ? " broker." : " brokers."));
  }
}
