package io.tidelog.volumeservice;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskIdentityTest {
  @TempDir Path directory;

  @Test
  void keepsTheIdOfEachDirectoryAndReplacesADamagedOne(@TempDir Path otherDirectory)
      throws IOException {
    String diskId = DiskIdentity.loadDiskId(directory);
    assertEquals(diskId, DiskIdentity.loadDiskId(directory));
    assertNotEquals(diskId, DiskIdentity.loadDiskId(otherDirectory));

    Files.writeString(directory.resolve("disk-id"), "");

    assertEquals(DiskIdentity.loadDiskId(directory), DiskIdentity.loadDiskId(directory));
  }

  @Test
  void returnsAnIdThatItCannotStore() throws IOException {
    Files.createDirectory(directory.resolve("disk-id"));

    assertFalse(DiskIdentity.loadDiskId(directory).isEmpty());
  }
}
