package io.tidelog.controller.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftDirectoryTest {
  private static final int CONTROLLER_UID = 10_001;

  @Test
  void givesTheRestoredFilesToTheOwnerOfTheDirectory(@TempDir Path directory) throws IOException {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "chown needs root");
    Files.setAttribute(directory, "unix:uid", CONTROLLER_UID);

    RaftDirectory.createFromSnapshot(directory, 1, 1, new byte[1]);

    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        assertEquals(CONTROLLER_UID, Files.getAttribute(file, "unix:uid"), file::toString);
      }
    }
  }
}
