package io.tidelog.volumeservice;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.tidelog.common.files.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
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
        var storage = new FileVolumeStorage(directory, loops, true)) {
      storage.saveState(createState("vol-0-1", 1 << 20));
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
        var storage = new FileVolumeStorage(directory, loops, true)) {
      var state = createState("vol-0-1", 1 << 20);
      // A directory cannot be opened for writing.
      Files.createDirectory(directory.resolve("volumes/vol-0-1.state.tmp"));

      assertThrows(IOException.class, () -> storage.saveState(state));
      assertEquals(List.of(), Directories.listFiles(directory.resolve("volumes")));

      storage.saveState(state);
      assertEquals(1 << 20, Files.size(directory.resolve("volumes/vol-0-1.data")));
    }
  }

  @Test
  void refusesAVolumeThatExceedsTheAvailableSpaceAndKeepsTheOthersWritable() throws IOException {
    try (var loops = new ConnectionLoops(new Object());
        var storage = new FileVolumeStorage(directory, loops, true)) {
      storage.saveState(createState("vol-0-1", 1 << 20));

      assertThrows(
          DiskSpace.InsufficientSpaceException.class,
          () -> storage.saveState(createState("vol-0-2", storage.describeDisk().totalBytes())));

      assertEquals(3, Directories.listFiles(directory.resolve("volumes")).size());
      assertTrue(storage.describeDisk().problem().contains("The disk is full"));
      assertEquals(1 << 20, storage.describeDisk().provisionedBytes());
      storage.writeBlocks("vol-0-1", 1 << 19, Unpooled.wrappedBuffer(new byte[4096])).join();
    }
  }

  @Test
  void allocatesAllBlocksOfANewVolume() throws IOException {
    try (var loops = new ConnectionLoops(new Object());
        var storage = new FileVolumeStorage(directory, loops, true)) {
      storage.saveState(createState("vol-0-1", 1 << 20));

      Process usage =
          new ProcessBuilder("du", "-k", directory.resolve("volumes/vol-0-1.data").toString())
              .start();
      assertTrue(Long.parseLong(usage.inputReader().readLine().split("\t", -1)[0]) >= 1 << 10);
    }
  }

  @Test
  void usesTheReserveIfAStateCannotBeWrittenAndRestoresItWithTheNextVolume() throws IOException {
    try (var loops = new ConnectionLoops(new Object());
        var storage = new FileVolumeStorage(directory, loops, true)) {
      VolumeState state = createState("vol-0-1", 1 << 20);
      storage.saveState(state);
      Files.delete(directory.resolve("volumes/vol-0-1.state.tmp"));
      Files.createDirectory(directory.resolve("volumes/vol-0-1.state.tmp"));

      storage.saveState(state.withAttachment("standby", 1));

      assertTrue(
          VolumeStateFile.readState(directory.resolve("volumes/vol-0-1.state"))
              .isAttached("standby"));
      assertTrue(Files.notExists(directory.resolve("reserve")));
      assertEquals(1, storage.getErrorCount());
      storage.saveState(createState("vol-0-2", 1 << 20));
      assertTrue(Files.exists(directory.resolve("reserve")));
    }
  }

  /** An open descriptor keeps a deleted file's inode number from being reused. */
  @Test
  void updatesOfAStateAlternateBetweenTwoExistingFiles() throws IOException {
    Path stateFile = directory.resolve("volumes/vol-0-1.state");
    VolumeState state = createState("vol-0-1", 1 << 20);
    try (var loops = new ConnectionLoops(new Object());
        var storage = new FileVolumeStorage(directory, loops, true)) {
      storage.saveState(state);
    }
    Path spareFile = VolumeStateFile.getSpareFile(stateFile);
    try (var _ = Files.newInputStream(stateFile);
        var _ = Files.newInputStream(spareFile);
        var loops = new ConnectionLoops(new Object());
        var storage = new FileVolumeStorage(directory, loops, true)) {
      Set<Object> expectedInodes = Set.of(getInode(stateFile), getInode(spareFile));
      assertEquals(List.of(state), storage.loadVolumes());

      for (String hostId : List.of("a-host-with-a-long-name", "b", "c")) {
        storage.saveState(state.withAttachment(hostId, 1));

        assertEquals(state.withAttachment(hostId, 1), VolumeStateFile.readState(stateFile));
        assertEquals(expectedInodes, Set.of(getInode(stateFile), getInode(spareFile)));
      }
      storage.deleteVolume("vol-0-1");
    }
    assertEquals(List.of(), Directories.listFiles(directory.resolve("volumes")));
  }

  @Test
  void quarantinesOnlyTheVolumeWhoseStateFileIsUnreadable() throws IOException {
    VolumeState intactState = createState("vol-0-2", 1 << 20);
    try (var loops = new ConnectionLoops(new Object());
        var storage = new FileVolumeStorage(directory, loops, true)) {
      storage.saveState(createState("vol-0-1", 1 << 20));
      storage.saveState(intactState);
    }
    // A directory can be opened, and each read of it fails.
    Files.delete(directory.resolve("volumes/vol-0-1.state"));
    Files.createDirectory(directory.resolve("volumes/vol-0-1.state"));

    try (var loops = new ConnectionLoops(new Object());
        var storage = new FileVolumeStorage(directory, loops, true)) {
      assertEquals(List.of(intactState), storage.loadVolumes());
    }
    assertTrue(Files.exists(directory.resolve("damaged/vol-0-1.data")));
  }

  @Test
  void reportsAFailedReadButNotTheReadOfADeletedVolume() throws IOException {
    try (var loops = new ConnectionLoops(new Object());
        var storage = new FileVolumeStorage(directory, loops, true)) {
      storage.saveState(createState("vol-0-1", 1 << 20));
      storage.saveState(createState("vol-0-2", 1 << 20));
      storage.deleteVolume("vol-0-1");
      Files.write(directory.resolve("volumes/vol-0-2.data"), new byte[0]);

      assertThrows(CompletionException.class, storage.readBlocks("vol-0-1", 0, 4096)::join);
      assertEquals("", storage.describeDisk().problem());
      assertThrows(CompletionException.class, storage.readBlocks("vol-0-2", 0, 4096)::join);
      assertTrue(storage.describeDisk().problem().startsWith("A read of volumeId=vol-0-2 in "));
    }
  }

  private static Object getInode(Path file) throws IOException {
    return Files.getAttribute(file, "unix:ino");
  }

  private static VolumeState createState(String volumeId, long capacityBytes) {
    return new VolumeState(volumeId, "token", capacityBytes, Map.of(), Reservation.NONE);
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
