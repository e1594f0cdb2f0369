package io.tidelog.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.common.settings.ConfigurationException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotatingLogFileTest {
  @TempDir Path directory;

  @Test
  void keepsTheLatestLinesInOrderWithThoseOfAnotherWriter() throws IOException {
    Path path = directory.resolve("node.log");
    try (var log = new RotatingLogFile(path, 20, Runnable::run);
        var otherWriter = new FileOutputStream(path.toFile(), /* append= */ true)) {
      for (int number = 10; number < 31; number++) {
        log.write(("line " + number + "  \n").getBytes(StandardCharsets.UTF_8));
      }
      otherWriter.write("crash\n".getBytes(StandardCharsets.UTF_8));
    }

    assertEquals("line 30  \ncrash\n", Files.readString(path));
    assertEquals("line 28  \nline 29  \n", Files.readString(directory.resolve("node.log.1")));
    assertEquals("line 22  \nline 23  \n", Files.readString(directory.resolve("node.log.4")));
    assertFalse(Files.exists(directory.resolve("node.log.5")));
  }

  @Test
  void refusesAMissingDirectory() {
    assertThrows(
        ConfigurationException.class,
        () -> RotatingLogFile.openFile(directory.resolve("missing/node.log"), 20));
  }
}
