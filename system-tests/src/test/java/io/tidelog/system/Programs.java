package io.tidelog.system;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Finds the optional programs that some tests need. */
public final class Programs {
  private Programs() {}

  /** Returns the program's path on PATH. */
  public static Optional<Path> findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Returns the program's path on PATH. See {@link #requirePrecondition} for a missing one. */
  public static Path requireProgram(String name) {
    Optional<Path> program = findProgram(name);
    requirePrecondition(program.isPresent(), name + " is not on PATH; .ci/run installs it");
    return program.orElseThrow();
  }

  /** See {@link #requirePrecondition} for a machine without user namespaces. */
  public static void assumeUserNamespaces() throws IOException, InterruptedException {
    String command = "unshare --user --map-root-user --net --pid --fork --mount-proc true";
    requirePrecondition(
        new ProcessBuilder(command.split(" ", -1)).start().waitFor() == 0,
        "This machine forbids user namespaces");
  }

  /** Unless {@code condition} holds, skips the test, or fails it if the variable CI is set. */
  public static void requirePrecondition(boolean condition, String message) {
    if (System.getenv("CI") != null) {
      assertTrue(condition, message);
    }
    assumeTrue(condition, message);
  }
}
