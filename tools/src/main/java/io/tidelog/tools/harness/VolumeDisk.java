package io.tidelog.tools.harness;

import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.volume.BlockVolume;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Random;
import org.apache.kafka.common.utils.Utils;

/** Changes the disk of a local volume service. All changes kill its process first. */
public record VolumeDisk(LocalNode service) {
  private static final long MAX_DAMAGED_PREFIX_BYTES = 256L << 20;
  private static final int MAX_DAMAGE_GAP_BLOCK_COUNT = 40;

  /** Pauses the service while it copies the disk for {@link #revertDisk}. */
  public void saveDisk() {
    deleteDirectory(getSavedDirectory());
    service.pauseProcess();
    try {
      Sandbox.runCommand("cp", "-rp", service.getDataDirectory(), getSavedDirectory());
    } finally {
      service.resumeProcess();
    }
  }

  public void emptyDisk() {
    service.killProcess();
    deleteDirectory(service.getDataDirectory());
  }

  public void revertDisk() {
    emptyDisk();
    Sandbox.runCommand("mv", getSavedDirectory(), service.getDataDirectory());
  }

  /** Inverts one bit in about every 20th written block at the start of each volume. */
  public void damageDisk(Random random) throws IOException {
    service.killProcess();
    try (var paths =
        Files.newDirectoryStream(service.getDataDirectory().resolve("volumes"), "*.data")) {
      for (Path path : paths) {
        damageFile(path, random);
      }
    }
  }

  public static void deleteDirectory(Path directory) {
    try {
      Utils.delete(directory.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getSavedDirectory() {
    return service.getLogFile().resolveSibling("data.saved");
  }

  private static void damageFile(Path path, Random random) throws IOException {
    var block = new byte[BlockVolume.BLOCK_SIZE_BYTES];
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long blockCount = Math.min(file.length(), MAX_DAMAGED_PREFIX_BYTES) / block.length;
      for (long index = random.nextInt(4);
          index < blockCount;
          index += random.nextInt(1, MAX_DAMAGE_GAP_BLOCK_COUNT)) {
        file.seek(index * block.length);
        file.readFully(block);
        int usedSizeBytes = BitSet.valueOf(block).length() / Byte.SIZE;
        if (usedSizeBytes > 0) {
          block[random.nextInt(usedSizeBytes)] ^= 1;
          file.seek(index * block.length);
          file.write(block);
        }
      }
    }
  }
}
