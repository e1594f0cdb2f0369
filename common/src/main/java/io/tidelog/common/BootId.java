package io.tidelog.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Identifies the running kernel, whose wall clock all of its processes and containers share. */
public final class BootId {
  public static final String UNKNOWN = "";

  private BootId() {}

  /** Returns {@link #UNKNOWN} if the kernel does not expose its id. */
  public static String readBootId() {
    return readBootId(Path.of("/proc/sys/kernel/random/boot_id"));
  }

  static String readBootId(Path file) {
    try {
      // LXC and systemd-nspawn mount a file with another id in each container.
      if (!Files.getAttribute(file, "unix:dev")
          .equals(Files.getAttribute(Path.of("/proc/sys"), "unix:dev"))) {
        return UNKNOWN;
      }
      return Files.readAllLines(file).stream().findFirst().orElse(UNKNOWN);
    } catch (IOException _) {
      return UNKNOWN;
    }
  }

  public static boolean mayBeSameKernel(String firstBootId, String secondBootId) {
    return firstBootId.equals(UNKNOWN)
        || secondBootId.equals(UNKNOWN)
        || firstBootId.equals(secondBootId);
  }
}
