package io.tidelog.cli.config;

import io.tidelog.common.settings.Setting;
import java.util.List;
import java.util.Locale;

/** Settings of the process around a node. */
public final class ProcessSettings {
  /** Read by the logging library whenever it creates a logger. */
  public static final String LOG_LEVEL_PROPERTY = "org.slf4j.simpleLogger.log.io.tidelog";

  private static final List<String> LOG_LEVELS = List.of("error", "warn", "info", "debug", "trace");
  public static final Setting<String> LOG_LEVEL =
      Setting.of(
          "log.level",
          "info",
          "The lowest level that is logged: error, warn, info, debug or trace.",
          ProcessSettings::parseLogLevel);
  public static final Setting<String> LOG_FILE =
      Setting.of(
          "log.file",
          "",
          "The file to which a node appends its log instead of to standard error. A local cluster uses each node's node.log.",
          text -> text);

  public static final Setting<Long> LOG_FILE_MAX_BYTES =
      Setting.ofLong(
          "log.file.max.bytes",
          64L << 20,
          64L << 10,
          1L << 40,
          "The size at which log.file is rotated. The four previous files are kept, with the suffixes .1 to .4.");

  public static final Setting<Long> SHUTDOWN_TIMEOUT_MS =
      Setting.ofLong(
          "shutdown.timeout.ms",
          120_000,
          0,
          86_400_000,
          "How long a node prepares its stop after SIGTERM, which for a broker is a drain, before it exits regardless.");
  public static final Setting<Boolean> WATCHDOG_ENABLED =
      Setting.ofBoolean(
          "watchdog.enabled",
          true,
          "Whether a broker starts a child process that resets its incoming connections while the broker is frozen.");

  public static final Setting<Boolean> FAST_EXIT_ENABLED =
      Setting.ofBoolean(
          "fast.exit.enabled",
          true,
          "Whether a broker starts an idle child process that shares its memory, so that a crash closes its connections before that memory is freed. ps shows the child with the broker's command line and resident size, but it uses no further memory. It needs Linux 5.9.");
  public static final Setting<List<String>> JVM_OPTIONS =
      Setting.of(
          "jvm.options",
          "",
          "JVM options, separated by spaces. They follow the role's own options, and so override them.",
          ProcessSettings::parseJvmOptions);
  public static final Setting<List<String>> LAUNCH_PREFIX =
      Setting.of(
          "launch.prefix",
          "",
          "Local cluster only: a command, separated by spaces, that executes the node's JVM, such as `taskset -c 0-3`.",
          ProcessSettings::splitWords);

  private ProcessSettings() {}

  private static String parseLogLevel(String text) {
    String level = text.toLowerCase(Locale.ROOT);
    if (!LOG_LEVELS.contains(level)) {
      throw new IllegalArgumentException("expected one of " + LOG_LEVELS);
    }
    return level;
  }

  private static List<String> parseJvmOptions(String text) {
    List<String> options = splitWords(text);
    if (!options.stream().allMatch(option -> option.startsWith("-"))) {
      throw new IllegalArgumentException(
          "expected options that each start with '-', such as -Xmx2g or --add-modules=jdk.jfr");
    }
    return options;
  }

  private static List<String> splitWords(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split("(?U)\\s+", -1));
  }
}
