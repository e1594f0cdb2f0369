package io.tidelog.tools.harness;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.local.JavaCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Private user, network, mount and process namespaces for a fault test. They need no privileges,
 * keep routes and mounts away from the host, and end every node when the test's process ends.
 */
public final class Sandbox {
  private static final String MARKER_VARIABLE = "FAULT_TEST_SANDBOX";

  private Sandbox() {}

  /**
   * The marker alone is not trusted: the shell that started this process must also be process 1.
   */
  public static boolean isInside() {
    return System.getenv(MARKER_VARIABLE) != null
        && ProcessHandle.current().parent().map(ProcessHandle::pid).equals(Optional.of(1L));
  }

  /** Runs the current {@code tidelog} command again in a new sandbox, and returns its exit code. */
  public static int repeatInside(CommandSpec specification, List<String> jvmOptions)
      throws IOException, InterruptedException {
    List<String> arguments = specification.root().commandLine().getParseResult().originalArgs();
    return createProcessBuilder(
            JavaCommand.createCommand(jvmOptions, arguments.toArray(String[]::new)))
        .inheritIO()
        .start()
        .waitFor();
  }

  /** Returns a builder of a process that runs {@code command} in a new sandbox. */
  public static ProcessBuilder createProcessBuilder(List<String> command) {
    // The shell stays as process 1 and reaps orphans.
    var fullCommand =
        new ArrayList<>(
            List.of(
                "setpriv",
                "--pdeathsig",
                "KILL",
                "unshare",
                "--user",
                "--map-root-user",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                "sh",
                "-c",
                "\"$@\"; exit $?",
                "sh"));
    fullCommand.addAll(command);
    var builder = new ProcessBuilder(fullCommand);
    builder.environment().put(MARKER_VARIABLE, "true");
    builder.environment().merge("PATH", "/usr/sbin:/sbin", (path, added) -> path + ":" + added);
    return builder;
  }

  public static void mountMemoryFileSystem(Path directory) throws IOException {
    runCommand("mount", "-t", "tmpfs", "tmpfs", Files.createDirectories(directory));
  }

  /** Runs a command and returns its output. Throws OperationException unless it succeeds. */
  @CanIgnoreReturnValue
  public static String runCommand(Object... words) {
    List<String> command = Arrays.stream(words).map(Object::toString).toList();
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new OperationException(
            "`" + String.join(" ", command) + "` failed: " + output.strip());
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
