package io.tidelog.cloud.ec2;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.ec2.model.Volume;

/**
 * Waits for volumes to reach a state. All waiters share one DescribeVolumes call per interval, so
 * that many attachments do not exhaust the account's request rate. Thread-safe.
 */
final class VolumePoller implements AutoCloseable {
  private record Waiter(
      String volumeId, Predicate<Optional<Volume>> condition, CompletableFuture<Void> result) {}

  private static final Logger LOG = LoggerFactory.getLogger(VolumePoller.class);
  private static final long TIMEOUT_MINUTES = 10;

  private final Supplier<List<Volume>> describeVolumes;
  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("ec2-poller").factory());

  @SuppressWarnings(
      "FutureReturnValueIgnored") // The task logs its failures, and ends with the timer.
  VolumePoller(Supplier<List<Volume>> describeVolumes, long intervalMs) {
    this.describeVolumes = describeVolumes;
    timer.scheduleWithFixedDelay(this::pollVolumes, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  /** Completes once a listing that starts after this call satisfies {@code condition}. */
  CompletableFuture<Void> waitUntil(
      String volumeId, String expectedState, Predicate<Optional<Volume>> condition) {
    var waiter = new Waiter(volumeId, condition, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter
        .result()
        .orTimeout(TIMEOUT_MINUTES, TimeUnit.MINUTES)
        .exceptionallyCompose(
            _ ->
                CompletableFuture.failedFuture(
                    new VolumeException(
                        Kind.UNAVAILABLE,
                        "volumeId=%s is not %s after %d minutes"
                            .formatted(volumeId, expectedState, TIMEOUT_MINUTES))));
  }

  @Override
  public void close() {
    timer.shutdown();
  }

  private void pollVolumes() {
    waiters.removeIf(waiter -> waiter.result().isDone());
    List<Waiter> currentWaiters = List.copyOf(waiters);
    if (currentWaiters.isEmpty()) {
      return;
    }
    try {
      Map<String, Volume> volumesById = new HashMap<>();
      describeVolumes.get().forEach(volume -> volumesById.put(volume.volumeId(), volume));
      for (Waiter waiter : currentWaiters) {
        if (waiter.condition().test(Optional.ofNullable(volumesById.get(waiter.volumeId())))) {
          waiter.result().complete(null);
        }
      }
    } catch (VolumeException e) {
      LOG.warn("DescribeVolumes failed: {}", e.getMessage());
    }
  }
}
