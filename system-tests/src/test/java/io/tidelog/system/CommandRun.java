package io.tidelog.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.local.JavaCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** One run of the command line in a process of its own. */
public final class CommandRun implements AutoCloseable {
  private final Process process;
  private final Path outputFile;
  private final Path errorFile;

  private CommandRun(ProcessBuilder builder) {
    try {
      Path directory =
          Files.createTempDirectory(Files.createDirectories(Path.of("target", "commands")), null);
      outputFile = directory.resolve("stdout");
      errorFile = directory.resolve("stderr");
      process =
          builder.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile()).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static CommandRun startCommand(ProcessBuilder builder) {
    return new CommandRun(builder);
  }

  /** Starts {@code tidelog} from the test's class path; the launcher would rebuild it. */
  public static CommandRun startCommand(Map<String, String> environment, Object... arguments) {
    List<String> command =
        new ArrayList<>(JavaCommand.createCommand(JavaCommand.SHORT_RUN_OPTIONS));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    return new CommandRun(builder);
  }

  /** Runs {@code tidelog} to its end, and asserts its exit code. */
  @CanIgnoreReturnValue
  public static CommandRun runCommand(int expectedExitCode, Object... arguments) {
    return startCommand(Map.of(), arguments).assertExitCode(expectedExitCode);
  }

  @CanIgnoreReturnValue
  public CommandRun assertExitCode(int expectedExitCode) {
    try {
      Polling.pollUntil(TestCluster.TIMEOUT.multipliedBy(2), () -> !process.isAlive());
      assertFalse(process.isAlive(), () -> "The command is still running: " + this);
      assertEquals(expectedExitCode, process.exitValue(), this::toString);
      return this;
    } finally {
      close();
    }
  }

  @CanIgnoreReturnValue
  public CommandRun assertErrorContains(String expected) {
    assertTrue(getError().contains(expected), () -> "Expected '" + expected + "' in " + this);
    return this;
  }

  public void waitForOutput(String expected) {
    TestCluster.waitUntil(
        "the command prints " + expected,
        () -> !process.isAlive() || getOutput().contains(expected));
    assertTrue(getOutput().contains(expected), this::toString);
  }

  public Process getProcess() {
    return process;
  }

  public String getOutput() {
    return readFile(outputFile);
  }

  public String getError() {
    return readFile(errorFile);
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  @Override
  public String toString() {
    return "stdout:\n" + getOutput() + "stderr:\n" + getError();
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
