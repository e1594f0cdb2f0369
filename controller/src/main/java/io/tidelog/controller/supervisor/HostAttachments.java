package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.UpdateAttachment;
import io.tidelog.metadata.state.FleetTable;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts each host's attachments, which the cloud limits, and frees some for more urgent ones.
 * Confined to the supervisor's scheduler.
 */
final class HostAttachments {
  /**
   * Leaves capacity below the cloud's limit of 27 for the host's own, spare and released volumes.
   */
  static final int MAX_STANDBY_ATTACHMENT_COUNT = 20;

  /** The higher limit for a volume that would otherwise have no recoverer. */
  static final int MAX_RECOVERY_ATTACHMENT_COUNT = 25;

  /** The limit for the recoverer of a WAL that only awaits its upload. */
  static final int MAX_UPLOAD_ATTACHMENT_COUNT = 23;

  /**
   * The lower limit for the standbys of a WAL that only awaits its upload. Such WALs accumulate in
   * an outage of the object store.
   */
  static final int MAX_BACKLOG_ATTACHMENT_COUNT = 16;

  /** The lowest limit, for the standbys beyond volume.standby.count. */
  static final int MAX_EXTRA_ATTACHMENT_COUNT = 12;

  private record AttachmentKey(long volumeNumber) {}

  private record FreeingKey(String hostId) {}

  private final LeaderContext context;
  private final SlowVolumeServices services;

  /** Null until the current reconciliation needs it. */
  private @Nullable Map<String, Integer> attachmentCountsByHostId;

  /** The host of the last submitted attachment of each volume, which the state may not show yet. */
  private final Map<Long, String> addedHostIdByVolumeNumber = new HashMap<>();

  HostAttachments(LeaderContext context, SlowVolumeServices services) {
    this.context = context;
    this.services = services;
  }

  /** Must precede the other calls of a reconciliation that count attachments. */
  void resetCounts() {
    attachmentCountsByHostId = null;
    addedHostIdByVolumeNumber
        .keySet()
        .removeIf(volumeNumber -> !context.isPending(new AttachmentKey(volumeNumber)));
  }

  /** Returns whether a change of the volume's standbys has been submitted, and is undecided. */
  boolean isChangePending(Volume volume) {
    return context.isPending(new AttachmentKey(volume.volumeNumber()));
  }

  void removeStandby(Volume volume, String hostId) {
    context.submitCommand(
        new AttachmentKey(volume.volumeNumber()),
        new UpdateAttachment(
            volume.volumeNumber(), hostId, volume.attachments().get(hostId), Attachment.DETACHING));
  }

  /** Includes the attachments that have been submitted. */
  Map<String, Integer> getAttachmentCounts() {
    Map<String, Integer> counts = attachmentCountsByHostId;
    if (counts == null) {
      counts = countAttachments((_, _) -> true);
      for (String hostId : addedHostIdByVolumeNumber.values()) {
        counts.merge(hostId, 1, Integer::sum);
      }
      attachmentCountsByHostId = counts;
    }
    return counts;
  }

  void addStandby(Volume volume, String hostId) {
    getAttachmentCounts().merge(hostId, 1, Integer::sum);
    addedHostIdByVolumeNumber.put(volume.volumeNumber(), hostId);
    context.submitCommand(
        new AttachmentKey(volume.volumeNumber()),
        new UpdateAttachment(volume.volumeNumber(), hostId, null, Attachment.ATTACHING));
  }

