package io.tidelog.cli.local;

import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.common.settings.PrivateDirectories;
import io.tidelog.common.settings.Settings;
import java.io.File;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** Writes the settings file of a local node, and starts its JVM. */
final class NodeLauncher {
  private NodeLauncher() {}

  /** Returns the pid of the new process, which outlives this one. */
  static long launchProcess(Role role, Map<String, String> entries, Path directory, Path logFile)
      throws IOException {

    var settings = new Settings(entries);
    var properties = new Properties();
    properties.putAll(entries);
    var text = new StringWriter();
    properties.store(
        text, "Written at each start from cluster.json. Change settings with `tidelog up --set`.");
    PrivateDirectories.createDirectory(directory);
    Path settingsFile = directory.resolve("node.properties");
    ClusterDirectory.writePrivateFile(settingsFile, text.toString());

    // A session of its own keeps the terminal's SIGINT and SIGHUP from the node.
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(settings.getValue(ProcessSettings.LAUNCH_PREFIX));
    command.addAll(
        JavaCommand.createCommand(
            JvmOptions.listOptions(role, settings),
            role.toString(),
            "--config",
            settingsFile.toString(),
            "--set",
            ProcessSettings.LOG_FILE.key() + "=" + logFile.toAbsolutePath()));
    var builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith(SettingsOptions.ENVIRONMENT_PREFIX));
    // By default glibc keeps up to eight arenas per core, each with its own freed memory.
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    // Huge pages avoid a TLB miss in the hot cache for every few batches.
    builder.environment().put("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    return builder.start().pid();
  }
}
