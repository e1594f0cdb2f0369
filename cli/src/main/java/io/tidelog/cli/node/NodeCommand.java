package io.tidelog.cli.node;

import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.cli.local.JvmOptions;
import io.tidelog.common.settings.Settings;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground. It is registered once per role. */
@Command(footer = "%nThe node logs to standard error. SIGTERM stops it; a broker drains first.")
public final class NodeCommand implements Runnable {
  private final Role role;
  @Mixin private SettingsOptions settingsOptions = new SettingsOptions();

  @Option(
      names = "--print-jvm-options",
      description = "Prints the JVM options for these settings, one per line, and exits.")
  private boolean printJvmOptions;

  public NodeCommand(Role role) {
    this.role = role;
  }

  @Override
  public void run() {
    Settings settings = settingsOptions.loadSettings();
    if (printJvmOptions) {
      JvmOptions.listOptions(role, settings).forEach(System.out::println);
      return;
    }
    String logFile = settings.getValue(ProcessSettings.LOG_FILE);
    System.setErr(
        new EscapingLogStream(
            logFile.isEmpty()
                ? System.err
                : RotatingLogFile.openFile(
                    Path.of(logFile), settings.getValue(ProcessSettings.LOG_FILE_MAX_BYTES))));
    System.setProperty(
        ProcessSettings.LOG_LEVEL_PROPERTY, settings.getValue(ProcessSettings.LOG_LEVEL));
    new NodeProcess(role, settings).runUntilRetired();
  }
}
