package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.limits.FairExecutor;
import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.broker.network.RequestCodec.ParsedRequest;
import io.tidelog.broker.protocol.MalformedRequestException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.slf4j.LoggerFactory;

/**
 * One request on its way through the {@link RequestExecutors}: it is parsed, handled and encoded.
 * Its memory is charged to its tenant at every step, also after its connection has closed. A
 * listing and a large response each wait for a further executor. Thread-safe.
 */
final class DispatchedRequest {
  /** A response up to this size is encoded without waiting for memory. */
  static final int SMALL_RESPONSE_BYTES = 16 << 10;

  private static final RateLimitedLogger LOG =
      new RateLimitedLogger(LoggerFactory.getLogger(DispatchedRequest.class));
  private static final int CONCURRENT_LISTING_COUNT = 8;
  private static final int QUEUE_ENTRY_BYTES = 1024;
  private static final long MAX_WRITE_WAIT_MS = 20;
  private static final int MAX_ERROR_MESSAGE_LENGTH = 300;

  /** Kafka's coordinator never answers a JoinGroup or SyncGroup that its member has repeated. */
  private static final long ABANDONED_REQUEST_TIMEOUT_S = 30;

  private final RequestExecutors executors;
  private final EncodingHandler handler;
  private final ClientState client;
  private final Object tenant;
  private final boolean encrypted;
  private final long arrivalTimeNs;

  /** Completes with the response and its size field, or with the reason to close the connection. */
  final CompletableFuture<ByteBuf> response = new CompletableFuture<>();

  /** Completes just before the socket takes the response, or when the request is cancelled. */
  final CompletableFuture<Void> dequeued = new CompletableFuture<>();

  /** The network thread completes this when it has taken the response. */
  final CompletableFuture<Void> written = new CompletableFuture<>();

  private volatile BooleanSupplier cancelQueuedTask = () -> false;

  /** Whether the request still runs once cancelled, as a commit just before a disconnect must. */
  private volatile boolean essential;

  private volatile boolean cancelled;
  private volatile boolean holdsLargeResponse;
  private volatile long responseTimeNs;
  private volatile int throttleTimeMs;
  private volatile long sharedBytes;

  DispatchedRequest(
      RequestExecutors executors,
      EncodingHandler handler,
      ClientState client,
      boolean encrypted,
      long arrivalTimeNs) {
    this.encrypted = encrypted;
    this.arrivalTimeNs = arrivalTimeNs;
    this.executors = executors;
    this.handler = handler;
    this.client = client;
    tenant = client.getTenant();
  }

  /** {@code bytes} is the request without its size field. */
  void startRequest(byte[] bytes, int maxFieldCount) {
    FairExecutor executor =
        executors.selectExecutor(
            ApiKeys.forId(ByteBuffer.wrap(bytes).getShort()), bytes.length, client.isForwarded());
    essential = bytes.length <= RequestExecutors.SMALL_REQUEST_BYTES;
    submitTask(
        executor,
        bytes.length + QUEUE_ENTRY_BYTES,
        () -> {
          ParsedRequest parsed = RequestCodec.parseRequest(bytes, client, maxFieldCount);

          chargeUntilAnswered(executor, parsed.heapBytes());
          int listingCount = RequestExecutors.countListings(parsed.body());
          essential = listingCount == 0;
          if (listingCount == 0) {
            handleRequest(executor, parsed);
          } else {
            submitListing(parsed, listingCount);
          }
        });
  }

  int getThrottleTimeMs() {
    return throttleTimeMs;
  }

  /** Returns how much of the response is a {@link SharedResponsePart}. */
  long getSharedBytes() {
    return sharedBytes;
  }

  /** Drops the response, and also the request unless it is {@link #essential}. */
  void cancelRequest() {
    cancelled = true;
    dequeued.complete(null);
    written.complete(null);
    if (!essential && cancelQueuedTask.getAsBoolean()) {
      response.cancel(false);
    }
    var _ =
        response
            .orTimeout(ABANDONED_REQUEST_TIMEOUT_S, TimeUnit.SECONDS)
            .thenAccept(ByteBuf::release);
  }

  /** Returns whether other responses wait for this one, which was encoded before {@code timeNs}. */
  boolean isBlockingResponsesSince(long timeNs) {
    return holdsLargeResponse
        && responseTimeNs - timeNs < 0
        && executors.largeResponses.isBlockingTasks(tenant);
  }

  private void submitListing(ParsedRequest parsed, int listingCount) {
    FairExecutor executor = executors.selectListingExecutor(client.isForwarded());
    submitTask(
        executor,
        0,
        () -> {
          chargeUntilAnswered(
              executor,
              Math.min(listingCount, CONCURRENT_LISTING_COUNT)
                  * Math.ceilDiv(executor.getMemoryShareBytes(), CONCURRENT_LISTING_COUNT));
          handleRequest(executor, parsed);
        });
  }

