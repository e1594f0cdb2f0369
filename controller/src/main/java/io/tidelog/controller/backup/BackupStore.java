package io.tidelog.controller.backup;

import io.netty.buffer.ByteBufInputStream;
import io.tidelog.cloud.object.BucketMarkers;
import io.tidelog.cloud.object.BucketProbes;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.ObjectListings;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStore.ObjectSummary;
import io.tidelog.common.Completions;
import io.tidelog.metadata.state.SnapshotImage;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The controller's snapshots in the bucket, as {@code controller-backups/CLUSTER/VERSION}, and the
 * first snapshot of each generation as {@code controller-generations/NUMBER}, which is never
 * deleted. An object is a gzip stream, which has a checksum, of an 8-byte wall time and the
 * snapshot. The key {@code controller-positions/CLUSTER/INDEX} names a recent decision, which a
 * restore must reach. Thread-safe.
 */
public final class BackupStore {
  /** A stored backup. */
  public record Entry(String clusterId, long version, long sizeBytes) {
    public String getKey() {
      return PREFIX + clusterId + "/" + HexFormat.of().toHexDigits(version);
    }

    public ObjectSummary getObject() {
      return new ObjectSummary(getKey(), sizeBytes);
    }
  }

  /** The content of a backup. */
  public record Backup(long timeMs, byte[] snapshot) {}

  private static final String PREFIX = BucketMarkers.BACKUP_PREFIX;
  private static final Pattern KEY = Pattern.compile(PREFIX + "([\\w-]+)/([0-7][0-9a-f]{15})");

  private static final String POSITION_PREFIX = "controller-positions/";
  private static final Pattern INDEX = Pattern.compile("[0-7][0-9a-f]{15}");
  private static final String GENERATION_PREFIX = "controller-generations/";
  private static final Pattern GENERATION_KEY =
      Pattern.compile(GENERATION_PREFIX + "(0|[1-9][0-9]{0,8})");
  private static final Pattern LOG_OBJECT_KEY = Pattern.compile("[\\w-]{22}/log/[0-9a-f]{2,}/.+");

  private final ObjectStore store;
  private final Executor executor;
  private final IntFunction<CompletableFuture<Void>> verifyEndpoint;

  /** {@code executor} encodes and compresses. */
  public BackupStore(ObjectStore store, Executor executor) {
    this(store, executor, _ -> CompletableFuture.completedFuture(null));
  }

  private BackupStore(
      ObjectStore store, Executor executor, IntFunction<CompletableFuture<Void>> verifyEndpoint) {
    this.store = store;
    this.executor = executor;
    this.verifyEndpoint = verifyEndpoint;
  }

  /** Returns a store that replaces no backup in a copy of the bucket. See {@link BucketProbes}. */
  public BackupStore withProbes(Function<String, CompletableFuture<Boolean>> isProbeMissing) {
    return new BackupStore(
        store, executor, new BucketProbes(store, isProbeMissing)::verifyEndpoint);
  }

  ObjectStore getObjectStore() {
    return store;
  }

  /**
   * Stores a backup, and then deletes the cluster's earlier backups, but no other key. Fails unless
   * every endpoint has the cluster's marker.
   */
  CompletableFuture<Void> replaceBackup(
      String clusterId, long version, long timeMs, SnapshotImage snapshot) {

    var markers = new BucketMarkers(store, clusterId);
    return markers
        .findMissingMarkers()
        .thenAccept(
            missing -> {
              if (!missing.isEmpty()) {
                throw markers.createMissingMarkerError(missing.getFirst());
              }
            })
        .thenCompose(
            _ ->
                Completions.awaitAll(
                    IntStream.range(0, store.getEndpointCount()).mapToObj(verifyEndpoint).toList()))
        .thenApplyAsync(_ -> compressBackup(timeMs, snapshot), executor)
        .thenCompose(content -> replaceIndexedObject(PREFIX + clusterId + "/", version, content));
  }

  /** Each index has its own key, so that a former leader's late PUT does not lower it. */
  CompletableFuture<Void> storeLastIndex(String clusterId, long index) {
    return replaceIndexedObject(POSITION_PREFIX + clusterId + "/", index, new byte[1]);
  }

  /** Returns the index of an entry that has taken effect, or 0. */
  public CompletableFuture<Long> readLastIndex(String clusterId) {
    return listIndexes(POSITION_PREFIX + clusterId + "/")
        .thenApply(indexes -> indexes.stream().reduce(0L, Math::max));
  }

