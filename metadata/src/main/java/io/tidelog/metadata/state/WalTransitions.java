package io.tidelog.metadata.state;

import static io.tidelog.metadata.state.CommandRefusedException.requireCondition;
import static io.tidelog.metadata.state.CommandRefusedException.requireFound;
import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand.CommitWalEnd;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.SupervisorCommand.AssignRecoverer;
import io.tidelog.metadata.protocol.SupervisorCommand.AssignReplicatedWal;
import io.tidelog.metadata.protocol.SupervisorCommand.AssignWal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The life cycle of WALs. */
final class WalTransitions {
  /**
   * This many slow WALs, or a tenth of the fleet, are replaced at a time. A stall of most volumes
   * has a common cause, and replacing them all outlasts it. See journal/decisions/resizing.md.
   */
  private static final int MIN_REPLACEMENT_LIMIT = 3;

  private final Tables tables;
  private final FleetTable fleet;
  private final PartitionTable partitions;
  private final HandoffTransitions handoffs;

  WalTransitions(Tables tables) {
    this.tables = tables;
    fleet = tables.fleet;
    partitions = tables.partitions;
    handoffs = new HandoffTransitions(tables);
  }

  long assignWal(AssignWal command) {
    Broker broker = fleet.requireBroker(command.brokerId(), command.brokerEpoch());
    return addWal(
        broker, List.of(command.volumeNumber()), AssignReplicatedWal.NO_PREDECESSOR, false);
  }

  long assignReplicatedWal(AssignReplicatedWal command) {
    Broker broker = fleet.requireBroker(command.brokerId(), command.brokerEpoch());
    List<Long> volumeNumbers = command.volumeNumbers();
    requireCondition(
        !volumeNumbers.isEmpty() && Set.copyOf(volumeNumbers).size() == volumeNumbers.size(),
        Status.INVALID,
        "volumeNumbers=%s is empty or has duplicates",
        volumeNumbers);
    return addWal(broker, volumeNumbers, command.predecessorWalEpoch(), true);
  }

  private long addWal(
      Broker broker, List<Long> volumeNumbers, long predecessorWalEpoch, boolean recordsReplicas) {
    List<Wal> writableWals = fleet.getWritableWals(broker.brokerId());
    requireCondition(
        broker.phase() == Broker.Phase.ACTIVE
            && !broker.isEvacuated()
            && writableWals.stream()
                .allMatch(
                    wal -> wal.walEpoch() == predecessorWalEpoch && wal.phase() == Wal.Phase.OPEN),
        Status.INVALID,
        "brokerId=%d is not ACTIVE, is evacuated or already has a WAL",
        broker.brokerId());
    List<Volume> volumes =
        volumeNumbers.stream().map(number -> requireAttachedSpare(number, broker)).toList();
    long capacityBytes = volumes.getFirst().capacityBytes();
    requireCondition(
        volumes.stream().allMatch(volume -> volume.capacityBytes() == capacityBytes),
        Status.INVALID,
        "volumeNumbers=%s differ in capacityBytes",
        volumeNumbers);
    List<String> volumeIds =
        volumes.stream().map(volume -> requireNonNull(volume.volumeId())).toList();
    long walEpoch = fleet.allocateEpoch();
    volumes.forEach(volume -> fleet.putVolume(volume.withPhase(Volume.Phase.IN_USE)));
    var wal =
        new Wal(
            walEpoch,
            volumeIds.getFirst(),
            capacityBytes,
            Wal.Phase.ASSIGNED,
            broker.brokerId(),
            walEpoch,
            Wal.UNKNOWN_END);
    fleet.putWal(recordsReplicas ? wal.withReplicas(new Wal.Replicas(volumeIds)) : wal);
    return walEpoch;
  }

