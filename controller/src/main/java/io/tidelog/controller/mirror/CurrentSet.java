package io.tidelog.controller.mirror;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the volumes of the state's current set open, with heartbeats. Followers do so too, so that
 * a new leader waits for no attachment. Confined to the scheduler.
 */
final class CurrentSet implements AutoCloseable {
  private static final int UNREACHABLE_HEARTBEAT_COUNT = 2;
  private static final int MAX_SET_VOLUME_COUNT = 3;

  private final MirrorContext context;
  private final TaskScope scope;
  private final MirroredState state;
  private @Nullable VolumeSet openSet;
  private List<MirrorVolume> volumes = List.of();

  CurrentSet(MirrorContext context, TaskScope scope, MirroredState state) {
    this.context = context;
    this.scope = scope;
    this.state = state;
  }

  /** Returns the volumes of the current set, or none if there is no generation. */
  List<MirrorVolume> getVolumes() {
    if (state.getGeneration() != null && !state.getAppliedCursor().volumeSet().equals(openSet)) {
      close();
      openSet = state.getAppliedCursor().volumeSet();
      context.updateServices(state);
      volumes = MirrorVolume.openSet(context, openSet);
      volumes.forEach(MirrorVolume::monitorOperations);
      volumes.forEach(MirrorVolume::sendHeartbeats);
      if (state.getSetStartIndex() <= requireNonNull(state.getGeneration()).startIndex()) {
        detachEarlierSets();
      }
    }
    return volumes;
  }

  boolean isReachable() {
    return canConfirm(volume -> volume.hasAnswered() && !isUnresponsive(volume));
  }

  /** Unlike the negation of {@link #isReachable}, this is false for a set that was just opened. */
  boolean isUnreachable() {
    return !getVolumes().isEmpty() && !canConfirm(volume -> !isUnresponsive(volume));
  }

  boolean isFenced() {
    return getVolumes().stream().anyMatch(MirrorVolume::isFenced);
  }

  List<String> getMissingVolumeIds() {
    return getVolumes().stream()
        .filter(MirrorVolume::isMissing)
        .map(MirrorVolume::getVolumeId)
        .toList();
  }

  Set<String> listUnreadableServiceIds() {
    return getVolumes().stream()
        .filter(MirrorVolume::isUnreadable)
        .map(volume -> context.volumeManager().getServiceId(volume.getVolumeId()))
        .collect(Collectors.toSet());
  }

  /** Returns whether the volumes that still exist may lack a confirmed entry. */
  boolean isIncomplete() {
    int missingCount = getMissingVolumeIds().size();
    return missingCount > 0 && getVolumes().size() - missingCount < VolumeSet.READ_QUORUM;
  }

  /**
   * Returns whether exactly one volume of a redundant set does not answer. Of three volumes, the
   * other two need no answer of one that is known to be lost.
   */
  boolean lacksOneAnswer() {
    return !getVolumes().isEmpty()
        && getSet().isRedundant()
        && (getMissingVolumeIds().isEmpty() || getVolumes().size() == getSet().getWriteQuorum())
        && getVolumes().stream().filter(CurrentSet::isUnresponsive).count() == 1;
  }

  /** Returns the volumes that do not answer, or that count only together with all others. */
  List<String> getDegradedVolumeIds() {
    return getVolumes().stream()
        .filter(volume -> isUnresponsive(volume) || volume.hasRestarted())
        .map(MirrorVolume::getVolumeId)
        .toList();
  }

  /** Returns the failures of the volumes whose last operation failed, or empty. */
  String describeFailures() {
    return getVolumes().stream()
        .map(MirrorVolume::getLastFailure)
        .filter(failure -> !failure.isEmpty())
        .collect(Collectors.joining(". "));
  }

  @Override
  public void close() {
    volumes.forEach(MirrorVolume::close);
  }

  /**
   * Frees attachments for a restored generation's first set. An outage of the bucket may have left
   * as many sets as this host can attach, and only a leader on the new set deletes them. The last
   * one stays, since a controller of the former generation reads its fence there.
   */
  private void detachEarlierSets() {
    List<String> retiredIds = state.getRetiredVolumeIds();
    String hostId = context.volumeHost().getHostId();
    for (String volumeId :
        retiredIds.subList(0, Math.max(0, retiredIds.size() - MAX_SET_VOLUME_COUNT))) {
      var _ =
          scope.retryCall(
              "detach the mirror's retired volumeId=" + volumeId,
              TaskScope.CLOUD_TIMEOUT_MS,
              () ->
                  MirrorRotation.ignoreMissingVolume(
                      context.volumeManager().forceDetachVolume(volumeId, hostId)));
    }
  }

  private VolumeSet getSet() {
    return state.getAppliedCursor().volumeSet();
  }

  /** Returns whether the volumes that match {@code confirms} suffice for an entry. */
  private boolean canConfirm(Predicate<MirrorVolume> confirms) {
    List<WriteQuorum.Progress> progress = new ArrayList<>();
    for (MirrorVolume volume : getVolumes()) {
      long index = confirms.test(volume) ? 1 : 0;
      progress.add(
          new WriteQuorum.Progress(index, volume.hasRestarted() ? 0 : index, volume.isMissing()));
    }
    return !progress.isEmpty()
        && WriteQuorum.computeConfirmedIndex(progress, getSet().getWriteQuorum()) > 0;
  }

  private static boolean isUnresponsive(MirrorVolume volume) {
    return volume.getMissedHeartbeatCount() >= UNREACHABLE_HEARTBEAT_COUNT;
  }
}
