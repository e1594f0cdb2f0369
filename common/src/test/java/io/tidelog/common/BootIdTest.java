package io.tidelog.common;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BootIdTest {
  @Test
  void acceptsOnlyAFileOfTheKernel(@TempDir Path directory) throws IOException {
    Path containerFile = Files.writeString(directory.resolve("boot_id"), UUID.randomUUID() + "\n");

    assertEquals(BootId.UNKNOWN, BootId.readBootId(containerFile));
    assertEquals("Linux", BootId.readBootId(Path.of("/proc/sys/kernel/ostype")));
  }
}
