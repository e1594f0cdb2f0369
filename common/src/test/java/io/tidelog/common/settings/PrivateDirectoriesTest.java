package io.tidelog.common.settings;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateDirectoriesTest {
  @TempDir Path directory;

  @Test
  void restrictsAnExistingDirectory() throws IOException {
    Files.setAttribute(directory, "unix:mode", 0755);
    PrivateDirectories.createDirectory(directory);
    assertEquals("rwx------", readPermissions());
  }

  @Test
  void leavesASharedDirectoryUnchanged() throws IOException {
    Files.setAttribute(directory, "unix:mode", 01777);
    assertThrows(ConfigurationException.class, () -> PrivateDirectories.createDirectory(directory));
    assertEquals("rwxrwxrwx", readPermissions());
  }

  private String readPermissions() throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(directory));
  }
}
