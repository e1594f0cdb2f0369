package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.UpdateAttachment;
import io.tidelog.metadata.state.FleetTable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which volumes and attachments should exist. {@link VolumeDriver} calls the cloud.
 * Confined to the supervisor's scheduler.
 */
final class VolumePlanner {
  /**
   * Leaves capacity below the cloud's limit of 27 for the host's own, spare and released volumes.
   */
  private static final int MAX_STANDBY_ATTACHMENT_COUNT = 20;

  /** The quarter of the fleet with the lowest ids outlives a scale-in, and hosts the standbys. */
  private static final int LONG_LIVED_DIVISOR = 4;

  private static final int MIN_LONG_LIVED_COUNT = 4;

  private record AttachmentKey(long volumeNumber) {}

  private final LeaderContext context;
  private final FailureDetector detector;
  private final long capacityBytes;
  private final int standbyCount;
  private final int spareCount;

  /** The host of the last submitted attachment of each volume, which the state may not show yet. */
  private final Map<Long, String> addedHostIdByVolumeNumber = new HashMap<>();

  VolumePlanner(LeaderContext context, FailureDetector detector) {
    this.context = context;
    this.detector = detector;
    capacityBytes = context.settings.getValue(SupervisorSettings.WAL_CAPACITY_BYTES);
    standbyCount = context.settings.getValue(SupervisorSettings.STANDBY_COUNT);
    spareCount = context.settings.getValue(SupervisorSettings.SPARE_COUNT);
  }

  void reconcileVolumes() {
    reconcileSpares();
    reconcileStandbys();
  }

  /** A FENCED broker keeps its spare, so that a cluster that restarts needs no cloud call. */
  private void reconcileSpares() {
    FleetTable fleet = context.getFleet();
    Set<String> spareHostIds = new HashSet<>();
    int rank = 0;
    for (Broker broker : fleet.getBrokers()) {
      boolean active = broker.phase() == Broker.Phase.ACTIVE;
      if ((active || broker.phase() == Broker.Phase.FENCED)
          && (rank++ < spareCount || (active && !fleet.hasWritableWal(broker.brokerId())))) {
        spareHostIds.add(broker.hostId());
        if (detector.isResponsive(broker) && fleet.findSpareVolume(broker.hostId()) == null) {
          context.submitCommand(
              new SupervisorCommand.RequestVolume(broker.hostId(), capacityBytes));
        }
      }
    }
    for (Volume volume : fleet.getVolumes()) {
      if (volume.phase() == Volume.Phase.SPARE
          && (!spareHostIds.contains(volume.writerHostId())
              || volume.capacityBytes() != capacityBytes)) {
        context.submitCommand(new SupervisorCommand.ReleaseVolume(volume.volumeNumber()));
      }
    }
  }

  private void reconcileStandbys() {
    FleetTable fleet = context.getFleet();
    addedHostIdByVolumeNumber
        .keySet()
        .removeIf(volumeNumber -> !context.isPending(new AttachmentKey(volumeNumber)));
    Set<String> activeHostIds =
        fleet.getActiveBrokers().stream().map(Broker::hostId).collect(Collectors.toSet());
    for (Wal wal : fleet.getWals()) {
      if (!wal.isLost()) {
        Broker holder = fleet.findBroker(wal.holderBrokerId());
        reconcileAttachments(
            fleet.getVolume(wal), holder == null ? null : holder.hostId(), activeHostIds);
      }
    }
    for (Volume volume : fleet.getVolumes()) {
      if (volume.phase() == Volume.Phase.SPARE) {
        reconcileAttachments(volume, volume.writerHostId(), activeHostIds);
      }
    }
  }

  /** Adds a missing standby, or else detaches a host that has been replaced. */
  private void reconcileAttachments(
      Volume volume, @Nullable String holderHostId, Set<String> activeHostIds) {
    var key = new AttachmentKey(volume.volumeNumber());
    if (context.isPending(key)) {
      return;
    }
    String writerHostId = volume.writerHostId();
    if (volume.attachments().containsValue(Attachment.DETACHING)
        && volume.isAttached(writerHostId)
        && !writerHostId.equals(holderHostId)
        && context.getFleet().mayHaveFencedWriter(volume)) {
      context.submitCommand(
          key,
          new UpdateAttachment(
              volume.volumeNumber(), writerHostId, Attachment.ATTACHED, Attachment.DETACHING));
      return;
    }
    int requiredCount =
        Math.min(
            standbyCount, activeHostIds.size() - (activeHostIds.contains(holderHostId) ? 1 : 0));
    List<String> standbyHostIds =
        volume.attachments().keySet().stream()
            .filter(
                hostId ->
                    !hostId.equals(holderHostId)
                        && volume.attachments().get(hostId) != Attachment.DETACHING)
            .toList();
    List<String> activeStandbyHostIds =
        standbyHostIds.stream().filter(activeHostIds::contains).toList();
    if (activeStandbyHostIds.size() < requiredCount) {
      String hostId = chooseStandbyHost(volume);
      if (hostId != null) {
        addedHostIdByVolumeNumber.put(volume.volumeNumber(), hostId);
        context.submitCommand(
            key, new UpdateAttachment(volume.volumeNumber(), hostId, null, Attachment.ATTACHING));
        return;
      }
    }
    long attachedCount = activeStandbyHostIds.stream().filter(volume::isAttached).count();
    for (String hostId : standbyHostIds) {
      // In a small fleet a failed host stays attached: after a restart it may be the only standby.
      if (!activeHostIds.contains(hostId)
          && attachedCount
              >= (isHostFenced(hostId)
                  ? standbyCount
                  : Math.max(requiredCount, holderHostId == null ? 1 : 0))) {
        context.submitCommand(
            key,
            new UpdateAttachment(
                volume.volumeNumber(),
                hostId,
                volume.attachments().get(hostId),
                Attachment.DETACHING));
        return;
      }
    }
  }

  private boolean isHostFenced(String hostId) {
    return context.getFleet().getBrokers().stream()
        .anyMatch(
            broker -> broker.phase() == Broker.Phase.FENCED && broker.hostId().equals(hostId));
  }

  /** Returns the least used long-lived host, or else any other host below the attachment limit. */
  private @Nullable String chooseStandbyHost(Volume volume) {
    Map<String, Integer> attachmentCounts = new HashMap<>();
    Stream.concat(
            addedHostIdByVolumeNumber.values().stream(),
            context.getFleet().getVolumes().stream()
                .flatMap(other -> other.attachments().keySet().stream()))
        .forEach(hostId -> attachmentCounts.merge(hostId, 1, Integer::sum));
    List<Broker> brokers = context.getFleet().getActiveBrokers();
    int longLivedCount = Math.max(MIN_LONG_LIVED_COUNT, brokers.size() / LONG_LIVED_DIVISOR);
    return IntStream.range(0, brokers.size())
        .boxed()
        .filter(
            rank ->
                detector.isResponsive(brokers.get(rank))
                    && !volume.attachments().containsKey(brokers.get(rank).hostId())
                    && attachmentCounts.getOrDefault(brokers.get(rank).hostId(), 0)
                        < MAX_STANDBY_ATTACHMENT_COUNT)
        .min(
            Comparator.<Integer, Boolean>comparing(rank -> rank >= longLivedCount)
                .thenComparingInt(
                    rank -> attachmentCounts.getOrDefault(brokers.get(rank).hostId(), 0)))
        .map(rank -> brokers.get(rank).hostId())
        .orElse(null);
  }
}
