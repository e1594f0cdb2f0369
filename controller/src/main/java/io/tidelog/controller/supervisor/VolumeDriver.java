package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.UpdateAttachment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the cloud calls that the committed volume intents require, and commits their outcomes. The
 * management API is rate-limited, so calls are issued in priority order from a budget that doubles
 * on each tick and restarts when a call is throttled. Confined to the supervisor's scheduler.
 */
final class VolumeDriver {
  private static final Logger LOG = LoggerFactory.getLogger(VolumeDriver.class);
  private static final int MAX_CALLS_PER_TICK = 32;
  private static final long RETRY_DELAY_MS = 1_000;
  private static final long CALL_TIMEOUT_MS = 30_000;

  /**
   * How long after the creation of a required volume the optional attachments wait. More brokers
   * may be joining, and their attachments should get the burst that the API allows.
   */
  private static final long OPTIONAL_ATTACH_DELAY_MS = 2_000;

  private enum Priority {
    /** A WAL whose volume no running broker can open. */
    RECOVERY,
    /** The creation, the writer and the first standby of a volume that a broker needs now. */
    REQUIRED,
    SECOND_STANDBY,
    SPARE,
    CLEANUP
  }

  /** Names the create or delete call of a volume if {@code hostId} is null. */
  private record CallKey(long volumeNumber, @Nullable String hostId) {}

  private record Call(Priority priority, Volume volume, CallKey key) {}

  private final LeaderContext context;
  private final VolumeManager manager;
  private final long attachTimeoutMs;

  /** The calls in flight or waiting for their retry delay. */
  private final Set<CallKey> busyKeys = new HashSet<>();

  private int callsPerTick = MAX_CALLS_PER_TICK;
  private int remainingCallCount = MAX_CALLS_PER_TICK;
  private long optionalAttachTimeMs = Long.MIN_VALUE;

  VolumeDriver(LeaderContext context, VolumeManager manager) {
    this.context = context;
    this.manager = manager;
    attachTimeoutMs = context.settings.getValue(SupervisorSettings.ATTACH_TIMEOUT_MS);
  }

  void refillBudget() {
    callsPerTick = Math.clamp(2L * callsPerTick, 1, MAX_CALLS_PER_TICK);
    remainingCallCount = callsPerTick;
  }

  void reconcileCloudVolumes() {
    if (remainingCallCount == 0) {
      return;
    }
    List<Call> calls = new ArrayList<>();
    context.getFleet().getVolumes().forEach(volume -> addRequiredCalls(volume, calls));
    calls.sort(Comparator.comparing(Call::priority));
    for (Call call : calls) {
      if (remainingCallCount > 0
          && !isDeferred(call)
          && !context.isPending(call.key())
          && busyKeys.add(call.key())) {
        remainingCallCount--;
        startCall(call);
      }
    }
  }

  private boolean isDeferred(Call call) {
    return (call.priority() == Priority.SECOND_STANDBY || call.priority() == Priority.SPARE)
        && call.key().hostId() != null
        && context.getTimeMs() < optionalAttachTimeMs;
  }

  private void addRequiredCalls(Volume volume, List<Call> calls) {
    long volumeNumber = volume.volumeNumber();
    boolean released = volume.phase() == Volume.Phase.RELEASED;
    if (volume.volumeId() == null || (released && volume.attachments().isEmpty())) {
      // A released volume without an id is created too: only that call returns the id to delete.
      calls.add(new Call(getPriority(volume, 0), volume, new CallKey(volumeNumber, null)));
      return;
    }
    int standbyRank =
        (int)
            volume.attachments().keySet().stream()
                .filter(
                    hostId -> !hostId.equals(volume.writerHostId()) && volume.isAttached(hostId))
                .count();
    for (Map.Entry<String, Attachment> attachment : volume.attachments().entrySet()) {
      var key = new CallKey(volumeNumber, attachment.getKey());
      if (released || attachment.getValue() == Attachment.DETACHING) {
        if (attachment.getKey().equals(volume.writerHostId())
            || !context.getFleet().mayHaveFencedWriter(volume)) {
          calls.add(new Call(Priority.CLEANUP, volume, key));
        }
      } else if (attachment.getValue() == Attachment.ATTACHING) {
        calls.add(
            new Call(
                getPriority(
                    volume, attachment.getKey().equals(volume.writerHostId()) ? 0 : standbyRank++),
                volume,
                key));
      }
    }
  }

