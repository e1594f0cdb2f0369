package io.tidelog.cloud.s3;

import static io.tidelog.common.Invariants.checkState;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.cloud.object.ObjectStore.ObjectPage;
import io.tidelog.cloud.object.ObjectStore.ObjectSummary;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/**
 * Lists and deletes objects with the AWS SDK's blocking clients, on its own threads. Thread-safe.
 */
final class SdkRequestClient implements AutoCloseable {
  private record Connections(SdkHttpClient httpClient, List<S3Client> clientByEndpoint) {}

  /**
   * S3 accepts 1,000 keys, but a server does one durable write for each, and may send nothing until
   * the last. With this count, a request meets object.timeout.ms on a server whose PUTs are slow,
   * and a server that hangs is still detected after one timeout.
   */
  private static final int MAX_DELETED_COUNT = 32;

  private final S3Clients clients;
  private final ServerTraits server;
  private final String bucket;
  private final ThreadPoolExecutor executor;

  @GuardedBy("this")
  private @Nullable Connections connections;

  SdkRequestClient(
      S3Clients clients,
      ServerTraits server,
      String bucket,
      String name,
      int threadCount,
      int maxQueuedCount) {
    this.clients = clients;
    this.server = server;
    this.bucket = bucket;
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            5,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(maxQueuedCount),
            Thread.ofPlatform().daemon().name(name + "-", 0).factory());
    executor.allowCoreThreadTimeOut(true);
  }

  CompletableFuture<Void> deleteObjects(List<String> keys, boolean deletesVersions) {
    List<String> copiedKeys = List.copyOf(keys);
    return submitRequest(
        "DELETE keyCount=" + keys.size(),
        () -> {
          copiedKeys.stream()
              .collect(Collectors.groupingBy(this::getClient))
              .forEach(
                  (client, endpointKeys) ->
                      endpointKeys.stream()
                          .gather(Gatherers.windowFixed(MAX_DELETED_COUNT))
                          .forEach(batch -> deleteFromEndpoint(client, batch, deletesVersions)));
          return null;
        });
  }

  CompletableFuture<Void> deleteReplacedVersions(String key) {
    return submitRequest(
        "DELETE of the versions of key=" + key,
        () -> {
          deleteVersions(getClient(key), key, /* keepsLatest= */ true);
          return null;
        });
  }

  /** The continuation token is the last key up to which every endpoint has been listed. */
  CompletableFuture<ObjectPage> listObjects(String prefix, @Nullable String continuationToken) {
    return submitRequest(
        "LIST prefix=" + prefix,
        () -> {
          var summaryByKey = new TreeMap<String, ObjectSummary>();
          String lastKey = null;
          for (S3Client client : getConnections().clientByEndpoint()) {
            ListObjectsV2Response page = listEndpoint(client, prefix, continuationToken);
            page.contents()
                .forEach(
                    object ->
                        summaryByKey.put(
                            object.key(), new ObjectSummary(object.key(), object.size())));
            if (page.isTruncated()
                && (lastKey == null || page.contents().getLast().key().compareTo(lastKey) < 0)) {
              lastKey = page.contents().getLast().key();
            }
          }
          return new ObjectPage(
              List.copyOf(
                  (lastKey == null ? summaryByKey : summaryByKey.headMap(lastKey, true)).values()),
              lastKey);
        });
  }

  /** Fails queued requests and aborts those in flight. */
  @Override
  public synchronized void close() {
    executor.shutdown();
    if (connections != null) {
      connections.clientByEndpoint().forEach(S3Client::close);
      connections.httpClient().close();
    }
  }

  /**
   * A delete marker hides the key from listings, so a crash after it would leave versions that no
   * orphan scan finds. A bucket that is known to keep versions therefore gets none.
   */
  private void deleteFromEndpoint(S3Client client, List<String> keys, boolean deletesVersions) {
    if (!deletesVersions || !server.isVersioned()) {
      List<ObjectIdentifier> identifiers =
          keys.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList();
      if (deleteIdentifiers(client, identifiers).stream()
          .anyMatch(deleted -> Boolean.TRUE.equals(deleted.deleteMarker()))) {
        server.markAsVersioned();
      }
    }
    if (deletesVersions && server.isVersioned()) {
      keys.forEach(key -> deleteVersions(client, key, /* keepsLatest= */ false));
    }
  }

  /** Deletes the versions of {@code key}, and then its delete markers. */
  private void deleteVersions(S3Client client, String key, boolean keepsLatest) {
    List<ListObjectVersionsResponse> pages =
        client
            .listObjectVersionsPaginator(
                request ->
                    request.bucket(bucket).prefix(key).overrideConfiguration(createDeadline()))
            .stream()
            .toList();
    Stream.concat(
            pages.stream()
                .flatMap(page -> page.versions().stream())
                .filter(
                    version -> version.key().equals(key) && !(keepsLatest && version.isLatest()))
                .map(version -> version.versionId()),
            pages.stream()
                .flatMap(page -> page.deleteMarkers().stream())
                .filter(marker -> marker.key().equals(key))
                .map(marker -> marker.versionId()))
        .map(versionId -> ObjectIdentifier.builder().key(key).versionId(versionId).build())
        .gather(Gatherers.windowFixed(MAX_DELETED_COUNT))
        .forEach(identifiers -> deleteIdentifiers(client, identifiers));
  }

  private List<DeletedObject> deleteIdentifiers(
      S3Client client, List<ObjectIdentifier> identifiers) {
    DeleteObjectsResponse response =
        client.deleteObjects(
            request ->
                request
                    .bucket(bucket)
                    .overrideConfiguration(createDeadline())
                    .delete(delete -> delete.objects(identifiers)));
    List<S3Error> errors = response.errors();
    if (!errors.isEmpty()) {
      throw new ObjectStoreException(
          S3Errors.classifyError(
              response.sdkHttpResponse().statusCode(),
              String.valueOf(errors.getFirst().code()),
              Set.of()),
          "DELETE failed for %d keys, first: %s".formatted(errors.size(), errors.getFirst()),
          null);
    }
    return response.deleted();
  }

  /** Returns the first page that has a key or is the last: S3 may truncate an empty page. */
  private ListObjectsV2Response listEndpoint(
      S3Client client, String prefix, @Nullable String startAfter) {
    var request =
        ListObjectsV2Request.builder()
            .bucket(bucket)
            .prefix(prefix)
            .startAfter(startAfter)
            .overrideConfiguration(createDeadline());
    ListObjectsV2Response page = client.listObjectsV2(request.build());
    while (page.isTruncated() && page.contents().isEmpty()) {
      page = client.listObjectsV2(request.continuationToken(page.nextContinuationToken()).build());
    }
    return page;
  }

  /** Creates the SDK's clients on first use: a store that only transfers never needs them. */
  private synchronized Connections getConnections() {
    checkState(!executor.isShutdown(), "The object store client is closed");
    if (connections == null) {
      SdkHttpClient httpClient =
          clients.createHttpClient(executor.getMaximumPoolSize() * clients.getEndpoints().size());
      connections =
          new Connections(
              httpClient,
              clients.getEndpoints().stream()
                  .map(endpoint -> clients.createS3Client(endpoint, httpClient))
                  .toList());
    }
    return connections;
  }

  private S3Client getClient(String key) {
    return getConnections().clientByEndpoint().get(clients.getEndpointIndex(key));
  }

  /** The socket timeout covers neither a blocked write nor a body that arrives slowly. */
  private AwsRequestOverrideConfiguration createDeadline() {
    return AwsRequestOverrideConfiguration.builder().apiCallTimeout(clients.getTimeout()).build();
  }

  private <T> CompletableFuture<T> submitRequest(
      String description, Supplier<@Nullable T> request) {
    var result = new CompletableFuture<T>();
    try {
      executor.execute(
          () -> {
            try {
              if (executor.isShutdown() || result.isDone()) {
                throw new ObjectStoreException(
                    Kind.UNAVAILABLE, description + " was cancelled", null);
              }
              result.complete(request.get());
            } catch (RuntimeException | OutOfMemoryError e) {
              result.completeExceptionally(classifyFailure(description, e));
            }
          });
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(
          new ObjectStoreException(
              executor.isShutdown() ? Kind.UNAVAILABLE : Kind.THROTTLED,
              description + " was not queued",
              e));
    }
    return result;
  }

  private static ObjectStoreException classifyFailure(String description, Throwable failure) {
    if (failure instanceof ObjectStoreException classified) {
      return classified;
    }
    if (failure instanceof AwsServiceException response) {
      // Ceph sends no message, and the SDK's message omits the code.
      String errorCode =
          response.awsErrorDetails() == null
              ? ""
              : String.valueOf(response.awsErrorDetails().errorCode());
      return new ObjectStoreException(
          response.isThrottlingException()
              ? Kind.THROTTLED
              : S3Errors.classifyError(response.statusCode(), errorCode, Set.of()),
          description + " failed: " + errorCode + " " + failure.getMessage(),
          failure);
    }
    return new ObjectStoreException(
        Kind.UNAVAILABLE, description + " failed: " + failure.getMessage(), failure);
  }
}