  private Volume requireAttachedSpare(long volumeNumber, Broker broker) {
    Volume volume = requireFound(fleet.findVolume(volumeNumber), "volumeNumber", volumeNumber);
    requireCondition(
        volume.phase() == Volume.Phase.SPARE && volume.isAttached(broker.hostId()),
        Status.INVALID,
        "volumeNumber=%d is not SPARE or not attached to hostId=%s",
        volumeNumber,
        broker.hostId());
    return volume;
  }

  void openDegradedWal(long walEpoch, Set<String> unopenedVolumeIds) {
    Wal wal = fleet.requireHeldWal(walEpoch, walEpoch);
    requireCondition(
        wal.replicas() != null
            && wal.getVolumeIds().containsAll(unopenedVolumeIds)
            && wal.getVolumeIds().size() - unopenedVolumeIds.size() >= wal.getWriteQuorum(),
        Status.INVALID,
        "unopenedVolumeIds=%s are not a minority of the replicas of walEpoch=%d",
        new TreeSet<>(unopenedVolumeIds),
        walEpoch);
    openWal(walEpoch);
    if (wal.phase() == Wal.Phase.ASSIGNED) {
      fleet.putWal(
          wal.withPhase(Wal.Phase.OPEN)
              .withReplicas(
                  new Wal.Replicas(
                      wal.getVolumeIds(),
                      wal.getDroppedVolumeIds(),
                      wal.getLostVolumeIds(),
                      unopenedVolumeIds)));
    }
  }

  void dropReplicas(long walEpoch, Set<String> volumeIds) {
    Wal wal = fleet.requireHeldWal(walEpoch, walEpoch);
    requireCondition(
        wal.replicas() != null && wal.getVolumeIds().containsAll(volumeIds),
        Status.INVALID,
        "walEpoch=%d has no replicas on volumeIds=%s",
        walEpoch,
        new TreeSet<>(volumeIds));
    if (!wal.getDroppedVolumeIds().containsAll(volumeIds)) {
      fleet.putWal(
          wal.withReplicas(
              new Wal.Replicas(
                  wal.getVolumeIds(),
                  mergeVolumeIds(wal, wal.getDroppedVolumeIds(), volumeIds),
                  wal.getLostVolumeIds(),
                  wal.getUnopenedVolumeIds())));
    }
  }

  /** A recovery without an end restarts under a new holderEpoch, so its recoverer sees the loss. */
  void declareVolumesLost(Set<String> volumeIds) {
    fleet.getVolumes().stream()
        .filter(
            volume ->
                volume.phase() != Volume.Phase.IN_USE
                    && volume.volumeId() != null
                    && volumeIds.contains(volume.volumeId()))
        .toList()
        .forEach(fleet::removeVolume);
    for (Wal wal : List.copyOf(fleet.getWals())) {
      Set<String> lostIds = mergeVolumeIds(wal, wal.getLostVolumeIds(), volumeIds);
      if (wal.getVolumeIds().size() > 1 && !lostIds.equals(wal.getLostVolumeIds())) {
        Wal updated =
            wal.withReplicas(
                new Wal.Replicas(
                    wal.getVolumeIds(),
                    mergeVolumeIds(wal, wal.getDroppedVolumeIds(), lostIds),
                    lostIds,
                    wal.getUnopenedVolumeIds()));
        if (wal.awaitsRecovery()) {
          replaceHolder(updated, wal.holderBrokerId(), wal.endPosition());
        } else {
          fleet.putWal(updated);
        }
      }
    }
  }

  /** Returns the volumes of {@code wal} that are in either set. */
  private static Set<String> mergeVolumeIds(Wal wal, Set<String> firstIds, Set<String> secondIds) {
    return wal.getVolumeIds().stream()
        .filter(id -> firstIds.contains(id) || secondIds.contains(id))
        .collect(Collectors.toSet());
  }

