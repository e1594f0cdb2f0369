package io.tidelog.controller.mirror;

import static java.util.Objects.requireNonNull;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeManager.VolumeDescription;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the current generation's volumes that the state does not name: those that lost a race,
 * were created on two services, or survived a deletion that answered NOT_FOUND. Runs while the
 * leader serves. Confined to the scheduler.
 */
final class MirrorAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(MirrorAuditor.class);
  private static final long INTERVAL_MS = 30_000;

  private final VolumeManager manager;
  private final TaskScope scope;
  private final MirroredState state;

  MirrorAuditor(VolumeManager manager, TaskScope scope, MirroredState state) {
    this.manager = manager;
    this.scope = scope;
    this.state = state;
  }

  void scheduleAudit() {
    scope.scheduleMs(INTERVAL_MS, this::runAudit);
  }

  private void runAudit() {
    scheduleAudit();
    scope.onCompletion(
        manager.listVolumes(),
        volumes -> volumes.stream().filter(this::isLeaked).forEach(this::deleteVolume),
        error -> LOG.debug("Cannot list volumes: {}", error.toString()));
  }

  /**
   * A later set uses only tokens above those of the current one. The result therefore holds even if
   * this leader has been replaced and its state is out of date.
   */
  private boolean isLeaked(VolumeDescription volume) {
    String prefix =
        MirrorContext.getClientTokenPrefix(
            state.getClusterId(), requireNonNull(state.getGeneration()).number());
    VolumeSet volumeSet = state.getAppliedCursor().volumeSet();
    return volume.clientToken().matches(Pattern.quote(prefix) + "\\d{1,18}")
        && Long.parseLong(volume.clientToken().substring(prefix.length()))
                / VolumeSet.TOKENS_PER_NUMBER
            <= volumeSet.number()
        && !volumeSet.volumeIds().contains(volume.volumeId())
        && !state.getRetiredVolumeIds().contains(volume.volumeId());
  }

  private void deleteVolume(VolumeDescription volume) {
    String volumeId = volume.volumeId();
    scope.onCompletion(
        manager.forceDeleteVolume(volume),
        _ -> LOG.info("Deleted the mirror's leaked volumeId={}", volumeId),
        error ->
            LOG.warn(
                "Cannot delete the mirror's leaked volumeId={}: {}", volumeId, error.toString()));
  }
}