  private void handleRequest(FairExecutor executor, ParsedRequest parsed) {
    var request =
        new KafkaRequest(
            parsed.context(),
            parsed.body(),
            task -> {
              if (isAbandoned()) {
                response.cancel(false);
                throw new RejectedExecutionException("The request's connection has closed");
              }
              executor.submitContinuation(tenant, () -> runStep(task));
            },
            client,
            arrivalTimeNs,
            () -> cancelled);
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(
                _ -> {
                  StoredStrings.verifyRequest(parsed);
                  return handler.handleRequest(request, client);
                })
            .exceptionallyAsync(
                error -> createErrorBody(request, Errors.maybeUnwrapException(error)),
                request.executor())
            .thenAccept(body -> submitResponse(request.context(), body))
            .exceptionally(
                error -> {
                  response.completeExceptionally(error);
                  return null;
                });
  }

  private ResponseBody createErrorBody(KafkaRequest request, Throwable error) {
    if (error instanceof MalformedRequestException malformed) {
      throw malformed;
    }
    if (!(error instanceof ApiException)) {
      LOG.logError(tenant, () -> "The handler of " + request.body().apiKey() + " failed", error);
    }
    // The message may quote the request, and the response repeats it for each of its items.
    String message = String.valueOf(error.getMessage());
    Throwable reported =
        message.length() <= MAX_ERROR_MESSAGE_LENGTH
            ? error
            : Errors.forException(error).exception(message.substring(0, MAX_ERROR_MESSAGE_LENGTH));
    return ResponseBody.fromMessage(
        request.body().getErrorResponse(reported).data(), request.getVersion());
  }

  private void submitResponse(RequestContext requestContext, ResponseBody body) {
    var _ = dequeued.thenRun(body.onDequeued());
    RequestHeader header = requestContext.header;
    throttleTimeMs =
        client.isForwarded()
            ? 0
            : executors.quota.chargeThreadTime(
                requestContext, client.unchargedThreadTimeNs.getAndSet(0));
    // TLS copies the shared part for each connection.
    long sizeBytes = encrypted ? body.sizeBytes() : body.unsharedBytes();
    sharedBytes = body.sizeBytes() - sizeBytes;
    if (body.sizeBytes() <= SMALL_RESPONSE_BYTES) {
      completeResponse(RequestCodec.frameResponse(header, encodeBody(header, body), () -> {}));
      return;
    }
    essential = false;
    submitTask(
        executors.largeResponses,
        0,
        () -> {
          ByteBuf encoded = encodeBody(header, body);
          executors.largeResponses.addUsage(tenant, sizeBytes);
          responseTimeNs = System.nanoTime();
          holdsLargeResponse = sizeBytes > 0;
          completeResponse(
              RequestCodec.frameResponse(
                  header,
                  encoded,
                  () -> {
                    holdsLargeResponse = false;
                    executors.largeResponses.addUsage(tenant, -sizeBytes);
                  }));
          // A burst of responses would otherwise precede all other work on the network threads.
          written.completeOnTimeout(null, MAX_WRITE_WAIT_MS, TimeUnit.MILLISECONDS).join();
        });
  }

  private ByteBuf encodeBody(RequestHeader header, ResponseBody body) {
    ByteBuf encoded = body.encoder().apply(throttleTimeMs);
    executors.apiMetrics.recordResponse(header, encoded);
    return encoded;
  }

  private boolean isAbandoned() {
    return cancelled && (!essential || response.isDone());
  }

  private void completeResponse(ByteBuf frame) {
    if (!response.complete(frame)) {
      frame.release();
    }
  }

  private void submitTask(FairExecutor executor, int sizeBytes, Runnable step) {
    Runnable task =
        () -> {
          cancelQueuedTask = () -> false;
          try {
            if (isAbandoned()) {
              response.cancel(false);
            } else {
              runStep(step);
            }
          } catch (RuntimeException | Error e) {
            response.completeExceptionally(e);
          }
        };
    cancelQueuedTask = () -> executor.cancelTask(tenant, task);
    if (!executor.trySubmitTask(tenant, sizeBytes, task)) {
      response.completeExceptionally(
          new MalformedRequestException("The queue for the requests of " + tenant + " is full"));
    }
  }

  private void runStep(Runnable step) {
    long startTimeNs = System.nanoTime();
    step.run();
    client.unchargedThreadTimeNs.addAndGet(System.nanoTime() - startTimeNs);
  }

  private void chargeUntilAnswered(FairExecutor executor, long sizeBytes) {
    executor.addUsage(tenant, sizeBytes);
    var _ = response.whenComplete((_, _) -> executor.addUsage(tenant, -sizeBytes));
  }
}
