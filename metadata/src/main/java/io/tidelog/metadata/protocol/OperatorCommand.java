package io.tidelog.metadata.protocol;

import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Tag;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Commands behind the administrative command line and the console. */
public sealed interface OperatorCommand extends Command {
  /**
   * Moves each ACTIVE broker to DRAINING. Refused unless ACTIVE brokers remain that can hold all
   * partitions.
   */
  @Tag(301)
  record DrainBrokers(List<Integer> brokerIds, Precondition precondition)
      implements OperatorCommand, ConditionalCommand {
    public DrainBrokers(List<Integer> brokerIds) {
      this(brokerIds, Precondition.NONE);
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new DrainBrokers(brokerIds, newPrecondition);
    }
  }

  /**
   * Declares the volume of a RETIRED or REVOKED WAL lost, which discards its tails. Any broker then
   * hands off its partitions. The controller never submits this by itself.
   */
  @Tag(302)
  record AbandonWal(long walEpoch, Precondition precondition)
      implements OperatorCommand, ConditionalCommand {
    public AbandonWal(long walEpoch) {
      this(walEpoch, Precondition.NONE);
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new AbandonWal(walEpoch, newPrecondition);
    }
  }

  /** Moves each DRAINING broker back to ACTIVE. Refused if one of them has stopped running. */
  @Tag(303)
  record CancelDrains(List<Integer> brokerIds, Precondition precondition)
      implements OperatorCommand, ConditionalCommand {
    public CancelDrains(List<Integer> brokerIds) {
      this(brokerIds, Precondition.NONE);
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new CancelDrains(brokerIds, newPrecondition);
    }
  }

  /**
   * Declares that the contents of {@code volumeIds} are permanently lost, so that no recovery waits
   * for them. It discards no tail: a recovery that needs one of them fails. The controller never
   * submits this by itself, and the leader refuses it for a volume service that answers.
   *
   * @param forced whether the leader accepts that a WAL keeps too few replicas for its recovery
   */
  @Tag(355)
  @Since(FeatureLevel.REPLICATED_WAL)
  record DeclareVolumesLost(Set<String> volumeIds, boolean forced) implements OperatorCommand {
    public DeclareVolumesLost(Set<String> volumeIds) {
      this(volumeIds, false);
    }
  }

  /**
   * Stores the volume services, unless {@code services} is not the next list. The leader submits it
   * only if the WALs keep their replica count, and nothing needs a service that it removes.
   */
  @Tag(365)
  @Since(FeatureLevel.VOLUME_SERVICE_LIST)
  record SetVolumeServices(VolumeServiceList services) implements OperatorCommand {}

  /**
   * Steps the expiry time to {@code timeMs}, or to the nodes' wall time if that is earlier. Refused
   * if these are over an hour apart. A forward step also needs every node's clock to agree. The
   * result's value is the step in milliseconds. The leader appends a {@link
   * SupervisorCommand.StoreTime} instead of this command.
   */
  @Tag(385)
  @Since(FeatureLevel.STORED_TIME)
  record ConfirmTime(long timeMs) implements OperatorCommand {}

  /**
   * Undoes a deletion and the later ones of its topic. Refused if one is newer than {@code
   * listVersion}.
   *
   * @param topicId orders this command with the other changes of the topic
   * @param topicName orders this command with the creations of a topic of that name
   */
  @Tag(341)
  @Since(FeatureLevel.RESTORABLE_DELETIONS)
  record UndoDeletion(
      int topicNumber,
      UUID topicId,
      long deletionId,
      long listVersion,
      String topicName,
      Precondition precondition)
      implements OperatorCommand, ConditionalCommand {
    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new UndoDeletion(
          topicNumber, topicId, deletionId, listVersion, topicName, newPrecondition);
    }
  }

  /** Makes each topic's deletions up to the given one final at once. */
  @Tag(342)
  @Since(FeatureLevel.RESTORABLE_DELETIONS)
  record PurgeDeletions(Map<Integer, Long> lastDeletionIdByTopicNumber)
      implements OperatorCommand {}
}
