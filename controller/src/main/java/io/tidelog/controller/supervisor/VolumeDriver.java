package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumePlacement;
import io.tidelog.common.Completions;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.UpdateAttachment;
import io.tidelog.metadata.state.FleetTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the cloud calls that the committed volume intents require, and commits their outcomes. The
 * management API is rate-limited, so calls are issued in priority order from a budget that doubles
 * on each tick and restarts when a call is throttled.
 *
 * <p>A call that takes minutes cannot be told from one that hangs, so none is abandoned. After
 * volume.attach.timeout.ms it is repeated, at growing intervals, and the first success counts.
 * Confined to the supervisor's scheduler.
 */
final class VolumeDriver {
  private static final Logger LOG = LoggerFactory.getLogger(VolumeDriver.class);
  private static final int MAX_CALLS_PER_TICK = 32;
  private static final long RETRY_DELAY_MS = 1_000;
  private static final long WARNING_INTERVAL_MS = 30_000;
  private static final long MAX_REPEAT_INTERVAL_MS = 60_000;

  /** How long a host that has reached its attachment limit is not chosen as a standby. */
  private static final long FULL_HOST_BACKOFF_MS = 60_000;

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

  private enum Action {
    CREATE,
    ATTACH,
    DETACH,
    DELETE
  }

  private record CallKey(Action action, long volumeNumber, String hostId) {}

  private record Call(Priority priority, Volume volume, CallKey key) {}

  /** The calls that have been made for one key. */
  private static final class Operation {
    long startTimeMs;
    long nextCallTimeMs = Long.MIN_VALUE;
    int callCount;

    /** Whether a call has failed with an error that may be specific to its volume. */
    boolean failed;
  }

  private final LeaderContext context;
  private final VolumeManager manager;
  private final SlowVolumeServices slowServices;
  private final WalReplacer replacer;
  private final long attachTimeoutMs;

  private final Map<CallKey, Operation> operations = new HashMap<>();
  private final Map<String, Long> rejectionTimeMsByHostId = new HashMap<>();

  private final Map<Action, Integer> failureCountByAction = new EnumMap<>(Action.class);
  private final Map<Action, Long> nextWarningTimeMsByAction = new EnumMap<>(Action.class);
  private boolean hasRequiredCalls;
  private int callsPerTick = MAX_CALLS_PER_TICK;
  private int remainingCallCount = MAX_CALLS_PER_TICK;
  private long optionalAttachTimeMs = Long.MIN_VALUE;
  private long throttleTimeMs = Long.MIN_VALUE;

  VolumeDriver(
      LeaderContext context,
      VolumeManager manager,
      SlowVolumeServices slowServices,
      WalReplacer replacer) {
    this.replacer = replacer;
    this.context = context;
    this.manager = manager;
    this.slowServices = slowServices;
    attachTimeoutMs = context.settings.getValue(SupervisorSettings.ATTACH_TIMEOUT_MS);
  }

  void refillBudget() {
    callsPerTick = Math.clamp(2L * callsPerTick, 1, MAX_CALLS_PER_TICK);
    // No outcome could be committed, and the replacement of a full mirror needs the API rate.
    remainingCallCount = context.hasSubmitFailedWithin(RETRY_DELAY_MS) ? 0 : callsPerTick;
  }

  void reconcileCloudVolumes() {
    List<Call> calls = new ArrayList<>();
    context.getFleet().getVolumes().forEach(volume -> addRequiredCalls(volume, calls));
    hasRequiredCalls = !calls.isEmpty();
    operations.keySet().retainAll(calls.stream().map(Call::key).collect(Collectors.toSet()));
    long nowMs = context.getTimeMs();
    rejectionTimeMsByHostId.values().removeIf(timeMs -> nowMs - timeMs > FULL_HOST_BACKOFF_MS);
    calls.sort(Comparator.comparing(Call::priority));
    for (Call call : calls) {
      if (remainingCallCount > 0 && !isDeferred(call) && !context.isPending(call.key())) {
        Operation operation = operations.computeIfAbsent(call.key(), _ -> new Operation());
        if (nowMs >= operation.nextCallTimeMs) {
          remainingCallCount--;
          startCall(call, operation);
        }
      }
    }
  }

  /** Returns whether the attachment has been in progress for more than volume.attach.timeout.ms. */
  boolean isAttachmentOverdue(Volume volume, String hostId) {
    Operation operation = operations.get(new CallKey(Action.ATTACH, volume.volumeNumber(), hostId));
    return operation != null && isOverdue(operation);
  }

  /**
   * Returns whether the creation has failed and is overdue. One that is only slow has not failed.
   */
  boolean isCreationFailing(Volume volume) {
    Operation operation =
        operations.get(new CallKey(Action.CREATE, volume.volumeNumber(), volume.writerHostId()));
    return operation != null
        && operation.failed
        && context.getTimeMs() - operation.startTimeMs > attachTimeoutMs;
  }