  void openWal(long walEpoch) {
    Wal wal = fleet.requireHeldWal(walEpoch, walEpoch);
    requireCondition(
        wal.isWritable(), Status.STALE_EPOCH, "walEpoch=%d is %s", walEpoch, wal.phase());
    if (wal.phase() == Wal.Phase.ASSIGNED) {
      fleet.putWal(wal.withPhase(Wal.Phase.OPEN));
    }
  }

  void retireWal(long walEpoch, boolean failed) {
    Wal wal = fleet.requireHeldWal(walEpoch, walEpoch);
    if (wal.isWritable()) {
      requireCondition(
          failed || fleet.getTargetWals().stream().anyMatch(other -> other.walEpoch() != walEpoch),
          Status.UNAVAILABLE,
          "No WAL other than walEpoch=%d can take partitions",
          walEpoch);
      handoffs.abortAttemptsTo(walEpoch);
      fleet.putWal(wal.withPhase(Wal.Phase.RETIRED));
    }
  }

  void retireSlowWal(long walEpoch) {
    long replacementCount = fleet.getWals().stream().filter(this::isBeingReplaced).count();
    requireCondition(
        replacementCount < Math.max(MIN_REPLACEMENT_LIMIT, fleet.getTargetWals().size() / 10),
        Status.UNAVAILABLE,
        "walEpoch=%d waits for replacementCount=%d retired WALs",
        walEpoch,
        replacementCount);
    retireWal(walEpoch, false);
  }

  private boolean isBeingReplaced(Wal wal) {
    return wal.phase() == Wal.Phase.RETIRED
        && (!partitions.getOwnedIds(wal.walEpoch()).isEmpty()
            || (fleet.isHolderInPhase(wal, Broker.Phase.ACTIVE)
                && !fleet.hasWritableWal(wal.holderBrokerId())));
  }

  void revokeHeldWals(int brokerId) {
    fleet
        .getHeldWals(brokerId)
        .forEach(wal -> replaceHolder(wal, Broker.NO_BROKER, wal.endPosition()));
  }

  void assignRecoverer(AssignRecoverer command) {
    Broker broker = fleet.requireBroker(command.brokerId(), command.brokerEpoch());
    Wal wal = requireRevokedWal(command.walEpoch(), command.holderEpoch());
    requireCondition(
        broker.isRunning() && (wal.isLost() || fleet.isQuorumAttached(wal, broker.hostId())),
        Status.INVALID,
        "brokerId=%d is not running or not attached to volumeId=%s",
        broker.brokerId(),
        wal.volumeId());
    replaceHolder(wal, broker.brokerId(), wal.endPosition());
  }

  void detachWal(long walEpoch, long holderEpoch) {
    Wal wal = requireRevokedWal(walEpoch, holderEpoch);
    requireCondition(
        !wal.awaitsRecovery() && !wal.isLost() && partitions.getOwnedIds(walEpoch).isEmpty(),
        Status.INVALID,
        "walEpoch=%d is unrecovered or lost, or owns partitions",
        walEpoch);
    replaceHolder(wal, Broker.NO_BROKER, wal.endPosition());
    for (Volume volume : fleet.getWalVolumes(wal)) {
      Map<String, Volume.Attachment> attachments = new TreeMap<>(volume.attachments());
      attachments.replaceAll((_, _) -> Volume.Attachment.DETACHING);
      fleet.putVolume(volume.withAttachments(attachments));
    }
  }

  private Wal requireRevokedWal(long walEpoch, long holderEpoch) {
    Wal wal = requireRevokedWal(walEpoch);
    requireCondition(
        wal.holderEpoch() == holderEpoch,
        Status.STALE_EPOCH,
        "walEpoch=%d has holderEpoch=%d, not %d",
        walEpoch,
        wal.holderEpoch(),
        holderEpoch);
    return wal;
  }

