package io.tidelog.controller.mirror;

import static java.util.Objects.requireNonNull;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.Completions;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.controller.backup.BackupSource;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.state.SnapshotImage;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a set that is half full, has a failed volume or lacks an available failure domain, and
 * deletes the retired volumes once a stored backup names the current set. Runs while the leader
 * serves. Confined to the scheduler.
 */
final class MirrorRotation implements BackupSource {
  private static final Logger LOG = LoggerFactory.getLogger(MirrorRotation.class);
  private static final int FAILED_HEARTBEAT_COUNT = 30;
  private static final long LISTING_INTERVAL_MS = 2_000;

  /** Two sets. The next leader may need the latest one. */
  static final int MAX_ATTACHED_RETIRED_COUNT = 6;

  private final MirrorContext context;
  private final TaskScope scope;
  private final MirroredState state;
  private final CurrentSet volumeSet;
  private final Proposer proposer;
  private long backupIndex;
  private boolean switching;
  private boolean listingDue = true;

  /** The retired volumes whose deletion has started. */
  private final Set<String> deletingVolumeIds = new HashSet<>();

  private final Set<String> detachingVolumeIds = new HashSet<>();

  // The setStartIndex for which PublishConfirmedIndex was last submitted, and last applied.
  private long publishingIndex;
  private long publishedIndex;

  MirrorRotation(
      MirrorContext context,
      TaskScope scope,
      MirroredState state,
      CurrentSet volumeSet,
      Proposer proposer) {
    this.context = context;
    this.scope = scope;
    this.state = state;
    this.volumeSet = volumeSet;
    this.proposer = proposer;
  }

  void reconcileSets() {
    refreshAvailability();
    if (!switching && volumeSet.isReachable() && (isSwitchDue() || canSpanMoreDomains())) {
      switching = true;
      scope.onSuccess(switchSet(), _ -> switching = false);
    }
    deletingVolumeIds.retainAll(state.getRetiredVolumeIds());
    if (deletingVolumeIds.size() < state.getRetiredVolumeIds().size() && !isBackupRequired()) {
      if (isSwitchPublished()) {
        state.getRetiredVolumeIds().stream()
            .filter(deletingVolumeIds::add)
            .forEach(this::startDeletion);
      } else {
        publishSwitch();
      }
    } else if (isBackupRequired()) {
      detachOldVolumes();
    }
  }

  /** An outage of the bucket retains any number of sets, which would use up the attachments. */
  private void detachOldVolumes() {
    List<String> retiredIds = List.copyOf(state.getRetiredVolumeIds());
    detachingVolumeIds.retainAll(retiredIds);
    retiredIds.stream()
        .limit(Math.max(0, retiredIds.size() - MAX_ATTACHED_RETIRED_COUNT))
        .filter(detachingVolumeIds::add)
        .forEach(
            volumeId -> {
              var _ =
                  scope.retryCall(
                      "detach the mirror's retired volumeId=" + volumeId,
                      TaskScope.CLOUD_TIMEOUT_MS,
                      () -> ignoreMissingVolume(detachAllHosts(volumeId, true)));
            });
  }

  @Override
  public long getAppliedIndex() {
    return state.getAppliedIndex();
  }

  @Override
  public SnapshotImage captureBackup() {
    return state.captureBackup(context.cipher());
  }

  @Override
  public boolean isBackupRequired() {
    return backupIndex < state.getSetStartIndex();
  }

  @Override
  public void onBackupStored(long index) {
    backupIndex = Math.max(backupIndex, index);
  }

  private boolean isSwitchDue() {
    MirrorCursor cursor = state.getAppliedCursor();
    return cursor.position() >= cursor.volumeSet().getUsableBytes() / 2
        || needsSecondService()
        || canLeaveDrainingService()
        || getPlacement().canLeaveSharedDisk(cursor.volumeSet().volumeIds())
        || isOutdated(cursor.volumeSet())
        || volumeSet.getVolumes().stream()
            .anyMatch(
                volume ->
                    volume.isMissing()
                        || volume.hasRestarted()
                        || volume.getMissedHeartbeatCount() >= FAILED_HEARTBEAT_COUNT);
  }

