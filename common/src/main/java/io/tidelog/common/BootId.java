package io.tidelog.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Identifies the running kernel, whose wall clock all of its processes and containers share. */
public final class BootId {
  public static final String UNKNOWN = "";

  /** The id is hidden, but {@link System#nanoTime} is the kernel's uptime, as with a known id. */
  public static final String MOUNTED = "mounted";

  private BootId() {}

  /** Returns {@link #MOUNTED} or {@link #UNKNOWN} if the kernel does not expose its id. */
  public static String readBootId() {
    return readBootId(
        Path.of("/proc/sys/kernel/random/boot_id"), Path.of("/proc/self/timens_offsets"));
  }

  static String readBootId(Path file, Path timeOffsetsFile) {
    try {
      // A kernel without time namespaces has no such file.
      if (Files.exists(timeOffsetsFile)
          && !Files.readAllLines(timeOffsetsFile).stream()
              .allMatch(line -> line.matches("\\S+\\s+0\\s+0"))) {
        return UNKNOWN;
      }
      // LXC and systemd-nspawn mount a file with another id in each container.
      if (!Files.getAttribute(file, "unix:dev")
          .equals(Files.getAttribute(Path.of("/proc/sys"), "unix:dev"))) {
        return MOUNTED;
      }
      return Files.readAllLines(file).stream().findFirst().orElse(UNKNOWN);
    } catch (IOException _) {
      return UNKNOWN;
    }
  }
}
