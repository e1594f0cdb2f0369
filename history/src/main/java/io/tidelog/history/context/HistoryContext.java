package io.tidelog.history.context;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.format.ExtentCompressor;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ControllerClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * What the parts of {@link ObjectHistory} share.
 *
 * @param executor runs work that takes more than a few microseconds
 * @param sequences numbers the objects of this process, under any epoch
 */
public record HistoryContext(
    Settings settings,
    Scheduler scheduler,
    Executor executor,
    ControllerClient controller,
    Supplier<ClusterView> view,
    StoreAccess access,
    HistoryMetrics metrics,
    AtomicLong sequences) {

  /** What one connection to S3 transfers. */
  private static final double CONNECTION_BYTES_PER_SECOND = 50e6;

  /**
   * Creates a context whose metrics are added to {@code registry}, and whose first object has
   * sequence 0.
   */
  public HistoryContext(
      Settings settings,
      Scheduler scheduler,
      Executor executor,
      ControllerClient controller,
      Supplier<ClusterView> view,
      PrometheusRegistry registry) {
    this(
        settings,
        scheduler,
        executor,
        controller,
        view,
        new StoreAccess(),
        HistoryMetrics.registerMetrics(registry),
        new AtomicLong());
  }

  /** Counts a request and records its outcome once it completes, and returns it. */
  public <T> CompletableFuture<T> trackRequest(
      String purpose, String method, long sizeBytes, CompletableFuture<T> request) {
    return trackRequest(purpose, method, sizeBytes, Long.MAX_VALUE, request);
  }

  /**
   * As {@link #trackRequest}, for a request that this broker limits to {@code maxBytesPerSecond}.
   */
  public <T> CompletableFuture<T> trackRequest(
      String purpose,
      String method,
      long sizeBytes,
      long maxBytesPerSecond,
      CompletableFuture<T> request) {
    long startNs = scheduler.getTimeNs();
    double transferSeconds =
        (double) sizeBytes / Math.clamp((double) maxBytesPerSecond, 1, CONNECTION_BYTES_PER_SECOND);
    var _ =
        request.whenComplete(
            (_, _) ->
                metrics
                    .requestSeconds()
                    .labelValues(purpose, method)
                    .observe(
                        Math.max(
                            0,
                            (double) (scheduler.getTimeNs() - startNs) / 1e9 - transferSeconds)));
    return metrics.countRequest(purpose, method, sizeBytes, access.observeRequest(method, request));
  }

  public ObjectId allocateObjectId(long writerEpoch) {
    return new ObjectId(writerEpoch, sequences.getAndIncrement());
  }

  /**
   * Returns the compressor of one object, whose results take at most half of history.object.bytes.
   */
  public ExtentCompressor createCompressor() {
    return new ExtentCompressor(
        settings.getValue(HistorySettings.COMPRESSION_ENABLED)
            ? settings.getValue(HistorySettings.OBJECT_BYTES) / 2
            : 0);
  }

  public String formatKey(ObjectId objectId) {
    return ObjectKeys.formatKey(view.get().clusterId(), objectId);
  }

  public RetentionPolicy getRetentionPolicy(long partitionId) {
    return RetentionPolicy.of(view.get().findTopic(partitionId));
  }

  /** Returns a future that completes in a task of the scheduler. Callable from any thread. */
  public CompletableFuture<Void> awaitDelay(long delayMs) {
    var elapsed = new CompletableFuture<Void>();
    scheduler.execute(() -> scheduler.scheduleMs(delayMs, () -> elapsed.complete(null)));
    return elapsed;
  }
}
