package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.model.CoordinatorState;
import io.tidelog.metadata.model.Degradation;
import io.tidelog.metadata.model.StoredTime;
import io.tidelog.metadata.model.Volume;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decisions of the controller leader. Each states what it expects, so a stale one has no effect.
 */
public sealed interface SupervisorCommand extends Command {
  /**
   * Moves a registration to FENCED and revokes every WAL that it holds.
   *
   * @param promotesFollowers whether each follower that recovers no other WAL becomes the recoverer
   *     at once, which saves one commit
   */
  @Tag(401)
  record FenceBroker(int brokerId, long brokerEpoch, boolean promotesFollowers)
      implements SupervisorCommand {
    public FenceBroker(int brokerId, long brokerEpoch) {
      this(brokerId, brokerEpoch, false);
    }
  }

  /** Sets or clears a broker's degradation. A weight of 0 also fences the registration. */
  @Tag(413)
  record SetDegradation(int brokerId, long brokerEpoch, @Nullable Degradation degradation)
      implements SupervisorCommand {}

  /** Moves a DRAINING broker that holds no WAL to DRAINED. */
  @Tag(402)
  record CompleteDrain(int brokerId, long brokerEpoch) implements SupervisorCommand {}

  /** Removes a FENCED or DRAINED registration. */
  @Tag(403)
  record RemoveBroker(int brokerId, long brokerEpoch) implements SupervisorCommand {}

  /** Creates an ASSIGNED WAL on a SPARE volume. The result's value is the walEpoch. */
  @Tag(404)
  record AssignWal(int brokerId, long brokerEpoch, long volumeNumber)
      implements SupervisorCommand {}

  /**
   * Creates an ASSIGNED WAL with a replica on each of the SPARE volumes. The result's value is the
   * walEpoch.
   *
   * @param predecessorWalEpoch the broker's only writable WAL, which must be OPEN and stays so, or
   *     {@link #NO_PREDECESSOR} if it has none
   */
  @Tag(455)
  @Since(FeatureLevel.REPLICATED_WAL)
  record AssignReplicatedWal(
      int brokerId, long brokerEpoch, List<Long> volumeNumbers, long predecessorWalEpoch)
      implements SupervisorCommand {
    public static final long NO_PREDECESSOR = 0;
  }

  /** Makes a broker the holder of a REVOKED WAL, if {@code holderEpoch} is still current. */
  @Tag(405)
  record AssignRecoverer(long walEpoch, long holderEpoch, int brokerId, long brokerEpoch)
      implements SupervisorCommand {}

  /**
   * Takes a recovered WAL that owns no partition from its holder, and starts to detach its volumes
   * from all hosts, if {@code holderEpoch} is still current.
   */
  @Tag(473)
  @Since(FeatureLevel.DETACHED_WALS)
  record DetachWal(long walEpoch, long holderEpoch) implements SupervisorCommand {}

  /** Sets {@code followerEpoch} of each listed WAL that exists. A follower only reads. */
  @Tag(420)
  record AssignFollowers(Map<Long, Long> brokerEpochByWalEpoch) implements SupervisorCommand {}

  /** Removes a WAL that is not OPEN and has no partition or tail, and releases its volumes. */
  @Tag(406)
  record RemoveWal(long walEpoch) implements SupervisorCommand {}

  /**
   * Begins an attempt for each move whose partition has no attempt, whose source is the owner and
   * has a holder, and whose target is OPEN and has free capacity. The result's value is the number
   * begun.
   */
  @Tag(407)
  record BeginHandoffs(List<Move> moves) implements SupervisorCommand {}

  /** Replaces the recorded sizes of coordinator state, and the brokers' capacities for it. */
  @Tag(440)
  record RecordCoordinatorState(CoordinatorState state) implements SupervisorCommand {}

  /** Replaces the time from which the next leader continues. */
  @Tag(485)
  @Since(FeatureLevel.STORED_TIME)
  record StoreTime(StoredTime time) implements SupervisorCommand {}

  /** A change of a partition's owner. */
  record Move(long partitionId, long sourceWalEpoch, long targetWalEpoch) {}

  /** Decisions about the volume pool. */
  sealed interface VolumeCommand extends SupervisorCommand {}

  /** Adds a SPARE volume for a host that has none. The result's value is the volumeNumber. */
  @Tag(408)
  record RequestVolume(String hostId, long capacityBytes, boolean allowsSecondSpare)
      implements VolumeCommand {}

  /**
   * Adds a SPARE volume on {@code serviceId} for a host that has none there. The result's value is
   * the volumeNumber.
   */
  @Tag(456)
  @Since(FeatureLevel.REPLICATED_WAL)
  record RequestReplicaVolume(String hostId, long capacityBytes, String serviceId)
      implements VolumeCommand {}

  /** Records the id that the cloud gave to a volume. */
  @Tag(409)
  record RecordVolumeId(long volumeNumber, String volumeId) implements VolumeCommand {}

  /** Changes an attachment from {@code expected} to {@code updated}. Null means not attached. */
  @Tag(410)
  record UpdateAttachment(
      long volumeNumber,
      String hostId,
      Volume.@Nullable Attachment expected,
      Volume.@Nullable Attachment updated)
      implements VolumeCommand {}

  /** Moves a SPARE volume to RELEASED. */
  @Tag(411)
  record ReleaseVolume(long volumeNumber) implements VolumeCommand {}

  /** Removes a RELEASED volume that the cloud has deleted. */
  @Tag(412)
  record RemoveVolume(long volumeNumber) implements VolumeCommand {}

  /**
   * Makes the deletions final whose grace period has ended. The result's value is the number of
   * topics that it has removed.
   *
   * @param clockMs the previous leader's last value, plus the monotonic time of this leader's term
   * @param graceMs the period of new deletions
   * @param maxGraceMs up to this, an earlier deletion keeps a longer period
   * @param minNewDeletionId unless 0, deletions from this id on count as new
   */
  @Tag(441)
  @Since(FeatureLevel.RESTORABLE_DELETIONS)
  record AdvanceDeletionClock(long clockMs, long graceMs, long maxGraceMs, long minNewDeletionId)
      implements SupervisorCommand {
    public AdvanceDeletionClock(long clockMs, long graceMs) {
      this(clockMs, graceMs, graceMs, 0);
    }
  }
}