  private CompletableFuture<Void> switchSet() {
    MirrorCursor cursor = state.getAppliedCursor();
    LOG.info(
        "Replacing the mirror's volumeIds={} at position={}",
        cursor.volumeSet().volumeIds(),
        cursor.position());
    Set<String> avoidedServiceIds =
        volumeSet.getVolumes().stream()
            .filter(volume -> volume.getMissedHeartbeatCount() >= FAILED_HEARTBEAT_COUNT)
            .map(volume -> context.volumeManager().getServiceId(volume.getVolumeId()))
            .collect(Collectors.toSet());
    return new SetCreation(context, scope, state, requireNonNull(state.getGeneration()).number())
        .createSet(cursor.volumeSet().number() + 1, avoidedServiceIds)
        .thenCompose(
            next ->
                // Otherwise the next attempt uses the same tokens, and so the same volumes.
                isSwitchDue()
                        || getPlacement().countDomains(next.volumeIds()) > countCurrentDomains()
                    ? proposer.submitAction(new LogEntry.SwitchMirror(next))
                    : CompletableFuture.completedFuture(null));
  }

  /** See {@link MirrorStatus#redundancyProblem}. */
  String describeMissingRedundancy() {
    int targetCount = getPlacement().getTargetDomainCount();
    if (countCurrentDomains() < targetCount) {
      return "The controllers' mirror spans %d of %d failure domains. It is replaced once the other volume services answer the controller leader."
          .formatted(countCurrentDomains(), targetCount);
    }
    return targetCount == 1 || volumeSet.getDegradedVolumeIds().isEmpty()
        ? ""
        : "The controllers' mirror lacks redundancy until it is replaced: the services of its volumes %s have restarted or do not answer."
            .formatted(volumeSet.getDegradedVolumeIds());
  }

  /** Only a listing reveals that the service of another domain has returned. */
  private void refreshAvailability() {
    if (listingDue && countCurrentDomains() < getPlacement().getTargetDomainCount()) {
      listingDue = false;
      scope.onSuccess(
          context.volumeManager().listVolumes().exceptionally(_ -> List.of()),
          _ -> scope.scheduleMs(LISTING_INTERVAL_MS, () -> listingDue = true));
    }
  }

  /** Waits while the next set would span fewer domains than it should. */
  private boolean canLeaveDrainingService() {
    Set<String> drainingIds = context.volumeManager().getDrainingServiceIds();
    MirrorPlacement placement = getPlacement();
    return !drainingIds.isEmpty()
        && state.getAppliedCursor().volumeSet().volumeIds().stream()
            .map(context.volumeManager()::getServiceId)
            .anyMatch(drainingIds::contains)
        && placement.selectServiceIds(0, Set.of()).size()
            >= Math.min(countCurrentDomains(), placement.getTargetDomainCount());
  }

  /** See {@link MirrorStatus#requiredServiceIds}. */
  Set<String> listRequiredServiceIds() {
    VolumeManager manager = context.volumeManager();
    // The next set may have been placed before a service began to drain.
    Set<String> serviceIds =
        new TreeSet<>(switching ? manager.getZoneByServiceId().keySet() : Set.of());
    state
        .getAppliedCursor()
        .volumeSet()
        .volumeIds()
        .forEach(id -> serviceIds.add(manager.getServiceId(id)));
    for (String volumeId : state.getRetiredVolumeIds()) {
      String serviceId = manager.getServiceId(volumeId);
      if (!deletingVolumeIds.contains(volumeId)
          || manager.getAvailabilityByServiceId().getOrDefault(serviceId, false)) {
        serviceIds.add(serviceId);
      }
    }
    return serviceIds;
  }

  /** Submits {@code command} unless it removes a volume service that the mirror still needs. */
  CompletableFuture<CommandResult> submitCommand(Command command) {
    if (command instanceof OperatorCommand.SetVolumeServices(VolumeServiceList services)) {
      Set<String> serviceIds = services.listServiceIds(VolumeServiceList.Phase.REMOVED);
      serviceIds.retainAll(context.volumeManager().getDrainingServiceIds());
      serviceIds.retainAll(listRequiredServiceIds());
      if (!serviceIds.isEmpty()) {
        return CompletableFuture.completedFuture(
            new CommandResult(
                CommandResult.Status.UNAVAILABLE,
                "The controllers' mirror still needs volume services " + serviceIds,
                0,
                0,
                List.of()));
      }
    }
    return proposer.submitCommand(command);
  }

