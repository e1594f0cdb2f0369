package io.tidelog.controller.backup;

import io.netty.buffer.ByteBufInputStream;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.ObjectListings;
import io.tidelog.cloud.object.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The controller's snapshots in the bucket, as {@code controller-backups/CLUSTER/VERSION}. An
 * object is a gzip stream, which has a checksum, of an 8-byte wall time and the snapshot.
 * Thread-safe.
 */
public final class BackupStore {
  /** A stored backup. */
  public record Entry(String clusterId, long version, long sizeBytes) {
    public String getKey() {
      return PREFIX + clusterId + "/" + HexFormat.of().toHexDigits(version);
    }
  }

  /** The content of a backup. */
  public record Backup(long timeMs, byte[] snapshot) {}

  private static final String PREFIX = "controller-backups/";
  private static final Pattern KEY = Pattern.compile(PREFIX + "([\\w-]+)/([0-7][0-9a-f]{15})");

  private final ObjectStore store;
  private final Executor executor;

  /** {@code executor} runs the compression. */
  public BackupStore(ObjectStore store, Executor executor) {
    this.store = store;
    this.executor = executor;
  }

  /** Stores a backup, and then deletes the cluster's earlier ones. */
  CompletableFuture<Void> replaceBackup(String clusterId, long version, Backup backup) {
    String key = new Entry(clusterId, version, 0).getKey();
    return CompletableFuture.supplyAsync(() -> compressBackup(backup), executor)
        .thenCompose(content -> store.putObject(key, new ByteArrayBody(content)))
        .thenCompose(_ -> store.listObjects(PREFIX + clusterId + "/", null))
        .thenCompose(
            page -> {
              List<String> earlierKeys =
                  page.objects().stream()
                      .map(ObjectStore.ObjectSummary::key)
                      .filter(other -> other.compareTo(key) < 0)
                      .toList();
              return earlierKeys.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : store.deleteObjects(earlierKeys);
            });
  }

  /** Returns the backups of every cluster in the bucket, each cluster's in version order. */
  public CompletableFuture<List<Entry>> listBackups() {
    List<Entry> entries = new ArrayList<>();
    return ObjectListings.visitObjects(
            store,
            PREFIX,
            Runnable::run,
            object -> {
              Matcher key = KEY.matcher(object.key());
              if (key.matches()) {
                entries.add(
                    new Entry(key.group(1), Long.parseLong(key.group(2), 16), object.sizeBytes()));
              }
            })
        .thenApply(_ -> entries);
  }

  /** Fails with UncheckedIOException if the object is damaged. */
  public CompletableFuture<Backup> readBackup(Entry entry) {
    return store
        .readRange(entry.getKey(), 0, Math.toIntExact(entry.sizeBytes()))
        .thenApplyAsync(
            content -> {
              try (var stored = new ByteBufInputStream(content, true);
                  var input = new DataInputStream(new GZIPInputStream(stored))) {
                return new Backup(input.readLong(), input.readAllBytes());
              } catch (IOException e) {
                throw new UncheckedIOException(
                    "The backup " + entry.getKey() + " is damaged: " + e.getMessage(), e);
              }
            },
            executor);
  }

  private static byte[] compressBackup(Backup backup) {
    var content = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(new GZIPOutputStream(content))) {
      output.writeLong(backup.timeMs());
      output.write(backup.snapshot());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return content.toByteArray();
  }
}
