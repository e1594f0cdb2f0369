package io.tidelog.tools.bench.compare;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/**
 * The processes and temporary directories of one run. They are released in reverse order by {@link
 * #close}, or when the JVM exits, as on SIGINT or SIGTERM. Thread-safe.
 */
public final class RunResources implements AutoCloseable {
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
  private static final int LOG_TAIL_LENGTH = 3000;

  /** A child process whose standard output and error go to {@code logFile}. */
  public record Child(String name, Process process, Path logFile) {
    public int waitForExit() {
      return process.onExit().join().exitValue();
    }

    public void waitForSuccess() {
      if (waitForExit() != 0) {
        throw createExitError();
      }
    }

    void requireRunning() {
      if (!process.isAlive()) {
        throw createExitError();
      }
    }

    public OperationException createExitError() {
      String log = readLog();
      return new OperationException(
          "%s exited with code %d. The end of its output:%n%s"
              .formatted(
                  name,
                  process.exitValue(),
                  log.substring(Math.max(0, log.length() - LOG_TAIL_LENGTH)).strip()));
    }

    String readLog() {
      try {
        return new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot read the output of " + name + ": " + e, e);
      }
    }
  }

  private final ArrayDeque<Closeable> cleanups = new ArrayDeque<>();
  private final Thread shutdownHook = new Thread(this::close, "run-cleanup");
  private final Path directory;
  private boolean closed;

  public RunResources(Path parentDirectory) throws IOException {
    directory = createDirectory(parentDirectory);
    try {
      Runtime.getRuntime().addShutdownHook(shutdownHook);
    } catch (IllegalStateException shutdownInProgress) {
      close();
    }
  }

  public Path getDirectory() {
    return directory;
  }

  /** Creates a temporary directory that only this user can read. */
  synchronized Path createDirectory(Path parentDirectory) throws IOException {
    requireOpen();
    Path path = Files.createTempDirectory(parentDirectory.toAbsolutePath(), "tidelog-compare-");
    cleanups.push(() -> Utils.delete(path.toFile()));
    return path;
  }

  synchronized void addCleanup(Closeable cleanup) {
    requireOpen();
    cleanups.push(cleanup);
  }

  /** Starts {@code command} on {@code cores}, which its own children inherit. */
  public synchronized Child startProcess(String name, List<Integer> cores, List<String> command)
      throws IOException {
    requireOpen();
    // Its own session keeps the terminal's SIGINT from the child, so only close() stops it.
    List<String> arguments =
        new ArrayList<>(List.of("setsid", "taskset", "-c", CoreAssignment.formatCores(cores)));
    arguments.addAll(command);
    Path logFile = directory.resolve(name + ".log");
    Process process =
        new ProcessBuilder(arguments)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    cleanups.push(() -> stopProcessTree(process));
    return new Child(name, process, logFile);
  }

  @Override
  public synchronized void close() {
    closed = true;
    while (!cleanups.isEmpty()) {
      try {
        cleanups.pop().close();
      } catch (IOException | RuntimeException e) {
        System.err.println("Cannot release a resource of the run in " + directory + ": " + e);
      }
    }
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shutdownInProgress) {
      // The hook has started, and finds nothing more to release.
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new OperationException("The run was interrupted.");
    }
  }

  private static void stopProcessTree(Process process) {
    if (!process.isAlive()) {
      return;
    }
    List<ProcessHandle> tree =
        Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
    tree.forEach(ProcessHandle::destroy);
    Polling.pollUntil(TERMINATION_TIMEOUT, () -> !process.isAlive());
    tree.forEach(ProcessHandle::destroyForcibly);
    Polling.waitUntil(
        "pid " + process.pid() + " has exited", KILL_TIMEOUT, () -> !process.isAlive());
  }
}
