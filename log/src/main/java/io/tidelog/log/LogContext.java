package io.tidelog.log;

import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Setting;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.wal.Ring;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** What the parts of one log share: dependencies, view and event counts. Guarded by its lock. */
final class LogContext {
  private static final long MAX_COLD_BYTES = 256 << 20;
  private static final long RETRY_DELAY_MS = 100;

  final LogDependencies dependencies;
  final Scheduler scheduler;
  final long hotCacheBytes;

  private final Supplier<ClusterView> getView;
  private final IntSupplier getHeldWalCount;
  private final long[] eventCounts;

  LogContext(
      LogDependencies dependencies, Supplier<ClusterView> getView, IntSupplier getHeldWalCount) {
    this(
        dependencies,
        dependencies.scheduler(),
        getView,
        getHeldWalCount,
        new long[LogEvent.values().length]);
  }

  private LogContext(
      LogDependencies dependencies,
      Scheduler scheduler,
      Supplier<ClusterView> getView,
      IntSupplier getHeldWalCount,
      long[] eventCounts) {
    this.dependencies = dependencies;
    this.scheduler = scheduler;
    this.hotCacheBytes = getSetting(LogSettings.HOT_CACHE_BYTES);
    this.getView = getView;
    this.getHeldWalCount = getHeldWalCount;
    this.eventCounts = eventCounts;
  }

  /** Returns a context of the same log. {@code wrapper} must delegate to its scheduler. */
  LogContext withScheduler(Scheduler wrapper) {
    return new LogContext(dependencies, wrapper, getView, getHeldWalCount, eventCounts);
  }

  <T> T getSetting(Setting<T> setting) {
    return dependencies.settings().getValue(setting);
  }

  ClusterView getView() {
    return getView.get();
  }

  /** Returns how many segments one WAL may reread into the heap for a flush; readers get half. */
  int getColdSegmentCount(Ring ring) {
    long sizeBytes =
        Math.min(MAX_COLD_BYTES, hotCacheBytes / 2) / Math.max(1, getHeldWalCount.getAsInt());
    return (int) Math.max(2, sizeBytes / ring.segmentSizeBytes());
  }

  void countEvent(LogEvent event) {
    eventCounts[event.ordinal()]++;
  }

  long getEventCount(LogEvent event) {
    return eventCounts[event.ordinal()];
  }

  /** Submits a command. A failure of the client counts as UNAVAILABLE. */
  void submitCommand(Command command, Consumer<CommandResult> onResult) {
    scheduler.onCompletion(
        dependencies.controller().submitCommand(command),
        onResult,
        error ->
            onResult.accept(
                new CommandResult(
                    CommandResult.Status.UNAVAILABLE, error.toString(), 0, 0, List.of())));
  }

  /** Submits a command until its result is not UNAVAILABLE, or {@code isNeeded} is false. */
  void submitUntilDecided(
      Command command, BooleanSupplier isNeeded, Consumer<CommandResult> onResult) {
    if (!isNeeded.getAsBoolean()) {
      return;
    }
    submitCommand(
        command,
        result -> {
          if (result.status() == CommandResult.Status.UNAVAILABLE) {
            scheduler.scheduleMs(
                RETRY_DELAY_MS, () -> submitUntilDecided(command, isNeeded, onResult));
          } else if (isNeeded.getAsBoolean()) {
            onResult.accept(result);
          }
        });
  }

  /** Sends a request to the holder of a WAL. */
  CompletableFuture<PeerResponse> callHolder(PeerRequest request, long timeoutMs) {
    ClusterView view = getView();
    Wal wal = view.wals().get(request.walEpoch());
    Broker holder = wal == null ? null : view.brokers().get(wal.holderBrokerId());
    return holder == null
        ? PeerResponse.refuseRequest("walEpoch=%d has no holder", request.walEpoch())
        : dependencies.peers().sendRequest(holder, request, timeoutMs);
  }
}
