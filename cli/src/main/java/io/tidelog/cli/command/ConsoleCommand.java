package io.tidelog.cli.command;

import io.tidelog.cli.config.HttpSettings;
import io.tidelog.cli.local.LocalCluster;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints a link that signs in to a local cluster's console. */
@Command(
    name = "console",
    description =
        "Prints a link to the local cluster's console, with the operator's secret token in it.")
public final class ConsoleCommand implements Runnable {
  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Override
  public void run() {
    LocalCluster cluster = directoryOption.openCluster();
    System.out.println(
        cluster.getConsoleUrl()
            + "#token="
            + URLEncoder.encode(
                cluster.getClientSettings().getValue(HttpSettings.OPERATOR_TOKEN),
                StandardCharsets.UTF_8));
  }
}
