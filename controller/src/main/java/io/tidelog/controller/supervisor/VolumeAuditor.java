package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeManager.VolumeDescription;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.UpdateAttachment;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically compares the committed attachments with the cloud's. They differ after a late call
 * of a former leader, the replacement of a host or the loss of a volume.
 */
final class VolumeAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(VolumeAuditor.class);
  private static final long INTERVAL_MS = 30_000;

  private final LeaderContext context;
  private final VolumeManager manager;

  VolumeAuditor(LeaderContext context, VolumeManager manager) {
    this.context = context;
    this.manager = manager;
  }

  void scheduleAudit() {
    context.scheduleMs(
        INTERVAL_MS,
        () -> {
          List<Volume> volumes = List.copyOf(context.getFleet().getVolumes());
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
