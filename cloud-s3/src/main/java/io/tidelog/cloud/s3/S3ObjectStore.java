package io.tidelog.cloud.s3;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStore.ObjectPage;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.common.settings.Settings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An {@link ObjectStore} on one or more S3 endpoints, over which keys are hashed. Each instance has
 * its own threads and connections, so uploads and cold reads isolate themselves by using two.
 */
public final class S3ObjectStore implements ObjectStore {
  private static final int MAX_QUEUED_REQUEST_COUNT = 4096;

  private final ServerTraits server = new ServerTraits();
  private final S3Clients clients;
  private final boolean deletesVersions;
  private final TransferClient transfers;
  private final SdkRequestClient sdkRequests;

  /**
   * Validates the settings, and connects to nothing yet.
   *
   * @param name the prefix of the thread names
   * @param maxConcurrency the number of transfers in flight to each endpoint, and of other requests
   */
  public S3ObjectStore(Settings settings, String name, int maxConcurrency) {
    clients = new S3Clients(settings);
    String bucket = settings.getValue(ObjectStoreSettings.BUCKET);
    deletesVersions = settings.getValue(ObjectStoreSettings.DELETE_VERSIONS);
    transfers = new TransferClient(clients, bucket, name, maxConcurrency, MAX_QUEUED_REQUEST_COUNT);
    sdkRequests =
        new SdkRequestClient(
            clients, server, bucket, name, maxConcurrency, MAX_QUEUED_REQUEST_COUNT);
  }

  @Override
  public CompletableFuture<Void> putObject(String key, ObjectBody body) {
    return startUpload(key, body, Map.of());
  }

  @Override
  public CompletableFuture<Void> putObjectIfAbsent(String key, ObjectBody body) {
    return startUpload(key, body, Map.of("If-None-Match", "*"));
  }

  @Override
  public CompletableFuture<String> readEntityTag(String key) {
    var download = new RangeDownload(server, key, 0, 1);
    return transfers
        .startTransfer(download)
        .thenAccept(ByteBuf::release)
        .thenApply(_ -> download.getEntityTag());
  }

  @Override
  public CompletableFuture<Void> replaceObject(String key, ObjectBody body, String entityTag) {
    return startUpload(key, body, Map.of("If-Match", entityTag));
  }

  private CompletableFuture<Void> startUpload(
      String key, ObjectBody body, Map<String, String> preconditions) {
    return transfers.startTransfer(
        new ObjectUpload(server, key, body, transfers.getMinPacingRate(), preconditions));
  }

  @Override
  public CompletableFuture<ByteBuf> readRange(String key, long position, int sizeBytes) {
    // S3 ignores a malformed range and returns the whole object.
    return position < 0 || sizeBytes <= 0
        ? CompletableFuture.failedFuture(
            new ObjectStoreException(
                Kind.INVALID_RANGE,
                "Invalid range: position=" + position + ", sizeBytes=" + sizeBytes,
                null))
        : transfers.startTransfer(new RangeDownload(server, key, position, sizeBytes));
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    return sdkRequests.deleteObjects(keys, deletesVersions);
  }

  @Override
  public CompletableFuture<Void> deleteReplacedVersions(String key) {
    return deletesVersions && server.isVersioned()
        ? sdkRequests.deleteReplacedVersions(key)
        : CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<ObjectPage> listObjects(
      String prefix, @Nullable String continuationToken) {
    return sdkRequests.listObjects(prefix, continuationToken);
  }

  @Override
  public int getEndpointCount() {
    return clients.getEndpoints().size();
  }

  @Override
  public int getEndpointIndex(String key) {
    return clients.getEndpointIndex(key);
  }

  /** Fails queued requests and aborts those in flight. */
  @Override
  public void close() {
    sdkRequests.close();
    transfers.close();
  }
}
