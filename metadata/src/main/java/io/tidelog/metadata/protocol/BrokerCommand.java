package io.tidelog.metadata.protocol;

import io.tidelog.common.Address;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.model.BrokerConfiguration;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.ProducerIdRanges;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Commands that a broker submits about itself and the WALs that it holds. */
public sealed interface BrokerCommand extends Command {
  /**
   * Registers a broker and revokes every WAL of its previous registration. The result's value is
   * the brokerEpoch. Repeating a {@code registrationId} changes nothing. A degradation is kept if
   * {@code hostId} is unchanged.
   */
  @Tag(101)
  record RegisterBroker(
      int brokerId,
      UUID registrationId,
      String hostId,
      Address kafkaAddress,
      Address rpcAddress,
      String zone,
      int partitionCapacity,
      BrokerConfiguration configuration)
      implements BrokerCommand {
    /** Registers a broker of unknown zone and capacity. */
    public RegisterBroker(
        int brokerId,
        UUID registrationId,
        String hostId,
        Address kafkaAddress,
        Address rpcAddress) {
      this(brokerId, registrationId, hostId, kafkaAddress, rpcAddress, "", 0);
    }

    public RegisterBroker(
        int brokerId,
        UUID registrationId,
        String hostId,
        Address kafkaAddress,
        Address rpcAddress,
        String zone,
        int partitionCapacity) {
      this(
          brokerId,
          registrationId,
          hostId,
          kafkaAddress,
          rpcAddress,
          zone,
          partitionCapacity,
          BrokerConfiguration.EMPTY);
    }
  }

  /** Moves an ASSIGNED WAL to OPEN, once its writer holds the reservation. */
  @Tag(102)
  record OpenWal(long walEpoch) implements BrokerCommand {}

  /** Like {@link OpenWal}, from a writer that never sends a frame to {@code unopenedVolumeIds}. */
  @Tag(150)
  @Since(FeatureLevel.REPLICATED_WAL)
  record OpenDegradedWal(long walEpoch, Set<String> unopenedVolumeIds) implements BrokerCommand {}

  /**
   * Moves an ASSIGNED or OPEN WAL to RETIRED and aborts the attempts that target it. Unless {@code
   * failed}, the volume is only slow, and this is refused while no other WAL can take partitions.
   */
  @Tag(103)
  record RetireWal(long walEpoch, boolean failed) implements BrokerCommand {}

  /**
   * Like {@link RetireWal} without {@code failed}, but also refused while many WALs are being
   * replaced.
   */
  @Tag(104)
  record RetireSlowWal(long walEpoch) implements BrokerCommand {}

  /**
   * Records that the replicas on {@code volumeIds} receive no more frames. The leader then replaces
   * the WAL.
   */
  @Tag(155)
  @Since(FeatureLevel.REPLICATED_WAL)
  record DropWalReplicas(long walEpoch, Set<String> volumeIds) implements BrokerCommand {}

  /**
   * Records the end of a REVOKED WAL, unless it has one.
   *
   * @param unverified whether the vote on that end needed a replica that may have an old disk
   */
  @Tag(105)
  record CommitWalEnd(long walEpoch, long holderEpoch, long endPosition, boolean unverified)
      implements BrokerCommand {
    public CommitWalEnd(long walEpoch, long holderEpoch, long endPosition) {
      this(walEpoch, holderEpoch, endPosition, false);
    }
  }

  /**
   * Commits each handoff whose attempt is current and ignores the others. Revoking a WAL, or
   * changing its holder, aborts the attempts from and to it. A REVOKED source needs an end.
   */
  @Tag(106)
  record CommitHandoffs(long sourceWalEpoch, long holderEpoch, List<Handoff> handoffs)
      implements BrokerCommand {}

  /** Aborts each attempt that is current. The {@code endOffset} of each handoff is ignored. */
  @Tag(107)
  record AbortHandoffs(List<Handoff> handoffs) implements BrokerCommand {}

  /**
   * Reserves {@code count} producer ids. The result's value is the first.
   *
   * @param needsOwnRange whether no other cluster may have them. Requires {@link
   *     FeatureLevel#LINKS}. See {@link ProducerIdRanges}
   */
  @Tag(108)
  record AllocateProducerIds(int count, boolean needsOwnRange) implements BrokerCommand {
    public AllocateProducerIds(int count) {
      this(count, false);
    }
  }

  /** The attempt with {@code leaderEpoch}, which seals the open tail at {@code endOffset}. */
  record Handoff(
      long partitionId, int leaderEpoch, long endOffset, List<OpenTransaction> openTransactions) {
    /** Creates a handoff without open transactions. */
    public Handoff(long partitionId, int leaderEpoch, long endOffset) {
      this(partitionId, leaderEpoch, endOffset, List.of());
    }
  }
}