  /** Returns whether the creation has failed, or it or the attachment to the writer is overdue. */
  boolean isProvisioningDelayed(Volume volume) {
    Operation creation =
        operations.get(new CallKey(Action.CREATE, volume.volumeNumber(), volume.writerHostId()));
    return (creation != null && (creation.failed || isOverdue(creation)))
        || isAttachmentOverdue(volume, volume.writerHostId());
  }

  private boolean isOverdue(Operation operation) {
    return operation.callCount > 0 && context.getTimeMs() - operation.startTimeMs > attachTimeoutMs;
  }

  /** Returns whether the rate limit has delayed a call recently, or may be needed for joins. */
  boolean isRateLimitNeeded() {
    long nowMs = context.getTimeMs();
    return throttleTimeMs > nowMs - OPTIONAL_ATTACH_DELAY_MS || nowMs < optionalAttachTimeMs;
  }

  /** Returns whether the last reconciliation found a call to make or to wait for. */
  boolean hasRequiredCalls() {
    return hasRequiredCalls;
  }

  boolean hasRejectedAttachment(String hostId) {
    return rejectionTimeMsByHostId.containsKey(hostId);
  }

  private boolean isDeferred(Call call) {
    if (call.priority() == Priority.CLEANUP) {
      return slowServices.isUnavailable(call.volume());
    }
    return (call.priority() == Priority.SECOND_STANDBY || call.priority() == Priority.SPARE)
        && call.key().action() == Action.ATTACH
        && context.getTimeMs() < optionalAttachTimeMs;
  }

  private void addRequiredCalls(Volume volume, List<Call> calls) {
    long volumeNumber = volume.volumeNumber();
    String writerHostId = volume.writerHostId();
    boolean released = volume.phase() == Volume.Phase.RELEASED;
    if (volume.volumeId() == null || (released && volume.attachments().isEmpty())) {
      // A released volume without an id is created too: only that call returns the id to delete.
      Action action = volume.volumeId() == null ? Action.CREATE : Action.DELETE;
      calls.add(
          new Call(
              getPriority(volume, 0), volume, new CallKey(action, volumeNumber, writerHostId)));
      return;
    }
    int standbyRank =
        (int)
            volume.attachments().keySet().stream()
                .filter(hostId -> !hostId.equals(writerHostId) && volume.isAttached(hostId))
                .count();
    for (Map.Entry<String, Attachment> attachment : volume.attachments().entrySet()) {
      String hostId = attachment.getKey();
      if (released || attachment.getValue() == Attachment.DETACHING) {
        calls.add(
            new Call(Priority.CLEANUP, volume, new CallKey(Action.DETACH, volumeNumber, hostId)));
      } else if (attachment.getValue() == Attachment.ATTACHING) {
        Priority priority = getPriority(volume, hostId.equals(writerHostId) ? 0 : standbyRank++);
        calls.add(new Call(priority, volume, new CallKey(Action.ATTACH, volumeNumber, hostId)));
      }
    }
  }

  private Priority getPriority(Volume volume, int standbyRank) {
    if (volume.phase() == Volume.Phase.RELEASED) {
      return Priority.CLEANUP;
    }
    if (volume.phase() == Volume.Phase.IN_USE
        && volume.attachments().keySet().stream()
            .filter(volume::isAttached)
            .allMatch(hostId -> streamActiveBrokers(hostId).findAny().isEmpty())) {
      return Priority.RECOVERY;
    }
    if (volume.phase() == Volume.Phase.SPARE
        && streamActiveBrokers(volume.writerHostId()).noneMatch(replacer::needsWal)) {
      return Priority.SPARE;
    }
    return standbyRank == 0 ? Priority.REQUIRED : Priority.SECOND_STANDBY;
  }

  private Stream<Broker> streamActiveBrokers(String hostId) {
    return context.getFleet().getHostBrokers(hostId).stream()
        .filter(broker -> broker.phase() == Broker.Phase.ACTIVE);
  }

  private void startCall(Call call, Operation operation) {
    long nowMs = context.getTimeMs();
    boolean repeated = operation.callCount++ > 0;
    if (!repeated) {
      operation.startTimeMs = nowMs;
    }
    operation.nextCallTimeMs =
        nowMs
            + Math.max(
                attachTimeoutMs, Math.min(nowMs - operation.startTimeMs, MAX_REPEAT_INTERVAL_MS));
    context.onCompletion(
        callManager(call, repeated),
        outcome -> {
          if (operations.remove(call.key(), operation)) {
            if (call.key().action() == Action.CREATE && call.priority() == Priority.REQUIRED) {
              optionalAttachTimeMs = context.getTimeMs() + OPTIONAL_ATTACH_DELAY_MS;
            }
            context.submitCommand(call.key(), outcome);
          }
        },
        error -> handleFailure(call, operation, error));
  }

