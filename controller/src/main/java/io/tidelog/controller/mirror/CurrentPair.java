package io.tidelog.controller.mirror;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the volumes of the state's current pair open, with heartbeats. Followers do so too, so that
 * a new leader waits for no attachment. Confined to the scheduler.
 */
final class CurrentPair implements AutoCloseable {
  private static final int UNREACHABLE_HEARTBEAT_COUNT = 2;

  private final MirrorContext context;
  private final MirroredState state;
  private @Nullable MirrorPair openPair;
  private List<MirrorVolume> volumes = List.of();

  CurrentPair(MirrorContext context, MirroredState state) {
    this.context = context;
    this.state = state;
  }

  /** Returns the volumes of the current pair, or none if there is no generation. */
  List<MirrorVolume> getVolumes() {
    if (state.getGeneration() != null && !state.getAppliedCursor().pair().equals(openPair)) {
      close();
      openPair = state.getAppliedCursor().pair();
      volumes = MirrorVolume.openPair(context, openPair);
      volumes.forEach(MirrorVolume::sendHeartbeats);
    }
    return volumes;
  }

  boolean isReachable() {
    return getVolumes().stream()
        .anyMatch(volume -> volume.hasAnswered() && !isUnresponsive(volume));
  }

  /** Unlike the negation of {@link #isReachable}, this is false for a pair that was just opened. */
  boolean isUnreachable() {
    return !getVolumes().isEmpty() && getVolumes().stream().allMatch(CurrentPair::isUnresponsive);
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

  private static boolean isUnresponsive(MirrorVolume volume) {
    return volume.getMissedHeartbeatCount() >= UNREACHABLE_HEARTBEAT_COUNT;
  }
}
