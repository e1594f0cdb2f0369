package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeManager.VolumeDescription;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.UpdateAttachment;
import io.tidelog.metadata.state.FleetTable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically compares the committed attachments with the cloud's. They differ after a late call
 * of a former leader, the replacement of a host or the loss of a volume. A listing may be out of
 * date, so it is compared only with the volumes that have not changed since the previous audit.
 */
final class VolumeAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(VolumeAuditor.class);
  private static final long INTERVAL_MS = 30_000;

  private final LeaderContext context;
  private final VolumeManager manager;
  private Set<String> leakedVolumeIds = Set.of();

  VolumeAuditor(LeaderContext context, VolumeManager manager) {
    this.context = context;
    this.manager = manager;
  }

  void scheduleAudit() {
    List<Volume> volumes = List.copyOf(context.getFleet().getVolumes());
    context.scheduleMs(
        INTERVAL_MS,
        () -> {
          context.onCompletion(
              manager.listVolumes(),
              descriptions -> auditVolumes(volumes, descriptions),
              error -> LOG.debug("Cannot list volumes: {}", error.toString()));
          scheduleAudit();
        });
  }

  private void auditVolumes(
      List<Volume> volumesBeforeListing, List<VolumeDescription> descriptions) {
    Map<String, VolumeDescription> descriptionsById =
        descriptions.stream()
            .collect(Collectors.toMap(VolumeDescription::volumeId, description -> description));
    deleteLeakedVolumes(descriptions);
    for (Volume volume : volumesBeforeListing) {
      if (volume.volumeId() != null
          && volume.equals(context.getFleet().findVolume(volume.volumeNumber()))) {
        VolumeDescription description = descriptionsById.get(volume.volumeId());
        if (description != null) {
          repairAttachments(volume, description.attachedHostIds());
        } else if (volume.phase() == Volume.Phase.SPARE) {
          context.submitCommand(new SupervisorCommand.ReleaseVolume(volume.volumeNumber()));
        }
      }
    }
  }

  /**
   * Deletes the volumes that two consecutive listings show without an attachment, although the
   * state has removed them. A late create call or a premature NOT_FOUND leaves such a volume.
   */
  private void deleteLeakedVolumes(List<VolumeDescription> descriptions) {
    Set<String> previousIds = leakedVolumeIds;
    leakedVolumeIds =
        descriptions.stream()
            .filter(volume -> volume.attachedHostIds().isEmpty() && isRemoved(volume.clientToken()))
            .map(VolumeDescription::volumeId)
            .collect(Collectors.toSet());
    for (String volumeId : leakedVolumeIds) {
      if (previousIds.contains(volumeId)) {
        context.onCompletion(
            manager.deleteVolume(volumeId),
            _ -> LOG.info("Deleted the leaked volumeId={}", volumeId),
            error ->
                LOG.warn("Cannot delete the leaked volumeId={}: {}", volumeId, error.toString()));
      }
    }
  }

  /** A volumeNumber above the last epoch may belong to a later leader. */
  private boolean isRemoved(String clientToken) {
    FleetTable fleet = context.getFleet();
    String prefix = VolumeDriver.getClientTokenPrefix(fleet);
    if (!clientToken.matches(Pattern.quote(prefix) + "\\d{1,18}")) {
      return false;
    }
    long volumeNumber = Long.parseLong(clientToken.substring(prefix.length()));
    return fleet.findVolume(volumeNumber) == null && volumeNumber <= fleet.getLastEpoch();
  }

  private void repairAttachments(Volume volume, List<String> attachedHostIds) {
    for (String hostId : volume.attachments().keySet()) {
      if (volume.isAttached(hostId) && !attachedHostIds.contains(hostId)) {
        context.submitCommand(
            new UpdateAttachment(
                volume.volumeNumber(), hostId, Attachment.ATTACHED, Attachment.ATTACHING));
      }
    }
    for (String hostId : attachedHostIds) {
      if (!volume.attachments().containsKey(hostId)) {
        context.submitCommand(
            new UpdateAttachment(volume.volumeNumber(), hostId, null, Attachment.DETACHING));
      }
    }
  }
}
