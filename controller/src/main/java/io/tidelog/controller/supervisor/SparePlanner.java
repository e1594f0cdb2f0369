package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.state.FleetTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which brokers should have volumes for their next WAL. {@link VolumeDriver} calls the
 * cloud. Confined to the supervisor's scheduler.
 */
final class SparePlanner {
  private final LeaderContext context;
  private final FailureDetector detector;
  private final VolumeDriver driver;
  private final HostAttachments attachments;
  private final ReplicaPlacement placement;
  private final ReplicaSpares replicaSpares;
  private final WalReplacer replacer;
  private final WalSizing sizing;
  private final int spareCount;

  SparePlanner(
      LeaderContext context,
      FailureDetector detector,
      VolumeDriver driver,
      HostAttachments attachments,
      ReplicaPlacement placement,
      ReplicaSpares replicaSpares,
      WalReplacer replacer,
      WalSizing sizing) {
    this.context = context;
    this.detector = detector;
    this.driver = driver;
    this.attachments = attachments;
    this.placement = placement;
    this.replicaSpares = replicaSpares;
    this.replacer = replacer;
    this.sizing = sizing;
    spareCount = context.settings.getValue(SupervisorSettings.SPARE_COUNT);
  }

  /** A FENCED broker keeps its spare, so that a cluster that restarts needs no cloud call. */
  void reconcileSpares() {
    FleetTable fleet = context.getFleet();
    List<Broker> brokers = new ArrayList<>();
    int rank = 0;
    for (Broker broker : fleet.getBrokers()) {
      boolean active = broker.phase() == Broker.Phase.ACTIVE;
      if ((active || broker.phase() == Broker.Phase.FENCED)
          && (rank++ < spareCount || (active && replacer.needsWal(broker)))) {
        brokers.add(broker);
      }
    }
    if (placement.isReplicated()) {
      replicaSpares.reconcileSpares(brokers, detector::isResponsive);
    } else {
      reconcileUnreplicatedSpares(brokers);
    }
  }

  private void reconcileUnreplicatedSpares(List<Broker> brokers) {
    FleetTable fleet = context.getFleet();
    Map<String, Volume> spareByHostId = new HashMap<>();
    for (Broker broker : brokers) {
      Volume spare = fleet.findSpareVolume(broker.hostId());
      if (spare != null) {
        spareByHostId.put(broker.hostId(), spare);
        if (driver.hasRejectedAttachment(broker.hostId())
            && driver.isAttachmentOverdue(spare, broker.hostId())) {
          attachments.freeAttachment(broker.hostId(), true);
        }
      }
      if (detector.isResponsive(broker) && (spare == null || needsSecondSpare(spare))) {
        context.submitCommand(
            new SupervisorCommand.RequestVolume(
                broker.hostId(), sizing.selectCapacityBytes(broker.hostId()), spare != null));
      }
    }
    for (Volume volume : fleet.getVolumes()) {
      Volume spare = spareByHostId.get(volume.writerHostId());
      if (volume.phase() == Volume.Phase.SPARE
          && (spare == null
              || volume.capacityBytes() != sizing.selectCapacityBytes(volume.writerHostId())
              || (!volume.equals(spare)
                  && (spare.isAttached(spare.writerHostId())
                      || driver.isCreationFailing(volume))))) {
        context.submitCommand(new SupervisorCommand.ReleaseVolume(volume.volumeNumber()));
      }
    }
  }

  /**
   * A second volume races a failing creation or an overdue attachment to the writer, and the slower
   * one is released. A second volume whose own creation fails is replaced.
   */
  private boolean needsSecondSpare(Volume spare) {
    return (driver.isCreationFailing(spare)
            || driver.isAttachmentOverdue(spare, spare.writerHostId()))
        && context.getFleet().getSpareVolumes(spare.writerHostId()).size() == 1;
  }
}
