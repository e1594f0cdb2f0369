package io.tidelog.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
  @Test
  void findsTheProcessFromAMovedDirectoryButNotFromACopy(@TempDir Path root) throws IOException {
    Path original = Files.createDirectory(root.resolve("original"));
    new PidFile(original.resolve("pid")).recordProcess(ProcessHandle.current().pid());

    Path copy = Files.createDirectory(root.resolve("copy"));
    Files.copy(original.resolve("pid"), copy.resolve("pid"));
    Path moved = Files.move(original, root.resolve("moved"));

    assertEquals(Optional.empty(), new PidFile(copy.resolve("pid")).findProcess());
    assertEquals(
        Optional.of(ProcessHandle.current()), new PidFile(moved.resolve("pid")).findProcess());
  }
}
