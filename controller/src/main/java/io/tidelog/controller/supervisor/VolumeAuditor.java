package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeManager.VolumeDescription;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.UpdateAttachment;
import io.tidelog.metadata.state.FleetTable;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically compares the committed attachments with the cloud's. They differ after a late call
 * of a former leader, a detachment by someone else or the loss of a volume.
 *
 * <p>A listing may be out of date, so an attachment that changed during the recent audits is
 * skipped. A new leader does not wait for that history, since frequent elections would then prevent
 * every repair; an unnecessary repair only repeats a call.
 */
final class VolumeAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(VolumeAuditor.class);
  private static final long INTERVAL_MS = 2_000;
  private static final int RECENT_AUDIT_COUNT = 6;

  /**
   * Leaked volumes and missing unreplicated spares are not urgent, and are handled once in this
   * many listings.
   */
  private static final int LISTINGS_PER_CLEANUP = 15;

  private final LeaderContext context;
  private final VolumeManager manager;
  private final SlowVolumeServices services;
  private final ArrayDeque<Map<Long, Volume>> recentStates = new ArrayDeque<>();
  private long listingCount;
  private Set<String> leakedVolumeIds = Set.of();

  VolumeAuditor(LeaderContext context, VolumeManager manager, SlowVolumeServices services) {
    this.services = services;
    this.context = context;
    this.manager = manager;
  }

  void scheduleAudit() {
    context.scheduleMs(0, this::runAudit);
  }

  private void runAudit() {
    recentStates.add(
        context.getFleet().getVolumes().stream()
            .collect(Collectors.toMap(Volume::volumeNumber, volume -> volume)));
    if (recentStates.size() > RECENT_AUDIT_COUNT) {
      recentStates.removeFirst();
    }
    Runnable onListed = services.prepareListing();
    context.onCompletion(
        manager.listVolumes(),
        descriptions -> {
          onListed.run();
          auditVolumes(descriptions);
          context.scheduleMs(INTERVAL_MS, this::runAudit);
        },
        error -> {
          LOG.debug("Cannot list volumes: {}", error.toString());
          context.scheduleMs(INTERVAL_MS, this::runAudit);
        });
  }

  private void auditVolumes(List<VolumeDescription> descriptions) {
    Map<String, VolumeDescription> descriptionsById = new HashMap<>();
    descriptions.forEach(description -> descriptionsById.put(description.volumeId(), description));
    boolean cleanupDue = ++listingCount % LISTINGS_PER_CLEANUP == 0;
    if (cleanupDue) {
      deleteLeakedVolumes(descriptions);
    }
    for (Volume volume : List.copyOf(context.getFleet().getVolumes())) {
      String volumeId = volume.volumeId();
      VolumeDescription description = descriptionsById.get(volumeId);
      if (description != null) {
        repairAttachments(volume, description.attachedHostIds());
      } else if (volumeId != null && (cleanupDue || isExpectedReplica(volume))) {
        Wal wal = context.getFleet().findVolumeWal(volume);
        if (volume.phase() == Volume.Phase.SPARE) {
          submitIfMissing(volumeId, new SupervisorCommand.ReleaseVolume(volume.volumeNumber()));
        } else if (wal != null
            && wal.phase() != Wal.Phase.REVOKED
            && wal.getVolumeIds().size() > 1
            && wal.listIntactVolumeIds().contains(volumeId)) {
          submitIfMissing(
              volumeId, new BrokerCommand.DropWalReplicas(wal.walEpoch(), Set.of(volumeId)));
        }
      }
    }
  }

  /**
   * Returns whether {@code volume} is a replica that existed before its service answered the
   * listing.
   */
  private boolean isExpectedReplica(Volume volume) {
    Volume earlier = recentStates.getLast().get(volume.volumeNumber());
    return volume.location() != null
        && earlier != null
        && earlier.volumeId() != null
        && manager.getAvailabilityByServiceId().getOrDefault(volume.location().serviceId(), false);
  }

  private void submitIfMissing(String volumeId, Command command) {
    context.onCompletion(
        manager.hasVolume(volumeId),
        exists -> {
          if (!exists) {
            context.submitCommand(command);
          }
        },
        error -> LOG.debug("Cannot find volumeId={}: {}", volumeId, error.toString()));
  }

  private boolean hasChangedRecently(Volume volume, String hostId) {
    return recentStates.stream()
        .map(state -> state.get(volume.volumeNumber()))
        .anyMatch(
            earlier ->
                earlier == null
                    || earlier.attachments().get(hostId) != volume.attachments().get(hostId));
  }

  /**
   * Deletes the volumes that two consecutive cleanups find, although the state has removed them. A
   * late create call, a premature NOT_FOUND or an old disk leaves such a volume, and the last of
   * these also its attachments.
   */
  private void deleteLeakedVolumes(List<VolumeDescription> descriptions) {
    Set<String> previousIds = leakedVolumeIds;
    List<VolumeDescription> leakedVolumes =
        descriptions.stream().filter(volume -> isRemoved(volume.clientToken())).toList();
    leakedVolumeIds =
        leakedVolumes.stream().map(VolumeDescription::volumeId).collect(Collectors.toSet());
    for (VolumeDescription volume : leakedVolumes) {
      String volumeId = volume.volumeId();
      if (previousIds.contains(volumeId)) {
        context.onCompletion(
            manager.forceDeleteVolume(volume),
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
      if (volume.isAttached(hostId)
          && !attachedHostIds.contains(hostId)
          && !hasChangedRecently(volume, hostId)) {
        context.submitCommand(
            new UpdateAttachment(
                volume.volumeNumber(), hostId, Attachment.ATTACHED, Attachment.ATTACHING));
      }
    }
    for (String hostId : attachedHostIds) {
      if (!volume.attachments().containsKey(hostId) && !hasChangedRecently(volume, hostId)) {
        context.submitCommand(
            new UpdateAttachment(volume.volumeNumber(), hostId, null, Attachment.DETACHING));
      }
    }
  }
}