  private Priority getPriority(Volume volume, int standbyRank) {
    if (volume.phase() == Volume.Phase.RELEASED) {
      return Priority.CLEANUP;
    }
    List<Broker> brokers = context.getFleet().getActiveBrokers();
    if (volume.phase() == Volume.Phase.IN_USE
        && brokers.stream().noneMatch(broker -> volume.isAttached(broker.hostId()))) {
      return Priority.RECOVERY;
    }
    if (volume.phase() == Volume.Phase.SPARE
        && brokers.stream()
            .noneMatch(
                broker ->
                    broker.hostId().equals(volume.writerHostId())
                        && !context.getFleet().hasWritableWal(broker.brokerId()))) {
      return Priority.SPARE;
    }
    return standbyRank == 0 ? Priority.REQUIRED : Priority.SECOND_STANDBY;
  }

  private void startCall(Call call) {
    Volume volume = call.volume();
    CallKey key = call.key();
    long volumeNumber = volume.volumeNumber();
    String volumeId = volume.volumeId();
    String hostId = key.hostId();
    if (volumeId == null) {
      String clientToken = context.getFleet().getClusterId() + "-" + volumeNumber;
      CompletableFuture<String> creation =
          manager.createVolume(clientToken, volume.capacityBytes());
      if (call.priority() == Priority.REQUIRED) {
        context.onCompletion(
            creation,
            _ -> optionalAttachTimeMs = context.getTimeMs() + OPTIONAL_ATTACH_DELAY_MS,
            _ -> {});
      }
      awaitCall(
          key,
          creation.thenApply(id -> new SupervisorCommand.RecordVolumeId(volumeNumber, id)),
          CALL_TIMEOUT_MS,
          _ -> null);
    } else if (hostId == null) {
      awaitRemoval(
          key, manager.deleteVolume(volumeId), new SupervisorCommand.RemoveVolume(volumeNumber));
    } else if (volume.phase() == Volume.Phase.RELEASED
        || volume.attachments().get(hostId) == Attachment.DETACHING) {
      awaitRemoval(
          key,
          manager.detachVolume(volumeId, hostId),
          new UpdateAttachment(volumeNumber, hostId, volume.attachments().get(hostId), null));
    } else {
      awaitCall(
          key,
          manager
              .attachVolume(volumeId, hostId)
              .thenApply(
                  _ ->
                      new UpdateAttachment(
                          volumeNumber, hostId, Attachment.ATTACHING, Attachment.ATTACHED)),
          attachTimeoutMs,
          error -> chooseAttachFallback(volume, hostId, error));
    }
  }

  /** Starts again, with a new volume or a new standby, after an attachment that hangs. */
  private static @Nullable Command chooseAttachFallback(
      Volume volume, String hostId, Throwable error) {
    boolean timedOut = error instanceof TimeoutException;
    if (volume.phase() == Volume.Phase.SPARE
        && (VolumeException.hasKind(error, Kind.NOT_FOUND)
            || (timedOut && hostId.equals(volume.writerHostId())))) {
      return new SupervisorCommand.ReleaseVolume(volume.volumeNumber());
    }
    return timedOut
        ? new UpdateAttachment(
            volume.volumeNumber(), hostId, Attachment.ATTACHING, Attachment.DETACHING)
        : null;
  }

  private void awaitRemoval(CallKey key, CompletableFuture<Void> call, Command outcome) {
    awaitCall(
        key,
        call.thenApply(_ -> outcome),
        CALL_TIMEOUT_MS,
        error -> VolumeException.hasKind(error, Kind.NOT_FOUND) ? outcome : null);
  }

  /**
   * Submits the call's outcome, or after a failure the fallback; without one the call is retried.
   */
  private void awaitCall(
      CallKey key,
      CompletableFuture<Command> outcome,
      long timeoutMs,
      Function<Throwable, @Nullable Command> getFallback) {
    Consumer<Command> submitOutcome =
        command -> {
          busyKeys.remove(key);
          context.submitCommand(key, command);
        };
    context.scheduleMs(
        timeoutMs,
        () -> outcome.completeExceptionally(new TimeoutException("timeoutMs=" + timeoutMs)));
    context.onCompletion(
        outcome,
        submitOutcome,
        error -> {
          if (VolumeException.hasKind(error, Kind.THROTTLED)) {
            callsPerTick = 0;
            remainingCallCount = 0;
            busyKeys.remove(key);
            return;
          }
          LOG.warn(
              "A call for volumeNumber={}, hostId={} failed: {}",
              key.volumeNumber(),
              key.hostId(),
              error.toString());
          context.metrics.volumeCallFailures.inc();
          Command fallback = getFallback.apply(error);
          if (fallback != null) {
            submitOutcome.accept(fallback);
          } else {
            context.scheduleMs(RETRY_DELAY_MS, () -> busyKeys.remove(key));
          }
        });
  }
}
