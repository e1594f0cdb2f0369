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
    try {
      return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).stream()
          .findFirst()
          .orElse(UNKNOWN);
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