  void promoteFollower(long walEpoch) {
    Wal wal = requireRevokedWal(walEpoch);
    for (Broker standby : fleet.getStandbys(wal)) {
      if (standby.brokerEpoch() == wal.followerEpoch()
          && fleet.getHeldWals(standby.brokerId()).stream()
              .noneMatch(held -> held.phase() == Wal.Phase.REVOKED)
          && !partitions.getTailIds(walEpoch).isEmpty()) {
        replaceHolder(wal, standby.brokerId(), wal.endPosition());
      }
    }
  }

  void assignFollowers(Map<Long, Long> brokerEpochByWalEpoch) {
    brokerEpochByWalEpoch.forEach(
        (walEpoch, brokerEpoch) -> {
          Wal wal = fleet.findWal(walEpoch);
          if (wal != null) {
            fleet.putWal(wal.withFollower(brokerEpoch));
          }
        });
  }

  /** Returns the committed end, which an earlier recoverer may have set. */
  long commitWalEnd(CommitWalEnd command) {
    fleet.requireHeldWal(command.walEpoch(), command.holderEpoch());
    Wal wal = requireRevokedWal(command.walEpoch());
    requireCondition(
        command.endPosition() >= 0,
        Status.INVALID,
        "endPosition=%d is negative",
        command.endPosition());
    if (command.unverified()) {
      tables.unverifiedEnds =
          tables.unverifiedEnds.addWal(wal.walEpoch(), tables.getExpiryTimeMs());
    }
    if (wal.endPosition() != Wal.UNKNOWN_END) {
      return wal.endPosition();
    }
    fleet.putWal(wal.withEndPosition(command.endPosition()));
    return command.endPosition();
  }

  void abandonWal(long walEpoch) {
    Wal wal = requireFound(fleet.findWal(walEpoch), "walEpoch", walEpoch);
    requireCondition(
        !wal.isWritable(),
        Status.INVALID,
        "walEpoch=%d is %s, and brokerId=%d still writes it",
        walEpoch,
        wal.phase(),
        wal.holderBrokerId());
    if (!wal.isLost()) {
      replaceHolder(wal, Broker.NO_BROKER, Wal.LOST_END);
      partitions.recordLostTails(walEpoch);
    }
  }

  void removeWal(long walEpoch) {
    Wal wal = requireFound(fleet.findWal(walEpoch), "walEpoch", walEpoch);
    requireCondition(
        wal.phase() != Wal.Phase.OPEN && partitions.getTailIds(walEpoch).isEmpty(),
        Status.INVALID,
        "walEpoch=%d is OPEN or has tails",
        walEpoch);
    for (Volume volume : fleet.getWalVolumes(wal)) {
      if (wal.getLostVolumeIds().contains(volume.volumeId())) {
        fleet.removeVolume(volume);
      } else {
        fleet.putVolume(volume.withPhase(Volume.Phase.RELEASED));
      }
    }
    fleet.removeWal(walEpoch);
  }

  private Wal requireRevokedWal(long walEpoch) {
    Wal wal = requireFound(fleet.findWal(walEpoch), "walEpoch", walEpoch);
    requireCondition(
        wal.phase() == Wal.Phase.REVOKED,
        Status.INVALID,
        "walEpoch=%d is %s, not REVOKED",
        walEpoch,
        wal.phase());
    return wal;
  }

  /** Revokes the WAL under a new holderEpoch, which invalidates every earlier holder's commits. */
  private void replaceHolder(Wal wal, int brokerId, long endPosition) {
    handoffs.abortAttemptsTo(wal.walEpoch());
    handoffs.abortAttemptsFrom(wal.walEpoch());
    fleet.putWal(
        wal.withPhase(Wal.Phase.REVOKED)
            .withHolder(brokerId, fleet.allocateEpoch())
            .withEndPosition(endPosition)
            .withFollower(brokerId == Broker.NO_BROKER ? wal.followerEpoch() : Wal.NO_FOLLOWER));
    partitions.resendPartitions(wal.walEpoch(), wal.holderBrokerId());
    partitions.resendPartitions(wal.walEpoch(), brokerId);
  }
}