  /** Returns the command that records the call's effect. */
  private CompletableFuture<Command> callManager(Call call, boolean repeated) {
    Volume volume = call.volume();
    long volumeNumber = volume.volumeNumber();
    String volumeId = Objects.requireNonNullElse(volume.volumeId(), "");
    String hostId = call.key().hostId();
    return switch (call.key().action()) {
      case CREATE ->
          manager
              .createVolume(
                  getClientTokenPrefix(context.getFleet()) + volumeNumber,
                  volume.capacityBytes(),
                  volume.location() == null
                      ? getPlacement(hostId)
                      : VolumePlacement.requireService(hostId, volume.location().serviceId()))
              .thenApply(id -> new SupervisorCommand.RecordVolumeId(volumeNumber, id));
      case ATTACH ->
          manager
              .attachVolume(volumeId, hostId)
              .thenApply(
                  _ ->
                      new UpdateAttachment(
                          volumeNumber, hostId, Attachment.ATTACHING, Attachment.ATTACHED));
      case DETACH ->
          ignoreMissingVolume(
                  repeated
                      ? manager.forceDetachVolume(volumeId, hostId)
                      : manager.detachVolume(volumeId, hostId))
              .thenApply(
                  _ ->
                      new UpdateAttachment(
                          volumeNumber, hostId, volume.attachments().get(hostId), null));
      case DELETE ->
          ignoreMissingVolume(manager.deleteVolume(volumeId))
              .thenApply(_ -> new SupervisorCommand.RemoveVolume(volumeNumber));
    };
  }

  private VolumePlacement getPlacement(String hostId) {
    String zone =
        context.getFleet().getHostBrokers(hostId).stream().map(Broker::zone).findFirst().orElse("");
    return new VolumePlacement(hostId, zone, slowServices.getAvoidedServiceIds());
  }

  /** A volume's client token is this prefix and its volumeNumber. */
  static String getClientTokenPrefix(FleetTable fleet) {
    return fleet.getClusterId() + "-";
  }

  private static CompletableFuture<Void> ignoreMissingVolume(CompletableFuture<Void> removal) {
    return removal.exceptionallyCompose(
        error ->
            VolumeException.hasKind(Completions.unwrapFailure(error), Kind.NOT_FOUND)
                ? CompletableFuture.completedFuture(null)
                : removal);
  }

  private void handleFailure(Call call, Operation operation, Throwable error) {
    long nowMs = context.getTimeMs();
    if (VolumeException.hasKind(error, Kind.THROTTLED)) {
      throttleTimeMs = nowMs;
      callsPerTick = 0;
      remainingCallCount = 0;
      operation.callCount--;
      operation.nextCallTimeMs = nowMs;
      return;
    }
    CallKey key = call.key();
    logFailure(key, error);
    context.metrics.volumeCallFailures.inc();
    // Calls for volumes that stay missing must leave the rate limit to those of lower priority.
    boolean missing = VolumeException.hasKind(error, Kind.NOT_FOUND);
    operation.nextCallTimeMs =
        missing
            ? nowMs
                + Math.clamp(nowMs - operation.startTimeMs, RETRY_DELAY_MS, MAX_REPEAT_INTERVAL_MS)
            : Math.min(operation.nextCallTimeMs, nowMs + RETRY_DELAY_MS);
    operation.failed |= !VolumeException.hasKind(error, Kind.REJECTED);
    if (key.action() == Action.CREATE && call.volume().phase() == Volume.Phase.RELEASED) {
      // VolumeAuditor finds anything that the calls have created by its client token.
      context.submitCommand(key, new SupervisorCommand.RemoveVolume(key.volumeNumber()));
    }
    if (key.action() == Action.ATTACH && VolumeException.hasKind(error, Kind.REJECTED)) {
      rejectionTimeMsByHostId.put(key.hostId(), nowMs);
      if (!key.hostId().equals(call.volume().writerHostId())) {
        context.submitCommand(
            key,
            new UpdateAttachment(
                key.volumeNumber(), key.hostId(), Attachment.ATTACHING, Attachment.DETACHING));
      }
    }
  }

  /** Logs one failure of each action per WARNING_INTERVAL_MS. */
  private void logFailure(CallKey key, Throwable error) {
    long nowMs = context.getTimeMs();
    int failureCount = failureCountByAction.merge(key.action(), 1, Integer::sum);
    if (nowMs >= nextWarningTimeMsByAction.getOrDefault(key.action(), Long.MIN_VALUE)) {
      nextWarningTimeMsByAction.put(key.action(), nowMs + WARNING_INTERVAL_MS);
      failureCountByAction.remove(key.action());
      LOG.warn(
          "{} of volumeNumber={} for hostId={} failed (failureCount={} since the last warning): {}",
          key.action(),
          key.volumeNumber(),
          key.hostId(),
          failureCount,
          error.toString());
    }
  }
}
