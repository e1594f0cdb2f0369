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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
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

  /** The higher limit for a volume that would otherwise have no recoverer. */
  private static final int MAX_RECOVERY_ATTACHMENT_COUNT = 25;

  /** The limit for the recoverer of a WAL that only awaits its upload. */
  private static final int MAX_UPLOAD_ATTACHMENT_COUNT = 23;

  /**
   * The lower limit for the standbys of a WAL that only awaits its upload. Such WALs accumulate in
   * an outage of the object store.
   */
  private static final int MAX_BACKLOG_ATTACHMENT_COUNT = 16;

  /**
   * The quarter of the fleet with the lowest ids outlives a scale-in, and hosts one standby of each
   * volume.
   */
  private static final int LONG_LIVED_DIVISOR = 4;

  private static final int MIN_LONG_LIVED_COUNT = 4;

  /** The lowest limit, for the standbys beyond volume.standby.count. */
  private static final int MAX_EXTRA_ATTACHMENT_COUNT = 12;

  /** Below the cloud's rate of 5 attachments a second, so that its burst remains for joins. */
  private static final long EXTRA_STANDBY_INTERVAL_MS = 250;

  private static final long EXTRA_STANDBY_SCAN_INTERVAL_MS = 1_000;

  /** Each choice of a standby visits all brokers. The cloud attaches fewer volumes meanwhile. */
  private static final int MAX_CHOICES_PER_RECONCILIATION = 32;

  private record AttachmentKey(long volumeNumber) {}

  private record FreeingKey(String hostId) {}

  private final LeaderContext context;
  private final FailureDetector detector;
  private final VolumeDriver driver;
  private final StandbyZones zones;
  private final SlowVolumeServices services;
  private final ReplicaPlacement placement;
  private final ReplicaSpares replicaSpares;
  private final WalReplacer replacer;
  private final WalSizing sizing;
  private final int standbyCount;
  private final int maxStandbyCount;
  private final int spareCount;
  private int remainingChoiceCount;

  /** Null until the current reconciliation needs it. */
  private @Nullable Map<String, Integer> attachmentCountsByHostId;

  private long nextExtraStandbyTimeMs = Long.MIN_VALUE;

  /** The host of the last submitted attachment of each volume, which the state may not show yet. */
  private final Map<Long, String> addedHostIdByVolumeNumber = new HashMap<>();

  VolumePlanner(
      LeaderContext context,
      FailureDetector detector,
      VolumeDriver driver,
      StandbyZones zones,
      SlowVolumeServices services,
      ReplicaPlacement placement,
      ReplicaSpares replicaSpares,
      WalReplacer replacer,
      WalSizing sizing) {
    this.zones = zones;
    this.services = services;
    this.placement = placement;
    this.replicaSpares = replicaSpares;
    this.replacer = replacer;
    this.context = context;
    this.detector = detector;
    this.driver = driver;
    this.sizing = sizing;
    standbyCount = context.settings.getValue(SupervisorSettings.STANDBY_COUNT);
    maxStandbyCount = context.settings.getValue(SupervisorSettings.MAX_STANDBY_COUNT);
    spareCount = context.settings.getValue(SupervisorSettings.SPARE_COUNT);
  }

  void reconcileVolumes() {
    attachmentCountsByHostId = null;
    remainingChoiceCount = MAX_CHOICES_PER_RECONCILIATION;
    reconcileSpares();
    zones.countZones();
    detachBacklogStandbys();
    reconcileStandbys();
    long nowMs = context.getTimeMs();
    if (nowMs >= nextExtraStandbyTimeMs && !driver.isRateLimitNeeded()) {
      nextExtraStandbyTimeMs =
          tryAddExtraStandby()
              ? Math.max(nowMs - EXTRA_STANDBY_INTERVAL_MS / 2, nextExtraStandbyTimeMs)
                  + EXTRA_STANDBY_INTERVAL_MS
              : nowMs + EXTRA_STANDBY_SCAN_INTERVAL_MS;
    }
  }

  /**
   * With this many standbys, one outlives the failure of any third of the brokers that includes the
   * writer.
   */
  private int computeTargetStandbyCount() {
    int brokerCount = context.getFleet().getActiveBrokers().size();
    return Math.max(standbyCount, Math.min(maxStandbyCount, Math.ceilDiv(brokerCount, 3)));
  }

  /** Adds a standby to the OPEN WAL that has the fewest, on the least used host. */
  private boolean tryAddExtraStandby() {
    int targetCount = computeTargetStandbyCount();
    List<Volume> volumes =
        context.getFleet().getTargetWals().stream()
            .map(this::selectReferenceVolume)
            .filter(volume -> volume.attachments().size() > standbyCount)
            .filter(volume -> volume.attachments().size() <= targetCount)
            .filter(volume -> !context.isPending(new AttachmentKey(volume.volumeNumber())))
            .sorted(Comparator.comparingInt(volume -> volume.attachments().size()))
            .toList();
    if (volumes.isEmpty()) {
      return false;
    }
    Map<String, Integer> counts = getAttachmentCounts();
    for (Volume volume : volumes) {
      Optional<String> hostId =
          zones.listCandidates(volume).stream()
              .filter(broker -> !broker.isEvacuated())
              .filter(broker -> canAttach(broker, volume, counts, MAX_EXTRA_ATTACHMENT_COUNT))
              .map(Broker::hostId)
              .min(Comparator.comparingInt(id -> counts.getOrDefault(id, 0)));
      if (hostId.isPresent()) {
        addStandby(volume, hostId.orElseThrow());
        return true;
      }
    }
    return false;
  }

  /** Includes the attachments that have been submitted. */
  private Map<String, Integer> getAttachmentCounts() {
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

  private void addStandby(Volume volume, String hostId) {
    getAttachmentCounts().merge(hostId, 1, Integer::sum);
    addedHostIdByVolumeNumber.put(volume.volumeNumber(), hostId);
    context.submitCommand(
        new AttachmentKey(volume.volumeNumber()),
        new UpdateAttachment(volume.volumeNumber(), hostId, null, Attachment.ATTACHING));
  }

  private boolean canAttach(
      Broker broker, Volume volume, Map<String, Integer> attachmentCounts, int maxAttachmentCount) {
    return detector.isResponsive(broker)
        && !volume.attachments().containsKey(broker.hostId())
        && !driver.hasRejectedAttachment(broker.hostId())
        && attachmentCounts.getOrDefault(broker.hostId(), 0) < maxAttachmentCount;
  }

  /** A draining broker that still holds a WAL will run for a while, and can recover another. */
  private boolean isHoldingWal(String hostId) {
    FleetTable fleet = context.getFleet();
    return fleet.getHostBrokers(hostId).stream()
        .anyMatch(
            broker ->
                broker.phase() == Broker.Phase.DRAINING
                    && !fleet.getHeldWals(broker.brokerId()).isEmpty());
  }

  /** A FENCED broker keeps its spare, so that a cluster that restarts needs no cloud call. */
  private void reconcileSpares() {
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
          freeAttachment(broker.hostId(), true);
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

  /**
   * Frees an attachment slot of a host, and returns whether one is being freed. The old records of
   * a WAL without partitions matter less than a takeover, and an outage has any number of such
   * WALs.
   */
  @CanIgnoreReturnValue
  private boolean freeAttachment(String hostId, boolean forOwnVolume) {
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

  /** Makes room for the first standby of {@code volume} on one of the hosts at their limit. */
  private void freeRecoveryAttachment(Volume volume) {
    Map<String, Integer> counts = getAttachmentCounts();
    for (Broker broker : zones.listCandidates(volume)) {
      if (detector.isResponsive(broker)
          && !volume.attachments().containsKey(broker.hostId())
          && counts.getOrDefault(broker.hostId(), 0) >= MAX_RECOVERY_ATTACHMENT_COUNT
          && freeAttachment(broker.hostId(), false)) {
        return;
      }
    }
  }

  private boolean awaitsOnlyUpload(Wal wal) {
    return !wal.isWritable() && context.getOwnedCount(wal) == 0;
  }

  /** Detaches the standbys beyond MAX_BACKLOG_ATTACHMENT_COUNT, those of the oldest WALs first. */
  private void detachBacklogStandbys() {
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
          context.submitCommand(
              new AttachmentKey(volume.volumeNumber()),
              new UpdateAttachment(
                  volume.volumeNumber(), hostId, Attachment.ATTACHED, Attachment.DETACHING));
        }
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
        String holderHostId = holder == null ? null : holder.hostId();
        Volume reference = selectReferenceVolume(wal);
        reconcileAttachments(reference, holderHostId, activeHostIds, awaitsOnlyUpload(wal));
        copyAttachments(reference, fleet.getWalVolumes(wal), holderHostId);
      }
    }
    for (Volume volume : fleet.getVolumes()) {
      if (volume.phase() != Volume.Phase.SPARE) {
        continue;
      }
      String hostId = volume.writerHostId();
      List<Volume> spares =
          placement.isReplicated()
              ? fleet.getSpareVolumes(hostId)
              : List.of(requireNonNull(fleet.findSpareVolume(hostId)));
      if (volume.equals(spares.getFirst())) {
        reconcileAttachments(volume, hostId, activeHostIds, false);
        copyAttachments(volume, spares, hostId);
      }
    }
  }

  /** Returns the replica for which the standbys are chosen: the first that works. */
  private Volume selectReferenceVolume(Wal wal) {
    List<String> workingIds = services.listWorkingVolumeIds(wal);
    return context
        .getFleet()
        .getWalVolumes(wal)
        .get(workingIds.isEmpty() ? 0 : wal.getVolumeIds().indexOf(workingIds.getFirst()));
  }

  /**
   * Attaches all {@code replicas} to the holder and to the hosts of {@code reference}, and to no
   * others.
   */
  private void copyAttachments(
      Volume reference, List<Volume> replicas, @Nullable String holderHostId) {
    if (replicas.size() == 1) {
      return;
    }
    Set<String> hostIds = new TreeSet<>(reference.attachments().keySet());
    hostIds.removeIf(hostId -> reference.attachments().get(hostId) == Attachment.DETACHING);
    if (holderHostId != null) {
      hostIds.add(holderHostId);
    }
    for (Volume replica : replicas) {
      long volumeNumber = replica.volumeNumber();
      for (String hostId : hostIds) {
        if (!replica.attachments().containsKey(hostId) && !driver.hasRejectedAttachment(hostId)) {
          context.submitCommand(
              new UpdateAttachment(volumeNumber, hostId, null, Attachment.ATTACHING));
        }
      }
      replica
          .attachments()
          .forEach(
              (hostId, attachment) -> {
                if (!hostIds.contains(hostId) && attachment != Attachment.DETACHING) {
                  context.submitCommand(
                      new UpdateAttachment(volumeNumber, hostId, attachment, Attachment.DETACHING));
                }
              });
    }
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

  /**
   * Adds a missing standby, or one that races an overdue attachment, or else detaches a host that
   * has been replaced.
   */
  private void reconcileAttachments(
      Volume volume,
      @Nullable String holderHostId,
      Set<String> activeHostIds,
      boolean awaitsOnlyUpload) {
    var key = new AttachmentKey(volume.volumeNumber());
    if (context.isPending(key)) {
      return;
    }
    // A draining holder's WAL is about to be removed, so one standby is enough.
    boolean draining = holderHostId != null && !activeHostIds.contains(holderHostId);
    int requiredCount =
        (int)
            zones.listCandidates(volume).stream()
                .map(Broker::hostId)
                .filter(hostId -> !hostId.equals(holderHostId))
                .distinct()
                .limit(draining ? Math.min(1, standbyCount) : standbyCount)
                .count();
    List<String> standbyHostIds =
        volume.attachments().keySet().stream()
            .filter(
                hostId ->
                    !hostId.equals(holderHostId)
                        && volume.attachments().get(hostId) != Attachment.DETACHING)
            .toList();
    List<String> activeStandbyHostIds =
        standbyHostIds.stream().filter(activeHostIds::contains).toList();
    boolean overdue =
        activeStandbyHostIds.stream()
            .anyMatch(hostId -> driver.isAttachmentOverdue(volume, hostId));
    if (activeStandbyHostIds.size()
        < requiredCount + (overdue || zones.needsSecondZone(volume) ? 1 : 0)) {
      boolean needsRecoverer =
          activeStandbyHostIds.isEmpty()
              && volume.phase() == Volume.Phase.IN_USE
              && (holderHostId == null || !awaitsOnlyUpload);
      int standbyLimit =
          awaitsOnlyUpload ? MAX_BACKLOG_ATTACHMENT_COUNT : MAX_STANDBY_ATTACHMENT_COUNT;
      if (remainingChoiceCount <= 0 && !needsRecoverer) {
        return;
      }
      int recovererLimit =
          awaitsOnlyUpload ? MAX_UPLOAD_ATTACHMENT_COUNT : MAX_RECOVERY_ATTACHMENT_COUNT;
      String hostId = chooseStandbyHost(volume, needsRecoverer ? recovererLimit : standbyLimit);
      if (hostId != null) {
        remainingChoiceCount--;
        addStandby(volume, hostId);
        return;
      }
      if (needsRecoverer && !awaitsOnlyUpload) {
        freeRecoveryAttachment(volume);
      }
    }
    long attachedCount = activeStandbyHostIds.stream().filter(volume::isAttached).count();
    for (String hostId : standbyHostIds) {
      boolean surplus =
          attachedCount >= standbyCount
              && driver.isAttachmentOverdue(volume, hostId)
              && standbyHostIds.size() > computeTargetStandbyCount();
      // In a small fleet a failed host stays attached: after a restart it may be the only standby.
      if (surplus
          || (!activeHostIds.contains(hostId)
              && (standbyHostIds.size() > maxStandbyCount || !isHoldingWal(hostId))
              && attachedCount
                  >= (isHostFenced(hostId)
                      ? standbyCount
                      : Math.max(requiredCount, holderHostId == null ? 1 : 0)))) {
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
    return context.getFleet().getHostBrokers(hostId).stream()
        .anyMatch(broker -> broker.phase() == Broker.Phase.FENCED);
  }

  /**
   * Among the hosts below {@code maxAttachmentCount}, prefers a new zone, then a long-lived host,
   * then the least used one. Once the volume has a long-lived standby, any host that a scale-in
   * removes after the writer ranks equally, so that every broker can follow a WAL.
   */
  private @Nullable String chooseStandbyHost(Volume volume, int maxAttachmentCount) {
    Map<String, Integer> attachmentCounts = getAttachmentCounts();
    List<Broker> brokers = zones.listCandidates(volume);
    Set<String> coveredZones = zones.listCoveredZones(volume);
    int longLivedCount = Math.max(MIN_LONG_LIVED_COUNT, brokers.size() / LONG_LIVED_DIVISOR);
    List<String> hostIds = brokers.stream().map(Broker::hostId).toList();
    boolean hasLongLivedStandby =
        hostIds.stream()
            .limit(longLivedCount)
            .anyMatch(
                hostId ->
                    !hostId.equals(volume.writerHostId())
                        && volume.attachments().containsKey(hostId));
    int preferredCount =
        Math.max(longLivedCount, hasLongLivedStandby ? hostIds.indexOf(volume.writerHostId()) : 0);
    return IntStream.range(0, brokers.size())
        .boxed()
        .filter(rank -> canAttach(brokers.get(rank), volume, attachmentCounts, maxAttachmentCount))
        .min(
            Comparator.<Integer, Boolean>comparing(rank -> brokers.get(rank).isEvacuated())
                .thenComparing(rank -> coveredZones.contains(brokers.get(rank).zone()))
                .thenComparing(rank -> rank >= preferredCount)
                .thenComparingInt(
                    rank -> attachmentCounts.getOrDefault(brokers.get(rank).hostId(), 0))
                .thenComparingInt(rank -> preferredCount > longLivedCount ? -rank : rank))
        .map(rank -> brokers.get(rank).hostId())
        .orElse(null);
  }
}
