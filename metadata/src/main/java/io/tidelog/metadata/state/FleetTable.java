package io.tidelog.metadata.state;

import static io.tidelog.metadata.state.CommandRefusedException.requireCondition;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ProducerIdRanges;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult.Status;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The brokers, WALs and volumes. Collections are live views in key order. Only commands mutate. */
public final class FleetTable {
  /** The contents of the table. */
  record Snapshot(
      String clusterId,
      long lastEpoch,
      long nextProducerId,
      List<Broker> brokers,
      Map<Integer, List<UUID>> registrationIds,
      List<Wal> wals,
      List<Volume> volumes,
      long sharedProducerIdEnd) {}

  private static final int REGISTRATION_HISTORY_SIZE = 32;

  private final ChangeTracker changes;
  private final Map<Integer, Broker> brokers = new TreeMap<>();
  private final Map<Integer, List<UUID>> registrationIds = new TreeMap<>();
  private final Map<Long, Wal> wals = new TreeMap<>();
  private final Map<Long, Volume> volumes = new TreeMap<>();
  private final Map<String, Volume> volumesById = new HashMap<>();
  private final Map<String, Wal> walsByVolumeId = new HashMap<>();
  private final SecondaryIndex<String, Integer, Broker> brokersByHostId =
      new SecondaryIndex<>(Broker::hostId, Broker::brokerId);
  private final SecondaryIndex<Integer, Long, Wal> walsByHolderId =
      new SecondaryIndex<>(Wal::holderBrokerId, Wal::walEpoch);
  private final SecondaryIndex<String, Long, Volume> volumesByWriterHostId =
      new SecondaryIndex<>(Volume::writerHostId, Volume::volumeNumber);

  /** Null after a change of a broker, until the next read. */
  private @Nullable List<Broker> activeBrokers;

  /** Null after a change of a broker, until the next read. */
  private @Nullable Map<String, List<Broker>> activeBrokersByZone;

  /** Null after a change of a broker or a WAL, until the next read. */
  private @Nullable List<Wal> targetWals;

  /** Lacks a WAL after a change of it, its volumes or any broker, until the next read. */
  private final Map<Long, List<Broker>> standbysByWalEpoch = new HashMap<>();

  private String clusterId = "";
  private long lastEpoch;
  private long nextProducerId;

  /** Where the ids had ended when {@link #enterOwnProducerIdRange} left those of other clusters. */
  private long sharedProducerIdEnd;

  FleetTable(ChangeTracker changes) {
    this.changes = changes;
  }

  /** Returns the cluster id, which is empty until the first broker registers. */
  public String getClusterId() {
    return clusterId;
  }

  public Collection<Broker> getBrokers() {
    return Collections.unmodifiableCollection(brokers.values());
  }

  public List<Broker> getActiveBrokers() {
    if (activeBrokers == null) {
      activeBrokers =
          brokers.values().stream()
              .filter(broker -> broker.phase() == Broker.Phase.ACTIVE)
              .toList();
    }
    return activeBrokers;
  }

  /** Returns the ACTIVE brokers of one zone, in id order. */
  public List<Broker> getActiveBrokers(String zone) {
    if (activeBrokersByZone == null) {
      activeBrokersByZone =
          getActiveBrokers().stream()
              .collect(Collectors.groupingBy(Broker::zone, Collectors.toUnmodifiableList()));
    }
    return activeBrokersByZone.getOrDefault(zone, List.of());
  }

  public @Nullable Broker findBroker(int brokerId) {
    return brokers.get(brokerId);
  }

  /** Returns the registrations on a host, in any phase. */
  public Collection<Broker> getHostBrokers(String hostId) {
    return brokersByHostId.getRows(hostId);
  }

  public Collection<Wal> getWals() {
    return Collections.unmodifiableCollection(wals.values());
  }

  public @Nullable Wal findWal(long walEpoch) {
    return wals.get(walEpoch);
  }

  public List<Wal> getHeldWals(int brokerId) {
    return List.copyOf(walsByHolderId.getRows(brokerId));
  }

  /** Returns the broker's newest OPEN WAL. */
  public @Nullable Wal findOpenWal(int brokerId) {
    Wal newest = null;
    for (Wal wal : walsByHolderId.getRows(brokerId)) {
      if (wal.phase() == Wal.Phase.OPEN) {
        newest = wal;
      }
    }
    return newest;
  }

  /** Returns the OPEN WAL of the same broker to which the OPEN {@code wal} hands off. */
  public @Nullable Wal findSuccessor(Wal wal) {
    Wal newest = wal.phase() == Wal.Phase.OPEN ? findOpenWal(wal.holderBrokerId()) : null;
    return newest != null && newest.walEpoch() != wal.walEpoch() ? newest : null;
  }

  /** Returns the broker's ASSIGNED and OPEN WALs, a predecessor before its successor. */
  public List<Wal> getWritableWals(int brokerId) {
    return walsByHolderId.getRows(brokerId).stream().filter(Wal::isWritable).toList();
  }

