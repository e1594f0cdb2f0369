package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand.UpdateAttachment;
import io.tidelog.metadata.state.FleetTable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides to which hosts the volumes of each WAL and spare are attached. {@link VolumeDriver} calls
 * the cloud. Confined to the supervisor's scheduler.
 */
final class StandbyPlanner {
  /**
   * The quarter of the fleet with the lowest ids outlives a scale-in, and hosts one standby of each
   * volume.
   */
  private static final int LONG_LIVED_DIVISOR = 4;

  private static final int MIN_LONG_LIVED_COUNT = 4;

  /** Below the cloud's rate of 5 attachments a second, so that its burst remains for joins. */
  private static final long EXTRA_STANDBY_INTERVAL_MS = 250;

  private static final long EXTRA_STANDBY_SCAN_INTERVAL_MS = 1_000;

  /** Each choice of a standby visits all brokers. The cloud attaches fewer volumes meanwhile. */
  private static final int MAX_CHOICES_PER_RECONCILIATION = 32;

  private final LeaderContext context;
  private final FailureDetector detector;
  private final VolumeDriver driver;
  private final StandbyZones zones;
  private final HostAttachments attachments;
  private final ReplicaPlacement placement;
  private final int standbyCount;
  private final int maxStandbyCount;
  private int remainingChoiceCount;

  private long nextExtraStandbyTimeMs = Long.MIN_VALUE;

  StandbyPlanner(
      LeaderContext context,
      FailureDetector detector,
      VolumeDriver driver,
      StandbyZones zones,
      HostAttachments attachments,
      ReplicaPlacement placement) {
    this.zones = zones;
    this.attachments = attachments;
    this.placement = placement;
    this.context = context;
    this.detector = detector;
    this.driver = driver;
    standbyCount = context.settings.getValue(SupervisorSettings.STANDBY_COUNT);
    maxStandbyCount = context.settings.getValue(SupervisorSettings.MAX_STANDBY_COUNT);
  }

  void reconcileStandbys() {
    attachments.resetCounts();
    remainingChoiceCount = MAX_CHOICES_PER_RECONCILIATION;
    zones.countZones();
    attachments.detachBacklogStandbys();
    reconcileRequiredStandbys();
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
            .map(attachments::selectReferenceVolume)
            .filter(volume -> volume.attachments().size() > standbyCount)
            .filter(volume -> volume.attachments().size() <= targetCount)
            .filter(volume -> !attachments.isChangePending(volume))
            .sorted(Comparator.comparingInt(volume -> volume.attachments().size()))
            .toList();
    if (volumes.isEmpty()) {
      return false;
    }
    Map<String, Integer> counts = attachments.getAttachmentCounts();
    for (Volume volume : volumes) {
      Optional<String> hostId =
          zones.listCandidates(volume).stream()
              .filter(broker -> !broker.isEvacuated())
              .filter(
                  broker ->
                      canAttach(broker, volume, counts, HostAttachments.MAX_EXTRA_ATTACHMENT_COUNT))
              .map(Broker::hostId)
              .min(Comparator.comparingInt(id -> counts.getOrDefault(id, 0)));
      if (hostId.isPresent()) {
        attachments.addStandby(volume, hostId.orElseThrow());
        return true;
      }
    }
    return false;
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

  /** Makes room for the first standby of {@code volume} on one of the hosts at their limit. */
  private void freeRecoveryAttachment(Volume volume) {
    Map<String, Integer> counts = attachments.getAttachmentCounts();
    for (Broker broker : zones.listCandidates(volume)) {
      if (detector.isResponsive(broker)
          && !volume.attachments().containsKey(broker.hostId())
          && counts.getOrDefault(broker.hostId(), 0)
              >= HostAttachments.MAX_RECOVERY_ATTACHMENT_COUNT
          && attachments.freeAttachment(broker.hostId(), false)) {
        return;
      }
    }
  }

  private void reconcileRequiredStandbys() {
    FleetTable fleet = context.getFleet();
    Set<String> activeHostIds =
        fleet.getActiveBrokers().stream().map(Broker::hostId).collect(Collectors.toSet());
    for (Wal wal : fleet.getWals()) {
      if (!wal.isLost()) {
        Broker holder = fleet.findBroker(wal.holderBrokerId());
        String holderHostId = holder == null ? null : holder.hostId();
        Volume reference = attachments.selectReferenceVolume(wal);
        reconcileAttachments(
            reference, holderHostId, activeHostIds, attachments.awaitsOnlyUpload(wal));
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
   * Adds a missing standby, or one that races an overdue attachment, or else detaches a host that
   * has been replaced.
   */
  private void reconcileAttachments(
      Volume volume,
      @Nullable String holderHostId,
      Set<String> activeHostIds,
      boolean awaitsOnlyUpload) {
    if (attachments.isChangePending(volume)) {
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
          awaitsOnlyUpload
              ? HostAttachments.MAX_BACKLOG_ATTACHMENT_COUNT
              : HostAttachments.MAX_STANDBY_ATTACHMENT_COUNT;
      if (remainingChoiceCount <= 0 && !needsRecoverer) {
        return;
      }
      int recovererLimit =
          awaitsOnlyUpload
              ? HostAttachments.MAX_UPLOAD_ATTACHMENT_COUNT
              : HostAttachments.MAX_RECOVERY_ATTACHMENT_COUNT;
      String hostId = chooseStandbyHost(volume, needsRecoverer ? recovererLimit : standbyLimit);
      if (hostId != null) {
        remainingChoiceCount--;
        attachments.addStandby(volume, hostId);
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
        attachments.removeStandby(volume, hostId);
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
    Map<String, Integer> attachmentCounts = attachments.getAttachmentCounts();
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
