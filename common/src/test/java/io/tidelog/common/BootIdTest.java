package io.tidelog.common;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BootIdTest {
  private static final Path KERNEL_FILE = Path.of("/proc/sys/kernel/ostype");

  @Test
  void acceptsOnlyAFileOfTheKernel(@TempDir Path directory) throws IOException {
    Path containerFile = Files.writeString(directory.resolve("boot_id"), UUID.randomUUID() + "\n");
    Path missingFile = directory.resolve("missing");

    assertEquals(BootId.MOUNTED, BootId.readBootId(containerFile, missingFile));
    assertEquals(BootId.UNKNOWN, BootId.readBootId(missingFile, missingFile));
    assertEquals("Linux", BootId.readBootId(KERNEL_FILE, missingFile));
  }

  @Test
  void identifiesNoKernelInATimeNamespaceWithAnOffset(@TempDir Path directory) throws IOException {
    Path offsetsFile = directory.resolve("timens_offsets");

    Files.writeString(
        offsetsFile, "monotonic           0         0\nboottime            0         0\n");
    assertEquals("Linux", BootId.readBootId(KERNEL_FILE, offsetsFile));

    Files.writeString(
        offsetsFile, "monotonic         -60         0\nboottime            0         0\n");
    assertEquals(BootId.UNKNOWN, BootId.readBootId(KERNEL_FILE, offsetsFile));
    assertEquals(BootId.UNKNOWN, BootId.readBootId(offsetsFile, offsetsFile));
  }
}