  /**
   * Frees an attachment slot of a host, and returns whether one is being freed. The old records of
   * a WAL without partitions matter less than a takeover, and an outage has any number of such
   * WALs.
   */
  @CanIgnoreReturnValue
  boolean freeAttachment(String hostId, boolean forOwnVolume) {
    FleetTable fleet = context.getFleet();
    var key = new FreeingKey(hostId);
    if (context.isPending(key)
        || fleet.getVolumes().stream()
            .anyMatch(volume -> volume.attachments().get(hostId) == Attachment.DETACHING)) {
      return true;
    }
    Map<Boolean, List<Wal>> walsByHeld =
        fleet.getWals().stream()
            .filter(wal -> wal.holderBrokerId() != Broker.NO_BROKER && !wal.isLost())
            .filter(wal -> selectReferenceVolume(wal).isAttached(hostId))
            .collect(
                Collectors.partitioningBy(wal -> fleet.getHolder(wal).hostId().equals(hostId)));
    List<Wal> standbyWals = requireNonNull(walsByHeld.get(false));
    Function<Wal, Command> detachStandby =
        wal ->
            new UpdateAttachment(
                selectReferenceVolume(wal).volumeNumber(),
                hostId,
                Attachment.ATTACHED,
                Attachment.DETACHING);
    Optional<Command> command =
        Stream.of(
                standbyWals.stream().filter(this::awaitsOnlyUpload).map(detachStandby),
                requireNonNull(walsByHeld.get(true)).stream()
                    .filter(this::isDetachable)
                    .<Command>map(
                        wal -> new SupervisorCommand.DetachWal(wal.walEpoch(), wal.holderEpoch())),
                standbyWals.stream()
                    .filter(wal -> forOwnVolume && wal.isWritable())
                    .map(detachStandby))
            .flatMap(commands -> commands)
            .findFirst();
    command.ifPresent(selected -> context.submitCommand(key, selected));
    return command.isPresent();
  }

  private boolean isDetachable(Wal wal) {
    return wal.phase() == Wal.Phase.REVOKED
        && !wal.awaitsRecovery()
        && awaitsOnlyUpload(wal)
        && context.getFeatureLevel() >= FeatureLevel.DETACHED_WALS;
  }

  boolean awaitsOnlyUpload(Wal wal) {
    return !wal.isWritable() && context.getOwnedCount(wal) == 0;
  }

  /** Detaches the standbys beyond MAX_BACKLOG_ATTACHMENT_COUNT, those of the oldest WALs first. */
  void detachBacklogStandbys() {
    FleetTable fleet = context.getFleet();
    List<Wal> wals =
        fleet.getWals().stream()
            .filter(wal -> awaitsOnlyUpload(wal) && wal.holderBrokerId() != Broker.NO_BROKER)
            .toList();
    if (wals.isEmpty()) {
      return;
    }
    Map<String, Integer> retainedCounts =
        countAttachments(
            (volume, attachment) ->
                volume.phase() != Volume.Phase.RELEASED && attachment != Attachment.DETACHING);
    for (Wal wal : wals) {
      Volume volume = selectReferenceVolume(wal);
      for (String hostId : volume.attachments().keySet()) {
        if (volume.isAttached(hostId)
            && !hostId.equals(fleet.getHolder(wal).hostId())
            && retainedCounts.getOrDefault(hostId, 0) > MAX_BACKLOG_ATTACHMENT_COUNT) {
          retainedCounts.merge(hostId, -1, Integer::sum);
          removeStandby(volume, hostId);
        }
      }
    }
  }

  /** Returns the replica for which the standbys are chosen: the first that works. */
  Volume selectReferenceVolume(Wal wal) {
    List<String> workingIds = services.listWorkingVolumeIds(wal);
    return context
        .getFleet()
        .getWalVolumes(wal)
        .get(workingIds.isEmpty() ? 0 : wal.getVolumeIds().indexOf(workingIds.getFirst()));
  }

  /**
   * Counts by host. Each volume service has its own limit, so only the replicas on a host's most
   * used service count.
   */
  private Map<String, Integer> countAttachments(BiPredicate<Volume, Attachment> filter) {
    Map<String, Integer> counts = new HashMap<>();
    Map<String, Map<Volume.Location, Integer>> replicaCounts = new HashMap<>();
    for (Volume volume : context.getFleet().getVolumes()) {
      Volume.Location location = volume.location();
      if (location != null && services.isServiceUnavailable(location.serviceId())) {
        continue;
      }
      volume
          .attachments()
          .forEach(
              (hostId, attachment) -> {
                int count = filter.test(volume, attachment) ? 1 : 0;
                if (location == null) {
                  counts.merge(hostId, count, Integer::sum);
                } else {
                  replicaCounts
                      .computeIfAbsent(hostId, _ -> new HashMap<>())
                      .merge(location, count, Integer::sum);
                }
              });
    }
    replicaCounts.forEach(
        (hostId, countByLocation) ->
            counts.merge(hostId, Collections.max(countByLocation.values()), Integer::sum));
    return counts;
  }
}