  private CompletableFuture<Void> replaceIndexedObject(String prefix, long index, byte[] content) {
    return store
        .putObject(prefix + HexFormat.of().toHexDigits(index), new ByteArrayBody(content))
        .thenCompose(_ -> listIndexes(prefix))
        .thenCompose(
            indexes -> {
              List<String> earlierKeys =
                  indexes.stream()
                      .filter(other -> other < index)
                      .map(other -> prefix + HexFormat.of().toHexDigits(other))
                      .toList();
              return earlierKeys.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : store.deleteObjects(earlierKeys);
            });
  }

  private CompletableFuture<List<Long>> listIndexes(String prefix) {
    return store
        .listObjects(prefix, null)
        .thenApply(
            page ->
                page.objects().stream()
                    .map(object -> object.key().substring(prefix.length()))
                    .filter(INDEX.asMatchPredicate())
                    .map(HexFormat::fromHexDigitsToLong)
                    .toList());
  }

  /** See {@link BucketProbes#isProbeMissing}. An invalid {@code key} only fails the future. */
  public CompletableFuture<Boolean> isProbeMissing(String clusterId, String key) {
    return CompletableFuture.completedFuture(new BucketMarkers(store, clusterId))
        .thenCompose(bucket -> BucketProbes.isProbeMissing(bucket, key));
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

  /**
   * Returns whether a backup of another size now has the key of {@code object}. A leader that
   * repeats a PUT writes the same version with a later time.
   */
  public CompletableFuture<Boolean> isReplaced(ObjectSummary object) {
    return listBackups()
        .thenApply(
            entries ->
                entries.stream()
                    .anyMatch(
                        entry ->
                            entry.getKey().equals(object.key())
                                && entry.sizeBytes() != object.sizeBytes()));
  }

  /** Returns the first snapshot of each generation by its number. */
  public CompletableFuture<NavigableMap<Long, ObjectSummary>> listGenerations() {
    NavigableMap<Long, ObjectSummary> objectsByNumber = new TreeMap<>();
    return ObjectListings.visitObjects(
            store,
            GENERATION_PREFIX,
            Runnable::run,
            object -> {
              Matcher key = GENERATION_KEY.matcher(object.key());
              if (key.matches()) {
                objectsByNumber.put(Long.parseLong(key.group(1)), object);
              }
            })
        .thenApply(_ -> objectsByNumber);
  }

  /**
   * Stores the first snapshot of a generation unless one exists, and returns the stored one. Fails
   * if another put wins meanwhile; a repetition then returns the winner's snapshot.
   */
  public CompletableFuture<Backup> putGenerationIfAbsent(long number, Backup backup) {
    return listGenerations()
        .thenCompose(
            objectsByNumber -> {
              ObjectSummary existing = objectsByNumber.get(number);
              return existing != null
                  ? readBackup(existing)
                  : CompletableFuture.supplyAsync(
                          () ->
                              compressBackup(
                                  backup.timeMs(), output -> output.write(backup.snapshot())),
                          executor)
                      .thenCompose(
                          content ->
                              store.putObjectIfAbsent(
                                  GENERATION_PREFIX + number, new ByteArrayBody(content)))
                      .thenApply(_ -> backup);
            });
  }

  /**
   * Returns a key with any cluster's records, if the first page of the bucket's listing has one.
   */
  public CompletableFuture<Optional<String>> findLogObjectKey() {
    return store
        .listObjects("", null)
        .thenApply(
            page ->
                page.objects().stream()
                    .map(ObjectSummary::key)
                    .filter(LOG_OBJECT_KEY.asMatchPredicate())
                    .findFirst());
  }

  /**
   * Fails with UncheckedIOException if the object is damaged. Its message identifies the bytes that
   * were read.
   */
  public CompletableFuture<Backup> readBackup(ObjectSummary object) {
    return store
        .readRange(object.key(), 0, Math.toIntExact(object.sizeBytes()))
        .thenApplyAsync(
            content -> {
              var checksum = new CRC32C();
              checksum.update(content.nioBuffer());
              try (var stored = new ByteBufInputStream(content, true);
                  var input = new DataInputStream(new GZIPInputStream(stored))) {
                return new Backup(input.readLong(), input.readAllBytes());
              } catch (IOException e) {
                throw new UncheckedIOException(
                    "The backup %s with crc32c=%08x is damaged: %s"
                        .formatted(object.key(), checksum.getValue(), e.getMessage()),
                    e);
              }
            },
            executor);
  }

  private static byte[] compressBackup(long timeMs, SnapshotImage snapshot) {
    var content = new ByteArrayOutputStream();
    try (var output =
        new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(content)))) {
      output.writeLong(timeMs);
      snapshot.writeSnapshot(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return content.toByteArray();
  }
}
