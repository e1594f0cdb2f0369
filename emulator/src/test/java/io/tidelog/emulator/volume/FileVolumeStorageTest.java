package io.tidelog.emulator.volume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.emulator.Directories;
import io.tidelog.emulator.volume.model.Reservation;
import io.tidelog.emulator.volume.model.VolumeState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FileVolumeStorageTest {
  private static final int O_DSYNC = 0x1000;

  @TempDir Path directory;

  /** Killing a process or a VM keeps direct writes, so no fault test can observe the flag. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void theKernelSyncsEveryWriteToADataFile() throws IOException {
    try (var loops = new ConnectionLoops(new Object());
        var storage = new FileVolumeStorage(directory, loops)) {
      storage.saveState(
          new VolumeState("vol-0-1", "token", 1 << 20, Map.of(), new Reservation(Map.of(), null)));
      assertEquals(
          List.of(O_DSYNC),
          readOpenFlags(directory.resolve("volumes/vol-0-1.data").toRealPath()).stream()
              .map(flags -> flags & O_DSYNC)
              .toList());
    }
  }

  @Test
  void leavesNoFileIfTheStateOfANewVolumeCannotBeWritten() throws IOException {
    try (var loops = new ConnectionLoops(new Object());
        var storage = new FileVolumeStorage(directory, loops)) {
      var state =
          new VolumeState("vol-0-1", "token", 1 << 20, Map.of(), new Reservation(Map.of(), null));
      // A directory cannot be opened for writing.
      Files.createDirectory(directory.resolve("volumes/vol-0-1.state.tmp"));

      assertThrows(IOException.class, () -> storage.saveState(state));
      assertEquals(List.of(), Directories.listFiles(directory.resolve("volumes")));

      storage.saveState(state);
      assertEquals(1 << 20, Files.size(directory.resolve("volumes/vol-0-1.data")));
    }
  }

  private static List<Integer> readOpenFlags(Path file) throws IOException {
    List<Integer> flags = new ArrayList<>();
    for (Path descriptor : Directories.listFiles(Path.of("/proc/self/fd"))) {
      try {
        if (Files.readSymbolicLink(descriptor).equals(file)) {
          String info =
              Files.readString(Path.of("/proc/self/fdinfo").resolve(descriptor.getFileName()));
          flags.add(Integer.parseInt(info.replaceAll("(?s).*flags:\\s*(\\d+).*", "$1"), 8));
        }
      } catch (NoSuchFileException _) {
        // The descriptor was closed after the listing.
      }
    }
    return flags;
  }
}
