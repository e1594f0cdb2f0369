package io.tidelog.metadata.model;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A WAL. It has volumes of its own, which are deleted with it and never reused.
 *
 * @param volumeId the first volume. All replicas derive their checksum seeds from this id
 * @param holderBrokerId the writer, or once revoked the recoverer or {@link Broker#NO_BROKER}
 * @param holderEpoch the holder's reservation key and commit epoch; walEpoch for the writer
 * @param endPosition the end that the first recoverer committed, or {@link #UNKNOWN_END}
 * @param followerEpoch the brokerEpoch of the standby that follows the state ring, or {@link
 *     #NO_FOLLOWER}
 * @param replicas null for a WAL that was assigned below {@link FeatureLevel#REPLICATED_WAL}
 */
public record Wal(
    long walEpoch,
    String volumeId,
    long capacityBytes,
    Phase phase,
    int holderBrokerId,
    long holderEpoch,
    long endPosition,
    long followerEpoch,
    @Nullable Replicas replicas) {
  public static final long UNKNOWN_END = -1;
  public static final long NO_FOLLOWER = 0;

  /** The endPosition of a WAL that an operator has abandoned. */
  public static final long LOST_END = -2;

  /** The offsets that the open tail of a lost WAL spans, so that none is assigned twice. */
  public static final int LOST_OFFSET_COUNT = 1 << 30;

  /** The life cycle of a WAL. It only advances, and may skip phases. */
  public enum Phase {
    /** Granted to its writer, which has not yet reserved the volume. */
    ASSIGNED,
    /**
     * Accepts appends and handoffs. A broker has one WAL that is ASSIGNED or OPEN, or two while the
     * older one hands off to its successor.
     */
    OPEN,
    /** Its writer has stopped writing, hands off at its confirmed end and uploads its tails. */
    RETIRED,
    /** Taken from its writer. Each recoverer gets a higher holderEpoch. */
    REVOKED
  }

  /**
   * The volumes to which the writer sends each frame.
   *
   * @param droppedVolumeIds those known to receive no more frames. Only a hint, since the writer
   *     does not wait until a drop is recorded
   * @param lostVolumeIds those whose contents an operator has declared permanently lost
   * @param unopenedVolumeIds those that missed the opening, so that the writer sends them no frame
   */
  @Since(FeatureLevel.REPLICATED_WAL)
  public record Replicas(
      List<String> volumeIds,
      Set<String> droppedVolumeIds,
      Set<String> lostVolumeIds,
      Set<String> unopenedVolumeIds) {
    public Replicas {
      droppedVolumeIds = Collections.unmodifiableSet(new TreeSet<>(droppedVolumeIds));
      lostVolumeIds = Collections.unmodifiableSet(new TreeSet<>(lostVolumeIds));
      unopenedVolumeIds = Collections.unmodifiableSet(new TreeSet<>(unopenedVolumeIds));
    }

    /** Creates replicas of which none has failed. */
    public Replicas(List<String> volumeIds) {
      this(volumeIds, Set.of(), Set.of(), Set.of());
    }
  }

  /** Creates a WAL on one volume, without a follower. */
  public Wal(
      long walEpoch,
      String volumeId,
      long capacityBytes,
      Phase phase,
      int holderBrokerId,
      long holderEpoch,
      long endPosition) {
    this(
        walEpoch,
        volumeId,
        capacityBytes,
        phase,
        holderBrokerId,
        holderEpoch,
        endPosition,
        NO_FOLLOWER,
        null);
  }

  public Wal withFollower(long brokerEpoch) {
    return new Wal(
        walEpoch,
        volumeId,
        capacityBytes,
        phase,
        holderBrokerId,
        holderEpoch,
        endPosition,
        brokerEpoch,
        replicas);
  }

  public Wal withPhase(Phase newPhase) {
    return new Wal(
        walEpoch,
        volumeId,
        capacityBytes,
        newPhase,
        holderBrokerId,
        holderEpoch,
        endPosition,
        followerEpoch,
        replicas);
  }

  public Wal withHolder(int brokerId, long newHolderEpoch) {
    return new Wal(
        walEpoch,
        volumeId,
        capacityBytes,
        phase,
        brokerId,
        newHolderEpoch,
        endPosition,
        followerEpoch,
        replicas);
  }

  public Wal withEndPosition(long newEndPosition) {
    return new Wal(
        walEpoch,
        volumeId,
        capacityBytes,
        phase,
        holderBrokerId,
        holderEpoch,
        newEndPosition,
        followerEpoch,
        replicas);
  }

  public Wal withReplicas(Replicas newReplicas) {
    return new Wal(
        walEpoch,
        volumeId,
        capacityBytes,
        phase,
        holderBrokerId,
        holderEpoch,
        endPosition,
        followerEpoch,
        newReplicas);
  }

  /** Returns the volumes of all replicas, including failed ones. The first is {@code volumeId}. */
  public List<String> getVolumeIds() {
    return replicas == null ? List.of(volumeId) : replicas.volumeIds();
  }

  /** Returns how many replicas must confirm a commit: a majority. */
  public int getWriteQuorum() {
    return getVolumeIds().size() / 2 + 1;
  }

  /** Returns how many replicas a recovery needs, so that one of them has each commit. */
  public int getReadQuorum() {
    return getVolumeIds().size() - getWriteQuorum() + 1;
  }

  public Set<String> getDroppedVolumeIds() {
    return replicas == null ? Set.of() : replicas.droppedVolumeIds();
  }

  public Set<String> getLostVolumeIds() {
    return replicas == null ? Set.of() : replicas.lostVolumeIds();
  }

  public Set<String> getUnopenedVolumeIds() {
    return replicas == null ? Set.of() : replicas.unopenedVolumeIds();
  }

  /** Returns the volumes that are neither dropped nor declared lost. */
  public List<String> listIntactVolumeIds() {
    return getVolumeIds().stream()
        .filter(id -> !getDroppedVolumeIds().contains(id) && !getLostVolumeIds().contains(id))
        .toList();
  }

  /** Returns whether the WAL is REVOKED and no recoverer has committed its end. */
  public boolean awaitsRecovery() {
    return phase == Phase.REVOKED && endPosition == UNKNOWN_END;
  }

  /** Returns whether an operator has abandoned the WAL, which discards its tails. */
  public boolean isLost() {
    return endPosition == LOST_END;
  }

  /** Returns whether the phase is ASSIGNED or OPEN. */
  public boolean isWritable() {
    return phase == Phase.ASSIGNED || phase == Phase.OPEN;
  }
}