  /** Returns whether the broker has an ASSIGNED or OPEN WAL. */
  public boolean hasWritableWal(int brokerId) {
    return walsByHolderId.getRows(brokerId).stream().anyMatch(Wal::isWritable);
  }

  /** Returns the holder of a WAL that has one. */
  public Broker getHolder(Wal wal) {
    return requireNonNull(brokers.get(wal.holderBrokerId()));
  }

  /** Returns whether the holder of {@code wal} is a broker in {@code phase}. */
  public boolean isHolderInPhase(Wal wal, Broker.Phase phase) {
    Broker holder = brokers.get(wal.holderBrokerId());
    return holder != null && holder.phase() == phase;
  }

  /** Returns the newest OPEN WAL of each ACTIVE broker: those that should receive partitions. */
  public List<Wal> getTargetWals() {
    if (targetWals == null) {
      targetWals =
          wals.values().stream()
              .filter(
                  wal -> wal.phase() == Wal.Phase.OPEN && isHolderInPhase(wal, Broker.Phase.ACTIVE))
              .filter(wal -> findSuccessor(wal) == null)
              .toList();
    }
    return targetWals;
  }

  /**
   * Returns whether the host has attached a majority of the WAL's volumes, or all that remain. A
   * revoked WAL of two needs only one, since the other cannot be attached once its disk is empty.
   */
  public boolean isQuorumAttached(Wal wal, String hostId) {
    List<Volume> remaining =
        getWalVolumes(wal).stream()
            .filter(volume -> !wal.getLostVolumeIds().contains(volume.volumeId()))
            .toList();
    int quorum =
        wal.phase() == Wal.Phase.REVOKED
            ? wal.getVolumeIds().size() - wal.getWriteQuorum() + 1
            : wal.getWriteQuorum();
    return remaining.stream().filter(volume -> volume.isAttached(hostId)).count()
        >= Math.clamp(remaining.size(), 1, quorum);
  }

  /** Returns the running brokers, other than the holder, with {@link #isQuorumAttached}. */
  public List<Broker> getStandbys(Wal wal) {
    return wal.equals(wals.get(wal.walEpoch()))
        ? standbysByWalEpoch.computeIfAbsent(wal.walEpoch(), _ -> listStandbys(wal))
        : listStandbys(wal);
  }

  private List<Broker> listStandbys(Wal wal) {
    return getWalVolumes(wal).stream()
        .flatMap(volume -> volume.attachments().keySet().stream())
        .distinct()
        .filter(hostId -> isQuorumAttached(wal, hostId))
        .flatMap(hostId -> brokersByHostId.getRows(hostId).stream())
        .filter(broker -> broker.isRunning() && broker.brokerId() != wal.holderBrokerId())
        .sorted(Comparator.comparingInt(Broker::brokerId))
        .toList();
  }

  public Collection<Volume> getVolumes() {
    return Collections.unmodifiableCollection(volumes.values());
  }

  public @Nullable Volume findVolume(long volumeNumber) {
    return volumes.get(volumeNumber);
  }

  /** Returns the WAL's first volume. */
  public Volume getVolume(Wal wal) {
    return requireNonNull(volumesById.get(wal.volumeId()));
  }

  public List<Volume> getWalVolumes(Wal wal) {
    return wal.getVolumeIds().stream().map(id -> requireNonNull(volumesById.get(id))).toList();
  }

  /** Returns the WAL that has a replica on {@code volume}. */
  public @Nullable Wal findVolumeWal(Volume volume) {
    return walsByVolumeId.get(volume.volumeId());
  }

  /** Returns the volumes that are reserved for the host's next WAL. */
  public List<Volume> getSpareVolumes(String hostId) {
    return volumesByWriterHostId.getRows(hostId).stream()
        .filter(volume -> volume.phase() == Volume.Phase.SPARE)
        .toList();
  }

  /** Returns the host's attached spare volume, or else its oldest one. */
  public @Nullable Volume findSpareVolume(String hostId) {
    return getSpareVolumes(hostId).stream()
        .min(
            Comparator.comparing((Volume volume) -> !volume.isAttached(hostId))
                .thenComparingLong(Volume::volumeNumber))
        .orElse(null);
  }

  boolean hasVolumeId(String volumeId) {
    return volumesById.containsKey(volumeId);
  }

  /** Returns the registration with {@code brokerEpoch}, or refuses the command. */
  Broker requireBroker(int brokerId, long brokerEpoch) {
    Broker broker = brokers.get(brokerId);
    requireCondition(
        broker != null && broker.brokerEpoch() == brokerEpoch,
        Status.STALE_EPOCH,
        "brokerId=%d is not registered with brokerEpoch=%d",
        brokerId,
        brokerEpoch);
    return requireNonNull(broker);
  }

