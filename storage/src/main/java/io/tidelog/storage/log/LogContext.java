package io.tidelog.storage.log;

import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Setting;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.storage.wal.Ring;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** What the parts of one log share: its dependencies, its view and its event counts. */
final class LogContext {
  private static final long MAX_COLD_BYTES = 256 << 20;

  final LogDependencies dependencies;
  final Scheduler scheduler;
  final long hotCacheBytes;

  private final long[] eventCounts = new long[LogEvent.values().length];
  private final IntSupplier getHeldWalCount;
  private volatile ClusterView view = ClusterView.EMPTY;

  LogContext(LogDependencies dependencies, IntSupplier getHeldWalCount) {
    this.dependencies = dependencies;
    this.scheduler = dependencies.scheduler();
    this.hotCacheBytes = getSetting(LogSettings.HOT_CACHE_BYTES);
    this.getHeldWalCount = getHeldWalCount;
  }

  <T> T getSetting(Setting<T> setting) {
    return dependencies.settings().get(setting);
  }

  ClusterView getView() {
    return view;
  }

  void setView(ClusterView view) {
    this.view = view;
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

  /** Submits a command. A client that gives up counts as UNAVAILABLE. */
  void submitCommand(Command command, Consumer<CommandResult> onResult) {
    scheduler.onCompletion(
        dependencies.controller().submit(command),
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
            scheduler.scheduleMs(100, () -> submitUntilDecided(command, isNeeded, onResult));
          } else if (isNeeded.getAsBoolean()) {
            onResult.accept(result);
          }
        });
  }

  /** Sends a request to the holder of a WAL. */
  CompletableFuture<PeerResponse> callHolder(PeerRequest request, long timeoutMs) {
    ClusterView currentView = view;
    Wal wal = currentView.wals().get(request.walEpoch());
    Broker holder = wal == null ? null : currentView.brokers().get(wal.holderBrokerId());
    return holder == null
        ? PeerResponse.refuse("walEpoch=%d has no holder", request.walEpoch())
        : dependencies.peers().call(holder, request, timeoutMs);
  }
}
