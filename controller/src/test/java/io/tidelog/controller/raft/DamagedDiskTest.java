package io.tidelog.controller.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.controller.QuorumFixtures;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A member with one damaged or missing file either refuses to start or rejoins completely. */
@Execution(ExecutionMode.CONCURRENT)
class DamagedDiskTest {
  private static final int BITS_PER_FILE = Integer.getInteger("damage.bits.per.file", 2);
  private static final int TERM_COUNT = 3;
  private static final int KEYS_PER_TERM = 20;
  private static final int DELETED = -1;

  @TempDir Path directory;

  @TestFactory
  List<DynamicTest> refusesToStartOrRejoins() throws IOException {
    List<Path> disks = createDisks();
    Path disk = disks.getFirst();
    var random = new SplittableRandom(1);
    List<DynamicTest> tests = new ArrayList<>();
    try (Stream<Path> tree = Files.walk(disk)) {
      for (Path file : tree.filter(Files::isRegularFile).sorted().toList()) {
        int bitCount = BitSet.valueOf(Files.readAllBytes(file)).length();
        // Bit 7 makes the first character of a text file invalid.
        IntStream.concat(IntStream.of(DELETED, 7), random.ints(BITS_PER_FILE, 0, bitCount))
            .forEach(
                bitIndex ->
                    tests.add(
                        DynamicTest.dynamicTest(
                            file.getFileName() + " bitIndex=" + bitIndex,
                            () -> checkDamage(disks, disk.relativize(file), bitIndex))));
      }
    }
    return tests;
  }

  @Test
  void rejoinsIfDamageEndsTheLogBeforeTheSnapshot() throws IOException {
    try (var quorum = new TestQuorum(directory, 3)) {
      quorum.startMembers(0, 1, 2);
      for (int index = 0; index < TERM_COUNT * KEYS_PER_TERM; index++) {
        quorum.commitKey("key" + index, 0);
        quorum.awaitKey("key" + index);
      }
      quorum.stopMembers(0);
      try (Stream<Path> files =
          Files.list(RatisInternals.getLogDirectory(quorum.getDirectory(0)))) {
        for (Path file : files.toList()) {
          int position = Files.readString(file, StandardCharsets.ISO_8859_1).indexOf("key2");
          if (position >= 0) {
            damageFile(file, position * Byte.SIZE);
          }
        }
      }
      for (String key : List.of("rejoined", "restarted")) {
        quorum.startMembers(0);
        quorum.commitKey(key, 0);
        quorum.awaitKey(key);
        assertTrue(quorum.getMember(0).keys.contains("key2"));
        quorum.stopMembers(0);
      }
    }
  }

  /** Returns disks with two snapshots and a purged log. */
  private List<Path> createDisks() throws IOException {
    try (var quorum = new TestQuorum(directory, 3)) {
      for (int index = 0; index <= TERM_COUNT * KEYS_PER_TERM; index++) {
        if (index % KEYS_PER_TERM == 0) {
          quorum.close();
          quorum.startMembers(0, 1, 2);
        }
        quorum.commitKey("key" + index, 0);
        quorum.awaitKey("key" + index);
      }
      return List.of(quorum.copyDisk(0), quorum.copyDisk(1), quorum.copyDisk(2));
    }
  }

  private void checkDamage(List<Path> disks, Path relativeFile, int bitIndex) throws IOException {
    try (var quorum = new TestQuorum(directory, 3)) {
      for (int nodeId = 0; nodeId < disks.size(); nodeId++) {
        QuorumFixtures.copyTree(disks.get(nodeId), quorum.getDirectory(nodeId));
      }
      damageFile(quorum.getDirectory(0).resolve(relativeFile), bitIndex);
      try {
        quorum.startMembers(0);
      } catch (ConfigurationException e) {
        assertTrue(e.getMessage().contains("start this controller again"), e.getMessage());
        return;
      }
      quorum.startMembers(1, 2);
      quorum.awaitKey("key0");

      int leaderId = quorum.awaitLeader();
      quorum.stopMembers(leaderId == 0 ? 1 : leaderId);
      quorum.commitKey("last", 0);
      quorum.awaitKey("last");

      assertEquals(TERM_COUNT * KEYS_PER_TERM + 2, quorum.getMember(0).keys.size());
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("file=" + relativeFile.getFileName() + ", bitIndex=" + bitIndex, e);
    }
  }

  private static void damageFile(Path file, int bitIndex) throws IOException {
    if (bitIndex == DELETED) {
      Files.delete(file);
      return;
    }
    byte[] content = Files.readAllBytes(file);
    content[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    Files.write(file, content);
  }
}
