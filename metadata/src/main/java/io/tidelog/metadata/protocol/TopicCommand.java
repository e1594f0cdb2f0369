package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.EntrySizes;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Commands behind Kafka's Admin API. The broker validates names and configs first. */
public sealed interface TopicCommand extends Command {
  /** Creates topics on OPEN WALs, with one item result each. Repeating a topicId succeeds. */
  @Tag(501)
  record CreateTopics(List<NewTopic> topics, Precondition precondition)
      implements TopicCommand, ConditionalCommand {
    public CreateTopics(List<NewTopic> topics) {
      this(topics, Precondition.NONE);
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new CreateTopics(topics, newPrecondition);
    }
  }

  /**
   * A topic to create. {@code brokerIds} is empty, or has the preferred owner of each partition.
   */
  record NewTopic(
      UUID topicId,
      String name,
      int partitionCount,
      Map<String, String> configs,
      List<Integer> brokerIds,
      int replicationFactor) {
    public NewTopic(
        UUID topicId,
        String name,
        int partitionCount,
        Map<String, String> configs,
        List<Integer> brokerIds) {
      this(topicId, name, partitionCount, configs, brokerIds, 1);
    }
  }

  /** Stops the appends to topics. The supervisor then removes them. An unknown id is ignored. */
  @Tag(520)
  record BeginTopicDeletions(List<UUID> topicIds, Precondition precondition)
      implements TopicCommand, ConditionalCommand {
    public BeginTopicDeletions(List<UUID> topicIds) {
      this(topicIds, Precondition.NONE);
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new BeginTopicDeletions(topicIds, newPrecondition);
    }
  }

  /** Removes topics to which no broker can append. An unknown id counts as deleted. */
  @Tag(502)
  record DeleteTopics(List<UUID> topicIds) implements TopicCommand {}

  /** Raises a topic's partition count to at least {@code partitionCount}. */
  @Tag(503)
  record CreatePartitions(
      UUID topicId, int partitionCount, List<Integer> brokerIds, Precondition precondition)
      implements TopicCommand, ConditionalCommand {
    public CreatePartitions(UUID topicId, int partitionCount, List<Integer> brokerIds) {
      this(topicId, partitionCount, brokerIds, Precondition.NONE);
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new CreatePartitions(topicId, partitionCount, brokerIds, newPrecondition);
    }
  }

  @Tag(504)
  record AlterTopicConfigs(
      UUID topicId,
      Map<String, String> updates,
      List<String> removedKeys,
      Precondition precondition)
      implements TopicCommand, ConditionalCommand {
    public AlterTopicConfigs(UUID topicId, Map<String, String> updates, List<String> removedKeys) {
      this(topicId, updates, removedKeys, Precondition.NONE);
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new AlterTopicConfigs(topicId, updates, removedKeys, newPrecondition);
    }
  }

  /**
   * Moves each partition to a broker and keeps the balancer from moving it away. A broker id of -1
   * cancels the reassignment.
   */
  @Tag(505)
  record ReassignPartitions(Map<Long, Integer> brokerIdByPartitionId, Precondition precondition)
      implements TopicCommand, ConditionalCommand {
    public ReassignPartitions(Map<Long, Integer> brokerIdByPartitionId) {
      this(brokerIdByPartitionId, Precondition.NONE);
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new ReassignPartitions(brokerIdByPartitionId, newPrecondition);
    }
  }

  /** Raises the logStartOffset of each partition. The owner has checked it against its end. */
  @Tag(506)
  record AdvanceLogStartOffsets(Map<Long, Long> offsetByPartitionId) implements TopicCommand {}

  /**
   * Changes the key-value entries that every broker receives. Refuses to enlarge the entries under
   * a key of {@code maxBytesByKeyPrefix} beyond its value.
   */
  @Tag(507)
  record UpdateEntries(
      Map<String, byte[]> updates,
      List<String> removedKeys,
      Map<String, Integer> maxBytesByKeyPrefix,
      Precondition precondition)
      implements TopicCommand, ConditionalCommand {
    public UpdateEntries(
        Map<String, byte[]> updates,
        List<String> removedKeys,
        Map<String, Integer> maxBytesByKeyPrefix) {
      this(updates, removedKeys, maxBytesByKeyPrefix, Precondition.NONE);
    }

    public UpdateEntries(Map<String, byte[]> updates, List<String> removedKeys) {
      this(updates, removedKeys, Map.of());
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new UpdateEntries(updates, removedKeys, maxBytesByKeyPrefix, newPrecondition);
    }
  }

  /** Adds and removes ACLs. Refuses to enlarge all ACLs beyond {@code maxBytes}. */
  @Tag(593)
  @Since(FeatureLevel.ACL_TABLE)
  record UpdateAcls(List<Acl> added, List<Acl> removed, int maxBytes, Precondition precondition)
      implements TopicCommand, ConditionalCommand {
    public UpdateAcls(List<Acl> added, List<Acl> removed) {
      this(added, removed, EntrySizes.selectMaxAclBytes(added), Precondition.NONE);
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new UpdateAcls(added, removed, maxBytes, newPrecondition);
    }
  }

  /** Changes the number of replicas that clients are told. Ignores unknown partitions. */
  @Tag(521)
  record SetReplicationFactors(Map<Long, Integer> factorByPartitionId, Precondition precondition)
      implements TopicCommand, ConditionalCommand {
    public SetReplicationFactors(Map<Long, Integer> factorByPartitionId) {
      this(factorByPartitionId, Precondition.NONE);
    }

    @Override
    public Command withPrecondition(Precondition newPrecondition) {
      return new SetReplicationFactors(factorByPartitionId, newPrecondition);
    }
  }
}
