package io.tidelog.system.upgrade;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * The data directories of a local cluster as a ZIP file. Volumes are mostly zeros, whose deflated
 * form still repeats, so the file is compressed a second time.
 */
final class ClusterArchive {
  private static final byte[] ZERO_BLOCK = new byte[1 << 16];

  private ClusterArchive() {}

  static void writeArchive(Path clusterDirectory, Path archive) throws IOException {
    try (var output = new ZipOutputStream(new GZIPOutputStream(Files.newOutputStream(archive)));
        Stream<Path> files = Files.walk(clusterDirectory)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        String name = clusterDirectory.relativize(file).toString();
        if (name.matches("nodes/[^/]+/data/.+")) {
          output.putNextEntry(new ZipEntry(name));
          Files.copy(file, output);
        }
      }
    }
  }

  /** Extracts the files as sparse files. */
  static void extractArchive(Path archive, Path clusterDirectory) throws IOException {
    try (var input = new ZipInputStream(new GZIPInputStream(Files.newInputStream(archive)))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path path = clusterDirectory.resolve(entry.getName());
        Files.createDirectories(path.getParent());
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          for (byte[] block = input.readNBytes(ZERO_BLOCK.length);
              block.length > 0;
              block = input.readNBytes(ZERO_BLOCK.length)) {
            if (Arrays.equals(block, ZERO_BLOCK)) {
              file.seek(file.getFilePointer() + block.length);
            } else {
              file.write(block);
            }
          }
          file.setLength(file.getFilePointer());
        }
      }
    }
  }
}