  /**
   * Returns the WAL if {@code holderEpoch} holds it, or refuses the command. The holder's view will
   * reach the version of the command, even if the command changes nothing.
   */
  Wal requireHeldWal(long walEpoch, long holderEpoch) {
    Wal wal = wals.get(walEpoch);
    requireCondition(
        wal != null && wal.holderEpoch() == holderEpoch && wal.holderBrokerId() != Broker.NO_BROKER,
        Status.STALE_EPOCH,
        "walEpoch=%d is not held by holderEpoch=%d",
        walEpoch,
        holderEpoch);
    changes.notifyBroker(requireNonNull(wal).holderBrokerId());
    return wal;
  }

  public long getLastEpoch() {
    return lastEpoch;
  }

  void setClusterId(String newClusterId) {
    clusterId = newClusterId;
  }

  void skipIds(long count) {
    lastEpoch += count;
    nextProducerId += count;
  }

  /** Returns the end of the ids that this cluster has allocated, and that another may have too. */
  @CanIgnoreReturnValue
  long enterOwnProducerIdRange() {
    if (ProducerIdRanges.isShared(nextProducerId)) {
      sharedProducerIdEnd = nextProducerId;
      // The sum keeps what a restore has skipped, whose lost decisions may have used the range.
      nextProducerId += ProducerIdRanges.computeFirstId(clusterId);
    }
    return sharedProducerIdEnd;
  }

  long allocateEpoch() {
    return ++lastEpoch;
  }

  long allocateProducerIds(int count) {
    long firstProducerId = nextProducerId;
    nextProducerId += count;
    return firstProducerId;
  }

  /** Returns the broker's recent registration ids, the current one last. */
  public List<UUID> getRegistrationIds(int brokerId) {
    return registrationIds.getOrDefault(brokerId, List.of());
  }

  void addRegistrationId(int brokerId, UUID registrationId) {
    List<UUID> recentIds = new ArrayList<>(getRegistrationIds(brokerId));
    recentIds.add(registrationId);
    if (recentIds.size() > REGISTRATION_HISTORY_SIZE) {
      recentIds.removeFirst();
    }
    registrationIds.put(brokerId, recentIds);
  }

  void putBroker(Broker broker) {
    brokersByHostId.replaceRow(brokers.put(broker.brokerId(), broker), broker);
    invalidateBrokerViews();
    changes.recordBrokerChange(broker.brokerId());
  }

  void removeBroker(int brokerId) {
    brokersByHostId.replaceRow(brokers.remove(brokerId), null);
    invalidateBrokerViews();
    registrationIds.remove(brokerId);
    changes.removeBroker(brokerId);
  }

  private void invalidateBrokerViews() {
    activeBrokers = null;
    activeBrokersByZone = null;
    targetWals = null;
    standbysByWalEpoch.clear();
  }

  void putWal(Wal wal) {
    targetWals = null;
    standbysByWalEpoch.remove(wal.walEpoch());
    walsByHolderId.replaceRow(wals.put(wal.walEpoch(), wal), wal);
    wal.getVolumeIds().forEach(volumeId -> walsByVolumeId.put(volumeId, wal));
    changes.recordWalChange(wal.walEpoch());
  }

  void removeWal(long walEpoch) {
    Wal wal = requireNonNull(wals.remove(walEpoch));
    targetWals = null;
    standbysByWalEpoch.remove(walEpoch);
    walsByHolderId.replaceRow(wal, null);
    wal.getVolumeIds().forEach(walsByVolumeId::remove);
    changes.recordWalChange(walEpoch);
  }

  void putVolume(Volume volume) {
    volumesByWriterHostId.replaceRow(volumes.put(volume.volumeNumber(), volume), volume);
    if (volume.volumeId() != null) {
      volumesById.put(volume.volumeId(), volume);
      Wal wal = findVolumeWal(volume);
      if (wal != null) {
        standbysByWalEpoch.remove(wal.walEpoch());
      }
    }
  }

  void removeVolume(Volume volume) {
    volumesByWriterHostId.replaceRow(volumes.remove(volume.volumeNumber()), null);
    volumesById.remove(volume.volumeId());
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        clusterId,
        lastEpoch,
        nextProducerId,
        List.copyOf(brokers.values()),
        new TreeMap<>(registrationIds),
        List.copyOf(wals.values()),
        List.copyOf(volumes.values()),
        sharedProducerIdEnd);
  }

  void loadSnapshot(Snapshot snapshot) {
    clusterId = snapshot.clusterId();
    lastEpoch = snapshot.lastEpoch();
    nextProducerId = snapshot.nextProducerId();
    sharedProducerIdEnd = snapshot.sharedProducerIdEnd();
    registrationIds.putAll(snapshot.registrationIds());
    snapshot.brokers().forEach(this::putBroker);
    snapshot.wals().forEach(this::putWal);
    snapshot.volumes().forEach(this::putVolume);
  }
}
