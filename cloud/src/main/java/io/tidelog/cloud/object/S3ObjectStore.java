package io.tidelog.cloud.object;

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
import software.amazon.awssdk.core.sync.RequestBody;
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
  private final CompletableFuture<Connections> connections;
  private final List<URI> endpoints;
  private final RangeReader rangeReader;
  private volatile boolean closed;

  /**
   * Returns at once; the SDK initializes in the background.
   *
   * @param name the prefix of the thread names
   * @param maxConcurrency the number of reads in flight to each endpoint, and of other requests
   */
  public S3ObjectStore(Settings settings, String name, int maxConcurrency) {
    var factory = new S3Clients(settings);
    bucket = settings.get(ObjectStoreSettings.BUCKET);
    timeout = factory.getTimeout();
    endpoints = factory.getEndpoints();
    rangeReader = new RangeReader(factory, bucket, name, maxConcurrency, MAX_QUEUED_REQUEST_COUNT);
    executor =
        new ThreadPoolExecutor(
            maxConcurrency,
            maxConcurrency,
            5,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT),
            Thread.ofPlatform().daemon().name(name + "-", 0).factory());
    executor.allowCoreThreadTimeOut(true);
    connections =
        CompletableFuture.supplyAsync(
            () -> {
              SdkHttpClient httpClient =
                  factory.createHttpClient(maxConcurrency * factory.getEndpoints().size());
              return new Connections(
                  httpClient,
                  factory.getEndpoints().stream()
                      .map(endpoint -> factory.createS3Client(endpoint, httpClient))
                      .toList());
            },
            executor);
  }

  @Override
  public CompletableFuture<Void> putObject(String key, ObjectBody body) {
    return submitWrite(
        "PUT key=" + key,
        () ->
            getClient(key)
                .putObject(
                    request ->
                        request
                            .bucket(bucket)
                            .key(key)
                            .overrideConfiguration(createDeadline(body.getSizeBytes())),
                    RequestBody.fromContentProvider(
                        body::openStream, body.getSizeBytes(), "application/octet-stream")));
  }

  @Override
  public CompletableFuture<ByteBuf> readRange(String key, long position, int sizeBytes) {
    return rangeReader.readRange(
        endpoints.get(getEndpointIndex(key)), key, position, sizeBytes, computeTimeout(sizeBytes));
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    List<String> copiedKeys = List.copyOf(keys);
    return submitWrite(
        "DELETE keyCount=" + keys.size(),
        () ->
            copiedKeys.stream()
                .collect(Collectors.groupingBy(this::getClient))
                .forEach(this::deleteFromEndpoint));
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
                        .overrideConfiguration(createDeadline(0))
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
          for (S3Client client : connections.join().clientByEndpoint()) {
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
            .overrideConfiguration(createDeadline(0));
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
    rangeReader.close();
    Connections openConnections = connections.join();
    openConnections.clientByEndpoint().forEach(S3Client::close);
    openConnections.httpClient().close();
  }

  private S3Client getClient(String key) {
    return connections.join().clientByEndpoint().get(getEndpointIndex(key));
  }

  private int getEndpointIndex(String key) {
    var checksum = new CRC32C();
    checksum.update(key.getBytes(StandardCharsets.UTF_8));
    // A CRC is linear in the key's bits; the multiplication spreads keys that differ in a counter.
    return (int) (((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 32) % endpoints.size());
  }

  /** The socket timeout covers neither a blocked write nor a body that arrives slowly. */
  private AwsRequestOverrideConfiguration createDeadline(long sizeBytes) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallTimeout(computeTimeout(sizeBytes))
        .build();
  }

  private Duration computeTimeout(long sizeBytes) {
    return timeout.plusMillis(sizeBytes * 1000 / MIN_BYTES_PER_SECOND);
  }

  private CompletableFuture<Void> submitWrite(String description, Runnable request) {
    return submitRequest(
        description,
        () -> {
          request.run();
          return null;
        });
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
