package io.tidelog.volumeservice;

import io.tidelog.common.files.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The random id of a data directory, which reveals that two addresses reach the same disk. */
final class DiskIdentity {
  private static final Logger LOG = LoggerFactory.getLogger(DiskIdentity.class);

  private DiskIdentity() {}

  /**
   * Returns the stored id, or stores a new one. A full or failing disk must still serve its
   * volumes, and gets an id that lasts for this process.
   */
  static String loadDiskId(Path dataDirectory) {
    Path file = dataDirectory.resolve("disk-id");
    try {
      return UUID.fromString(Files.readString(file).strip()).toString();
    } catch (NoSuchFileException e) {
      LOG.debug("{} does not exist yet", file);
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Replacing the unreadable {}: {}", file, e.toString());
    }
    String diskId = UUID.randomUUID().toString();
    try {
      Files.writeString(
          file,
          diskId + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Directories.syncDirectory(dataDirectory);
    } catch (IOException e) {
      LOG.warn("Cannot store diskId={} in {}: {}", diskId, file, e.toString());
    }
    return diskId;
  }
}
