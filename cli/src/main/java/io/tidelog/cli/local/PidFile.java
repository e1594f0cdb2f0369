package io.tidelog.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Records a process, and finds it again from any other process. The boot id and the start time in
 * the file keep a reused pid from being mistaken for it, and the directory's inode keeps a copy of
 * the directory from claiming it.
 */
record PidFile(Path path) {
  // Indexes of the fields of /proc/PID/stat that follow the command name; see proc_pid_stat(5).
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TIME_INDEX = 19;

  void recordProcess(long pid) throws IOException {
    ClusterDirectory.writePrivateFile(
        path, pid + "\n" + readIdentity(pid).orElse("exited") + "\n" + readDirectoryKey() + "\n");
  }

  /** Returns the recorded process while it can still hold ports and files. */
  Optional<ProcessHandle> findProcess() {
    try {
      List<String> lines = Files.readAllLines(path);
      // A power loss may leave the file empty.
      if (lines.size() < 2) {
        return Optional.empty();
      }
      // Releases before 0.5.0 wrote no key.
      if (lines.size() > 2 && !lines.get(2).equals(readDirectoryKey())) {
        return Optional.empty();
      }
      long pid = Long.parseLong(lines.getFirst());
      return readIdentity(pid).filter(lines.get(1)::equals).flatMap(_ -> ProcessHandle.of(pid));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String readDirectoryKey() throws IOException {
    Path directory = path.resolveSibling(".");
    return Files.getAttribute(directory, "unix:dev")
        + " "
        + Files.getAttribute(directory, "unix:ino");
  }

  private static Optional<String> readIdentity(long pid) throws IOException {
    String stat;
    try {
      stat = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return Optional.empty(); // ENOENT or ESRCH: the process has exited.
    }
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    // The main thread becomes a zombie while other threads still hold the sockets.
    if (fields[STATE_INDEX].equals("Z") && Integer.parseInt(fields[THREAD_COUNT_INDEX]) <= 1) {
      return Optional.empty();
    }
    return Optional.of(
        Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst()
            + " "
            + fields[START_TIME_INDEX]);
  }
}
