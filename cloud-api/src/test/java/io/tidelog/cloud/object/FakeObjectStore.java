package io.tidelog.cloud.object;

import static io.tidelog.common.Invariants.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.object.ObjectStore.ObjectPage;
import io.tidelog.cloud.object.ObjectStore.ObjectSummary;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.common.Scheduler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * An in-memory bucket whose requests complete as tasks of a {@link Scheduler}, with seeded latency
 * and faults. {@link #close} keeps the content, so that several simulated nodes can share it.
 */
public final class FakeObjectStore implements ObjectStore {
  /** A fault that hits each request with a configurable probability. */
  public enum Fault {
    /** The request fails as UNAVAILABLE and has no effect. */
    OUTAGE,
    /** The request fails as THROTTLED and has no effect. */
    THROTTLE,
    /** The request has no effect, and fails after {@link #TIMEOUT_MS}. */
    TIMEOUT,
    /** The request takes effect, and fails after {@link #TIMEOUT_MS}. */
    LOST_RESPONSE,
    /** A put fails after {@link #TIMEOUT_MS}, and takes effect up to ten minutes later. */
    LATE_PUT,
    /** The request succeeds after 1 to 5 additional seconds. */
    STALL,
    /** A put's body is damaged in transit, so that the store refuses its checksum. */
    CORRUPT_PUT,
    /** A read returns the range with one bit inverted; the stored object is intact. */
    CORRUPT_READ
  }

  /** The kinds of request. */
  public enum Request {
    PUT,
    PUT_IF_ABSENT,
    REPLACE,
    READ_ENTITY_TAG,
    READ_RANGE,
    DELETE,
    LIST
  }

  /** Requests that reached the bucket, and their bytes. */
  public record Counters(
      long putCount,
      long getCount,
      long deleteCount,
      long listCount,
      long writtenBytes,
      long readBytes) {}

  public static final long TIMEOUT_MS = 10_000;
  private static final int PAGE_SIZE = 1000;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final TreeMap<String, byte[]> contentByKey = new TreeMap<>();
  private final double[] probabilityByFault = new double[Fault.values().length];
  private long minLatencyMs = 50;
  private long maxLatencyMs = 200;
  private Supplier<CompletableFuture<?>> replacementGate =
      () -> CompletableFuture.completedFuture(null);
  private BiFunction<Request, String, Kind> errorInjector = (_, _) -> null;
  private boolean accessDenied;
  private long putCount;
  private long getCount;
  private long deleteCount;
  private long listCount;
  private long writtenBytes;
  private long readBytes;

  public FakeObjectStore(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Sets the bounds of the uniform latency, which are 50 and 200 ms by default. */
  public synchronized void setLatencyMs(long minLatencyMs, long maxLatencyMs) {
    this.minLatencyMs = minLatencyMs;
    this.maxLatencyMs = maxLatencyMs;
  }

  public synchronized void setFaultProbability(Fault fault, double probability) {
    probabilityByFault[fault.ordinal()] = probability;
  }

  public void setUnavailable(boolean unavailable) {
    setFaultProbability(Fault.OUTAGE, unavailable ? 1 : 0);
  }

  public synchronized void setAccessDenied(boolean denied) {
    accessDenied = denied;
  }

  /** Fails each request, without any effect, for whose key {@code injector} returns a kind. */
  public synchronized void setErrorInjector(BiFunction<Request, String, Kind> injector) {
    errorInjector = injector;
  }

  public synchronized void clearFaults() {
    Arrays.fill(probabilityByFault, 0);
  }

  /** Inverts one stored bit; a second call restores it. */
  public synchronized void corruptObject(String key, int position) {
    contentByKey.get(key)[position] ^= 1;
  }

  public synchronized Counters getCounters() {
    return new Counters(putCount, getCount, deleteCount, listCount, writtenBytes, readBytes);
  }

  public synchronized List<String> getKeys() {
    return List.copyOf(contentByKey.keySet());
  }

  /** Returns the stored array, or null if the key does not exist. */
  public synchronized byte[] getContent(String key) {
    return contentByKey.get(key);
  }

  public synchronized long getStoredBytes() {
    return contentByKey.values().stream().mapToLong(content -> content.length).sum();
  }

  @Override
  public CompletableFuture<Void> putObject(String key, ObjectBody body) {
    return submitPut(Request.PUT, key, body, _ -> true);
  }

  @Override
  public CompletableFuture<Void> putObjectIfAbsent(String key, ObjectBody body) {
    return submitPut(Request.PUT_IF_ABSENT, key, body, Objects::isNull);
  }

  @Override
  public CompletableFuture<String> readEntityTag(String key) {
    return submitRequest(Request.READ_ENTITY_TAG, key, () -> computeEntityTag(readContent(key)));
  }

  @Override
  public CompletableFuture<Void> replaceObject(String key, ObjectBody body, String entityTag) {
    return replacementGate
        .get()
        .thenCompose(
            _ ->
                submitPut(
                    Request.REPLACE,
                    key,
                    body,
                    content -> content != null && computeEntityTag(content).equals(entityTag)));
  }

  /**
   * Makes each {@link #replaceObject} wait for a future of {@code gate}, as in a paused process.
   */
  public void setReplacementGate(Supplier<CompletableFuture<?>> gate) {
    replacementGate = gate;
  }

  private static String computeEntityTag(byte[] content) {
    return content.length + "-" + Arrays.hashCode(content);
  }

  private byte[] readContent(String key) {
    getCount++;
    byte[] content = contentByKey.get(key);
    if (content == null) {
      throw new ObjectStoreException(Kind.NOT_FOUND, "No object with key=" + key, null);
    }
    return content;
  }

  private synchronized CompletableFuture<Void> submitPut(
      Request request, String key, ObjectBody body, Predicate<byte[]> precondition) {
    if (drawFault(Fault.CORRUPT_PUT)) {
      return failAfter(maxLatencyMs, Kind.UNAVAILABLE, Fault.CORRUPT_PUT);
    }
    if (drawFault(Fault.LATE_PUT)) {
      byte[] content = readBody(body);
      scheduler.scheduleMs(
          TIMEOUT_MS + random.nextLong(600_000), () -> storeObject(key, content, precondition));
      return failAfter(TIMEOUT_MS, Kind.UNAVAILABLE, Fault.LATE_PUT);
    }
    // The body is read at completion, which exposes callers that release it early.
    return submitRequest(
        request,
        key,
        () -> {
          if (!storeObject(key, readBody(body), precondition)) {
            throw new ObjectStoreException(
                contentByKey.containsKey(key) ? Kind.ALREADY_EXISTS : Kind.NOT_FOUND,
                "The precondition failed for key=" + key,
                null);
          }
          return null;
        });
  }

  @Override
  public CompletableFuture<ByteBuf> readRange(String key, long position, int sizeBytes) {
    return submitRequest(
        Request.READ_RANGE,
        key,
        () -> {
          byte[] content = readContent(key);
          if (position < 0 || sizeBytes <= 0 || position + sizeBytes > content.length) {
            throw new ObjectStoreException(
                Kind.INVALID_RANGE,
                "Invalid range: key=%s, position=%d, sizeBytes=%d"
                    .formatted(key, position, sizeBytes),
                null);
          }
          readBytes += sizeBytes;
          byte[] range = Arrays.copyOfRange(content, (int) position, (int) position + sizeBytes);
          if (drawFault(Fault.CORRUPT_READ)) {
            range[random.nextInt(sizeBytes)] ^= 1;
          }
          return Unpooled.wrappedBuffer(range);
        });
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    checkState(keys.size() <= PAGE_SIZE, "keyCount=%d exceeds %d", keys.size(), PAGE_SIZE);
    List<String> copiedKeys = List.copyOf(keys);
    return submitRequest(
        Request.DELETE,
        String.join(",", keys),
        () -> {
          deleteCount++;
          copiedKeys.forEach(contentByKey::remove);
          return null;
        });
  }

  @Override
  public CompletableFuture<ObjectPage> listObjects(String prefix, String continuationToken) {
    return submitRequest(
        Request.LIST,
        prefix,
        () -> {
          listCount++;
          return createPage(contentByKey, content -> content.length, prefix, continuationToken);
        });
  }

  @Override
  public void close() {}

  /** Returns one page of a listing of {@code objectsByKey}. */
  public static <T> ObjectPage createPage(
      NavigableMap<String, T> objectsByKey,
      ToLongFunction<T> getSizeBytes,
      String prefix,
      String continuationToken) {
    var remaining =
        continuationToken == null
            ? objectsByKey.tailMap(prefix, true)
            : objectsByKey.tailMap(continuationToken, false);
    List<ObjectSummary> objects =
        remaining.entrySet().stream()
            .takeWhile(entry -> entry.getKey().startsWith(prefix))
            .limit(PAGE_SIZE)
            .map(
                entry ->
                    new ObjectSummary(entry.getKey(), getSizeBytes.applyAsLong(entry.getValue())))
            .toList();
    return new ObjectPage(objects, objects.size() == PAGE_SIZE ? objects.getLast().key() : null);
  }

  private synchronized boolean storeObject(
      String key, byte[] content, Predicate<byte[]> precondition) {
    if (!precondition.test(contentByKey.get(key))) {
      return false;
    }
    putCount++;
    writtenBytes += content.length;
    contentByKey.put(key, content);
    return true;
  }

  public static byte[] readBody(ObjectBody body) {
    try (InputStream input = body.openStream()) {
      byte[] content = input.readAllBytes();
      checkState(
          content.length == body.getSizeBytes(),
          "Body has %d bytes, sizeBytes=%d",
          content.length,
          body.getSizeBytes());
      return content;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized <T> CompletableFuture<T> submitRequest(
      Request request, String key, Supplier<T> operation) {
    long latencyMs = random.nextLong(minLatencyMs, maxLatencyMs + 1);
    Kind injectedKind = errorInjector.apply(request, key);
    if (injectedKind != null) {
      return failAfter(latencyMs, injectedKind, Fault.OUTAGE);
    }
    if (accessDenied) {
      return failAfter(latencyMs, Kind.DENIED, Fault.OUTAGE);
    }
    if (drawFault(Fault.OUTAGE)) {
      return failAfter(latencyMs, Kind.UNAVAILABLE, Fault.OUTAGE);
    }
    if (drawFault(Fault.THROTTLE)) {
      return failAfter(latencyMs, Kind.THROTTLED, Fault.THROTTLE);
    }
    if (drawFault(Fault.TIMEOUT)) {
      return failAfter(TIMEOUT_MS, Kind.UNAVAILABLE, Fault.TIMEOUT);
    }
    var result = new CompletableFuture<T>();
    if (drawFault(Fault.LOST_RESPONSE)) {
      scheduler.scheduleMs(Math.min(latencyMs, TIMEOUT_MS), () -> runOperation(operation, result));
      return failAfter(TIMEOUT_MS, Kind.UNAVAILABLE, Fault.LOST_RESPONSE);
    }
    scheduler.scheduleMs(
        latencyMs + (drawFault(Fault.STALL) ? random.nextLong(1000, 5000) : 0),
        () -> runOperation(operation, result));
    return result;
  }

  private <T> void runOperation(Supplier<T> operation, CompletableFuture<T> result) {
    T value;
    try {
      synchronized (this) {
        value = operation.get();
      }
    } catch (ObjectStoreException e) {
      result.completeExceptionally(e);
      return;
    }
    result.complete(value);
  }

  private <T> CompletableFuture<T> failAfter(long delayMs, Kind kind, Fault fault) {
    var result = new CompletableFuture<T>();
    scheduler.scheduleMs(
        delayMs,
        () ->
            result.completeExceptionally(
                new ObjectStoreException(kind, "Injected fault " + fault, null)));
    return result;
  }

  private boolean drawFault(Fault fault) {
    double probability = probabilityByFault[fault.ordinal()];
    return probability > 0 && random.nextDouble() < probability;
  }
}
