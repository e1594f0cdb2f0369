package io.tidelog.metadata.state;

import static io.tidelog.metadata.state.CommandRefusedException.requireCondition;
import static io.tidelog.metadata.state.CommandRefusedException.requireFound;

import io.tidelog.common.VolumeServiceList;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.RecordVolumeId;
import io.tidelog.metadata.protocol.SupervisorCommand.ReleaseVolume;
import io.tidelog.metadata.protocol.SupervisorCommand.RemoveVolume;
import io.tidelog.metadata.protocol.SupervisorCommand.RequestReplicaVolume;
import io.tidelog.metadata.protocol.SupervisorCommand.RequestVolume;
import io.tidelog.metadata.protocol.SupervisorCommand.UpdateAttachment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The life cycle of volumes and their attachments. */
final class VolumeTransitions {
  private final FleetTable fleet;
  private final TopicTable topics;

  VolumeTransitions(Tables tables) {
    fleet = tables.fleet;
    topics = tables.topics;
  }

  void setServices(VolumeServiceList services) {
    VolumeServiceList current = VolumeServiceList.readEntry(topics.getEntries());
    requireCondition(
        services.changeCount() == current.changeCount() + 1 || services.equals(current),
        Status.CONFLICT,
        "changeCount=%d of the volume services does not follow %d",
        services.changeCount(),
        current.changeCount());
    topics.replaceEntries(
        TopicTransitions.mergeMaps(topics.getEntries(), services.createEntry(), List.of()));
  }

  /** Returns the number of the volume that the command concerns. */
  long applyCommand(SupervisorCommand.VolumeCommand command) {
    Volume volume =
        switch (command) {
          case RequestVolume request -> requestVolume(request);
          case RequestReplicaVolume request -> requestReplicaVolume(request);
          case RecordVolumeId(long volumeNumber, String volumeId) ->
              recordVolumeId(requireVolume(volumeNumber), volumeId);
          case UpdateAttachment update ->
              updateAttachment(requireVolume(update.volumeNumber()), update);
          case ReleaseVolume(long volumeNumber) ->
              requirePhase(volumeNumber, Volume.Phase.SPARE).withPhase(Volume.Phase.RELEASED);
          case RemoveVolume(long volumeNumber) -> requirePhase(volumeNumber, Volume.Phase.RELEASED);
        };
    if (command instanceof RemoveVolume) {
      fleet.removeVolume(volume);
    } else {
      fleet.putVolume(volume);
    }
    return volume.volumeNumber();
  }

  private Volume requestVolume(RequestVolume command) {
    requirePositiveCapacity(command.capacityBytes());
    Volume spare = fleet.findSpareVolume(command.hostId());
    int maxSpareCount = command.allowsSecondSpare() ? 2 : 1;
    return spare != null && fleet.getSpareVolumes(command.hostId()).size() >= maxSpareCount
        ? spare
        : createSpare(command.hostId(), command.capacityBytes(), null);
  }

  private Volume requestReplicaVolume(RequestReplicaVolume command) {
    requirePositiveCapacity(command.capacityBytes());
    var location = new Volume.Location(command.serviceId());
    return fleet.getSpareVolumes(command.hostId()).stream()
        .filter(spare -> location.equals(spare.location()))
        .findFirst()
        .orElseGet(() -> createSpare(command.hostId(), command.capacityBytes(), location));
  }

  private Volume createSpare(
      String hostId, long capacityBytes, Volume.@Nullable Location location) {
    return new Volume(
        fleet.allocateEpoch(),
        null,
        capacityBytes,
        hostId,
        Volume.Phase.SPARE,
        Map.of(hostId, Volume.Attachment.ATTACHING),
        location);
  }

  private static void requirePositiveCapacity(long capacityBytes) {
    requireCondition(
        capacityBytes > 0, Status.INVALID, "capacityBytes=%d is not positive", capacityBytes);
  }

  private Volume recordVolumeId(Volume volume, String volumeId) {
    requireCondition(
        volumeId.equals(volume.volumeId())
            || (volume.volumeId() == null && !fleet.hasVolumeId(volumeId)),
        Status.ALREADY_EXISTS,
        "volumeNumber=%d has another id, or volumeId=%s is in use",
        volume.volumeNumber(),
        volumeId);
    return volume.withVolumeId(volumeId);
  }

  private Volume updateAttachment(Volume volume, UpdateAttachment command) {
    String hostId = command.hostId();
    Map<String, Volume.Attachment> attachments = new TreeMap<>(volume.attachments());
    requireCondition(
        attachments.get(hostId) == command.expected(),
        Status.STALE_EPOCH,
        "The attachment of volumeNumber=%d to hostId=%s is %s, not %s",
        volume.volumeNumber(),
        hostId,
        attachments.get(hostId),
        command.expected());
    requireCondition(
        command.updated() != Volume.Attachment.ATTACHED || volume.volumeId() != null,
        Status.INVALID,
        "volumeNumber=%d has not been created",
        volume.volumeNumber());
    requireCondition(
        command.expected() != Volume.Attachment.ATTACHED
            || command.updated() == Volume.Attachment.ATTACHING
            || !isHolderHost(volume, hostId),
        Status.INVALID,
        "hostId=%s holds the WAL on volumeId=%s",
        hostId,
        volume.volumeId());
    attachments.compute(hostId, (_, _) -> command.updated());
    return volume.withAttachments(attachments);
  }

  private boolean isHolderHost(Volume volume, String hostId) {
    Wal wal = fleet.findVolumeWal(volume);
    Broker holder = wal == null ? null : fleet.findBroker(wal.holderBrokerId());
    return holder != null && holder.hostId().equals(hostId);
  }

  private Volume requirePhase(long volumeNumber, Volume.Phase phase) {
    Volume volume = requireVolume(volumeNumber);
    requireCondition(
        volume.phase() == phase,
        Status.INVALID,
        "volumeNumber=%d is %s, not %s",
        volumeNumber,
        volume.phase(),
        phase);
    return volume;
  }

  private Volume requireVolume(long volumeNumber) {
    return requireFound(fleet.findVolume(volumeNumber), "volumeNumber", volumeNumber);
  }
}