  private boolean canSpanMoreDomains() {
    return getPlacement().selectServiceIds(0, Set.of()).size() > countCurrentDomains();
  }

  private int countCurrentDomains() {
    return getPlacement().countDomains(state.getAppliedCursor().volumeSet().volumeIds());
  }

  private MirrorPlacement getPlacement() {
    return MirrorPlacement.of(context, state);
  }

  /** In a single failure domain, only a changed setting lets a set have more volumes. */
  private boolean isOutdated(VolumeSet current) {
    MirrorPlacement placement = getPlacement();
    return (placement.storesQuorum() && !current.hasFrameCopies())
        || (current.volumeIds().size() < placement.maxVolumeCount()
            && placement.getTargetDomainCount() == 1);
  }

  /** Two volumes on one service are one copy, which is acceptable only while no other answers. */
  private boolean needsSecondService() {
    return Collections.frequency(getPlacement().getAvailabilityByServiceId().values(), true) > 1
        && !getSharedServiceId().isEmpty();
  }

  /** See {@link MirrorStatus#sharedServiceId}. */
  String getSharedServiceId() {
    VolumeManager manager = context.volumeManager();
    List<String> serviceIds =
        state.getAppliedCursor().volumeSet().volumeIds().stream()
            .map(manager::getServiceId)
            .distinct()
            .toList();
    return getPlacement().getAvailabilityByServiceId().size() > 1 && serviceIds.size() == 1
        ? serviceIds.getFirst()
        : "";
  }

  /** Until an entry states that the switch is confirmed, the next leader needs the old set. */
  private boolean isSwitchPublished() {
    // A full set accepts no such entry, but has one: earlier proposals fill at most half of a
    // set.
    MirrorCursor cursor = state.getAppliedCursor();
    return publishedIndex == state.getSetStartIndex()
        || cursor.position() > cursor.volumeSet().getUsableBytes() / 4 * 3;
  }

  private void publishSwitch() {
    long index = state.getSetStartIndex();
    if (publishingIndex < index) {
      publishingIndex = index;
      scope.onSuccess(
          proposer.submitAction(new LogEntry.PublishConfirmedIndex()),
          _ -> publishedIndex = Math.max(publishedIndex, index));
    }
  }

  /**
   * Needs no space in the mirror, whose replacement may be waiting for this volume's attachments.
   */
  private void startDeletion(String volumeId) {
    scope.onSuccess(
        deleteVolume(volumeId)
            .thenCompose(
                _ -> proposer.submitAction(new LogEntry.RemoveRetiredVolumes(List.of(volumeId)))),
        _ -> {});
  }

  private CompletableFuture<Void> deleteVolume(String volumeId) {
    long forceTimeNs =
        scope.getTimeNs() + TimeUnit.MILLISECONDS.toNanos(TaskScope.CLOUD_TIMEOUT_MS);
    return scope.retryCall(
        "delete the mirror's retired volumeId=" + volumeId,
        TaskScope.CLOUD_TIMEOUT_MS,
        () ->
            ignoreMissingVolume(
                detachAllHosts(volumeId, scope.getTimeNs() - forceTimeNs >= 0)
                    .thenCompose(_ -> context.volumeManager().deleteVolume(volumeId))));
  }

  static CompletableFuture<Void> ignoreMissingVolume(CompletableFuture<Void> call) {
    return call.exceptionallyCompose(
        error ->
            VolumeException.hasKind(
                    Completions.unwrapFailure(error), VolumeException.Kind.NOT_FOUND)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<Void> detachAllHosts(String volumeId, boolean forced) {
    VolumeManager manager = context.volumeManager();
    return manager
        .listVolumes()
        .thenCompose(
            volumes ->
                Completions.awaitAll(
                    volumes.stream()
                        .filter(volume -> volume.volumeId().equals(volumeId))
                        .flatMap(volume -> volume.attachedHostIds().stream())
                        .map(
                            hostId ->
                                forced
                                    ? manager.forceDetachVolume(volumeId, hostId)
                                    : manager.detachVolume(volumeId, hostId))
                        .toList()));
  }
}
