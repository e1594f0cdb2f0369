package io.tidelog.cli.local;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Builds the command that runs {@code tidelog} with the JDK and the classes of this process. */
public final class JavaCommand {
  /** The JVM options for a command that runs for seconds. */
  public static final List<String> SHORT_RUN_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:TieredStopAtLevel=1",
          "-XX:+UseSerialGC",
          "-Xms16m");

  private JavaCommand() {}

  public static List<String> createCommand(List<String> jvmOptions, String... arguments) {
    return createCommand("io.tidelog.cli.TidelogCommand", jvmOptions, List.of(arguments));
  }

  public static List<String> createCommand(
      String mainClassName, List<String> jvmOptions, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    String classPath =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    command.addAll(List.of("-cp", classPath, mainClassName));
    command.addAll(arguments);
    return command;
  }
}
