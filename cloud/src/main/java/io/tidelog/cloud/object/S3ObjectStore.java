package io.tidelog.cloud.object;

import static io.tidelog.common.Invariants.checkState;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.common.settings.Settings;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/**
 * An {@link ObjectStore} on one or more S3 endpoints, over which keys are hashed. Each instance has
 * its own threads and connections, so uploads and cold reads isolate themselves by using two.
 */
public final class S3ObjectStore implements ObjectStore {
  private static final int MAX_QUEUED_REQUEST_COUNT = 4096;
  private static final long MIN_BYTES_PER_SECOND = 2 << 20;

  private record Connections(SdkHttpClient httpClient, List<S3Client> clientByEndpoint) {}

  private final String bucket;
  private final Duration timeout;
  private final ThreadPoolExecutor executor;
  private final S3Clients factory;
  private final List<URI> endpoints;
  private final TransferClient transfers;
  private volatile boolean closed;

  @GuardedBy("this")
  private @Nullable Connections connections;

  /**
   * Validates the settings, and connects to nothing yet.
   *
   * @param name the prefix of the thread names
   * @param maxConcurrency the number of transfers in flight to each endpoint, and of other requests
   */
  public S3ObjectStore(Settings settings, String name, int maxConcurrency) {
    factory = new S3Clients(settings);
    bucket = settings.get(ObjectStoreSettings.BUCKET);
    timeout = factory.getTimeout();
    endpoints = factory.getEndpoints();
    transfers = new TransferClient(factory, bucket, name, maxConcurrency, MAX_QUEUED_REQUEST_COUNT);
    executor =
        new ThreadPoolExecutor(
            maxConcurrency,
            maxConcurrency,
            5,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT),
            Thread.ofPlatform().daemon().name(name + "-", 0).factory());
    executor.allowCoreThreadTimeOut(true);
  }

  @Override
  public CompletableFuture<Void> putObject(String key, ObjectBody body) {
    return startTransfer(new ObjectUpload(key, body));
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
        : startTransfer(new RangeDownload(key, position, sizeBytes));
  }

  private <T> CompletableFuture<T> startTransfer(Transfer<T> transfer) {
    return transfers.startTransfer(
        endpoints.get(getEndpointIndex(transfer.key)),
        transfer,
        timeout.plusMillis(transfer.sizeBytes * 1000 / MIN_BYTES_PER_SECOND));
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    List<String> copiedKeys = List.copyOf(keys);
    return submitRequest(
        "DELETE keyCount=" + keys.size(),
        () -> {
          copiedKeys.stream()
              .collect(Collectors.groupingBy(this::getClient))
              .forEach(this::deleteFromEndpoint);
          return null;
        });
  }

  private void deleteFromEndpoint(S3Client client, List<String> keys) {
    List<ObjectIdentifier> identifiers =
        keys.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList();
    List<S3Error> errors =
        client
            .deleteObjects(
                request ->
                    request
                        .bucket(bucket)
                        .overrideConfiguration(createDeadline())
                        .delete(delete -> delete.objects(identifiers).quiet(true)))
            .errors();
    if (!errors.isEmpty()) {
      throw new ObjectStoreException(
          Kind.UNAVAILABLE,
          "DELETE failed for %d keys, first: %s".formatted(errors.size(), errors.getFirst()),
          null);
    }
  }

  /** The continuation token is the last key up to which every endpoint has been listed. */
  @Override
  public CompletableFuture<ObjectPage> listObjects(
      String prefix, @Nullable String continuationToken) {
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

  /** Fails queued requests and aborts those in flight. */
  @Override
  public void close() {
    closed = true;
    executor.shutdown();
    transfers.close();
    synchronized (this) {
      if (connections != null) {
        connections.clientByEndpoint().forEach(S3Client::close);
        connections.httpClient().close();
      }
    }
  }

  /** Creates the SDK's clients on first use: a store that only transfers never needs them. */
  private synchronized Connections getConnections() {
    checkState(!closed, "The object store client is closed");
    if (connections == null) {
      SdkHttpClient httpClient =
          factory.createHttpClient(executor.getMaximumPoolSize() * endpoints.size());
      connections =
          new Connections(
              httpClient,
              endpoints.stream()
                  .map(endpoint -> factory.createS3Client(endpoint, httpClient))
                  .toList());
    }
    return connections;
  }

  private S3Client getClient(String key) {
    return getConnections().clientByEndpoint().get(getEndpointIndex(key));
  }

  private int getEndpointIndex(String key) {
    var checksum = new CRC32C();
    checksum.update(key.getBytes(StandardCharsets.UTF_8));
    // A CRC is linear in the key's bits; the multiplication spreads keys that differ in a counter.
    return (int) (((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 32) % endpoints.size());
  }

  /** The socket timeout covers neither a blocked write nor a body that arrives slowly. */
  private AwsRequestOverrideConfiguration createDeadline() {
    return AwsRequestOverrideConfiguration.builder().apiCallTimeout(timeout).build();
  }

  private <T> CompletableFuture<T> submitRequest(
      String description, Supplier<@Nullable T> request) {
    var result = new CompletableFuture<T>();
    try {
      executor.execute(
          () -> {
            try {
              if (closed || result.isDone()) {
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
              closed ? Kind.UNAVAILABLE : Kind.THROTTLED, description + " was not queued", e));
    }
    return result;
  }

  private static ObjectStoreException classifyFailure(String description, Throwable failure) {
    if (failure instanceof ObjectStoreException classified) {
      return classified;
    }
    Kind kind =
        failure instanceof AwsServiceException response && response.isThrottlingException()
            ? Kind.THROTTLED
            : Kind.UNAVAILABLE;
    return new ObjectStoreException(
        kind, description + " failed: " + failure.getMessage(), failure);
  }
}
