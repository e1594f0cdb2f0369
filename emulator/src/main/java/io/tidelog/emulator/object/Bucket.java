package io.tidelog.emulator.object;

import static io.tidelog.common.files.Directories.listFiles;
import static io.tidelog.common.files.Directories.syncDirectory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.common.files.Directories;
import io.tidelog.emulator.object.ObjectFile.Metadata;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one service node. Thread-safe. A file is named by the SHA-256 of its key, so no
 * key can address another path. It is written under {@code uploads/} and renamed when durable.
 */
final class Bucket {
  /** An object's content as of the call; it stays readable if the key is replaced or deleted. */
  record OpenObject(Metadata metadata, FileChannel content) {}

  /** S3 orders keys by their UTF-8 bytes. */
  private static final Comparator<String> KEY_ORDER =
      Comparator.comparing(key -> key.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

  private final Path objectDirectory;
  private final Path uploadDirectory;

  @GuardedBy("this")
  private final TreeMap<String, Metadata> metadataByKey = new TreeMap<>(KEY_ORDER);

  @GuardedBy("this")
  private long storedBytes;

  Bucket(Path directory) throws IOException {
    objectDirectory = Directories.createDirectory(directory.resolve("objects"));
    uploadDirectory = Directories.createDirectory(directory.resolve("uploads"));

    for (Path file : listFiles(uploadDirectory)) {
      Files.delete(file);
    }
    for (Path file : listFiles(objectDirectory)) {
      addToIndex(ObjectFile.readMetadata(file));
    }
  }

  Path allocateUploadPath() {
    return uploadDirectory.resolve(UUID.randomUUID().toString());
  }

  /**
   * Publishes a durable upload atomically.
   *
   * @param precondition receives the key's current metadata or null, and throws to refuse
   */
  void commitUpload(Path uploadFile, Metadata metadata, Consumer<@Nullable Metadata> precondition)
      throws IOException {
    synchronized (this) {
      precondition.accept(metadataByKey.get(metadata.key()));
      Files.move(uploadFile, getPath(metadata.key()), StandardCopyOption.ATOMIC_MOVE);
      addToIndex(metadata);
    }
    syncDirectory(objectDirectory);
  }

  /** The caller closes the content. */
  synchronized OpenObject openObject(String key) throws IOException {
    Metadata metadata = metadataByKey.get(key);
    if (metadata == null) {
      throw S3Error.ofMissingKey();
    }
    return new OpenObject(metadata, FileChannel.open(getPath(key)));
  }

  void deleteObjects(List<String> keys, Consumer<@Nullable Metadata> precondition)
      throws IOException {
    for (String key : keys) {
      // Freeing a large file's blocks is slow, so it happens outside the lock.
      Path deletedFile = allocateUploadPath();
      synchronized (this) {
        Metadata metadata = metadataByKey.get(key);
        precondition.accept(metadata);
        if (metadata == null) {
          continue;
        }
        Files.move(getPath(key), deletedFile, StandardCopyOption.ATOMIC_MOVE);
        metadataByKey.remove(key);
        storedBytes -= metadata.sizeBytes();
      }
      Files.delete(deletedFile);
    }
    syncDirectory(objectDirectory);
  }

  synchronized List<Metadata> listObjects(String prefix, String startAfter, int maxCount) {
    var remaining =
        KEY_ORDER.compare(startAfter, prefix) < 0
            ? metadataByKey.tailMap(prefix, true)
            : metadataByKey.tailMap(startAfter, false);
    var objects = new ArrayList<Metadata>();
    for (Metadata metadata : remaining.values()) {
      if (objects.size() == maxCount || !metadata.key().startsWith(prefix)) {
        break;
      }
      objects.add(metadata);
    }
    return objects;
  }

  synchronized long getObjectCount() {
    return metadataByKey.size();
  }

  synchronized long getStoredBytes() {
    return storedBytes;
  }

  private synchronized void addToIndex(Metadata metadata) {
    Metadata previous = metadataByKey.put(metadata.key(), metadata);
    storedBytes += metadata.sizeBytes() - (previous == null ? 0 : previous.sizeBytes());
  }

  private Path getPath(String key) {
    return objectDirectory.resolve(Digests.computeSha256Hex(key));
  }
}
