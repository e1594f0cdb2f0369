package io.tidelog.metadata.state;

import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.TopicDefaultEntries;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.LinkCommand;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A resource on which administrative commands can conflict. It has only a hash of the resource's
 * name, which bounds its size: a collision costs one more computation of a command.
 */
public record ConflictKey(Kind kind, int hash) {
  /** What the hash was computed from. */
  public enum Kind {
    TOPIC_NAME,
    TOPIC_ID,
    TOPIC_PLACEMENT,
    TOPIC_DEFAULTS,
    ENTRY,
    ACL,
    ACL_CREATIONS,
    BROKER,
    DRAIN_CANCELLATION,
    WAL
  }

  public static final ConflictKey TOPIC_DEFAULTS = new ConflictKey(Kind.TOPIC_DEFAULTS, 0);

  /**
   * An empty UpdateAcls precedes a deletion by pattern, and conflicts with every ACL's creation.
   */
  private static final ConflictKey ACL_CREATIONS = new ConflictKey(Kind.ACL_CREATIONS, 0);

  /** Matches TYPE/KEY/ of the entry TYPE/KEY/RESOURCE of a broker's or a group's config. */
  private static final Pattern CONFIG_ENTRY = Pattern.compile("^(config\\.v1\\.[^/]+/)[^/]*/");

  /** Returns the resources that {@code command} may change. */
  public static Set<ConflictKey> listWrittenKeys(Command command) {
    return switch (command) {
      case TopicCommand.CreateTopics create ->

          // The id keeps a request for an earlier topic of that name from changing this one.
          create.topics().stream()
              .flatMap(
                  topic ->
                      Stream.of(
                          createNameKey(topic.name()),
                          new ConflictKey(Kind.TOPIC_ID, topic.topicId().hashCode())))
              .collect(Collectors.toSet());
      case LinkCommand.MirrorTopics mirror ->
          createKeys(Kind.TOPIC_ID, mirror.topics().stream().map(LinkCommand.SourceTopic::topicId));
      case TopicCommand.BeginTopicDeletions delete ->
          createKeys(Kind.TOPIC_ID, delete.topicIds().stream());
      case TopicCommand.DeleteTopics delete ->
          createKeys(Kind.TOPIC_ID, delete.topicIds().stream());
      case TopicCommand.CreatePartitions create ->
          createKeys(Kind.TOPIC_ID, Stream.of(create.topicId()));
      case TopicCommand.AlterTopicConfigs alter ->
          createKeys(Kind.TOPIC_ID, Stream.of(alter.topicId()));
      case TopicCommand.ReassignPartitions reassign ->
          createPlacementKeys(reassign.brokerIdByPartitionId().keySet());
      case TopicCommand.SetReplicationFactors set ->
          createPlacementKeys(set.factorByPartitionId().keySet());
      case TopicCommand.UpdateEntries update ->
          Stream.concat(update.updates().keySet().stream(), update.removedKeys().stream())
              .map(ConflictKey::createEntryKey)
              .collect(Collectors.toSet());
      case TopicCommand.UpdateAcls update
          when update.added().isEmpty() && update.removed().isEmpty() ->
          Set.of(ACL_CREATIONS);
      case TopicCommand.UpdateAcls update ->
          // A record's hash code collides for names and principals that differ in a counter.
          createKeys(
              Kind.ACL,
              Stream.concat(update.added().stream(), update.removed().stream())
                  .map(Object::toString));
      case OperatorCommand.UndoDeletion undo ->
          Set.of(
              createNameKey(undo.topicName()),
              new ConflictKey(Kind.TOPIC_ID, undo.topicId().hashCode()));
      case OperatorCommand.DrainBrokers drain ->
          createKeys(Kind.BROKER, drain.brokerIds().stream());
      case OperatorCommand.CancelDrains cancel ->
          Stream.of(Kind.BROKER, Kind.DRAIN_CANCELLATION)
              .flatMap(kind -> createKeys(kind, cancel.brokerIds().stream()).stream())
              .collect(Collectors.toSet());
      case OperatorCommand.AbandonWal abandon ->
          createKeys(Kind.WAL, Stream.of(abandon.walEpoch()));
      case BrokerCommand.CommitWalEnd commit -> createKeys(Kind.WAL, Stream.of(commit.walEpoch()));
      case BrokerCommand.RegisterBroker register ->
          Set.of(new ConflictKey(Kind.BROKER, register.brokerId()), TOPIC_DEFAULTS);
      case SupervisorCommand.RemoveBroker _ -> Set.of(TOPIC_DEFAULTS);
      default -> Set.of();
    };
  }

  /** Returns the resources from which {@code command} may have been computed. */
  static Set<ConflictKey> listReadKeys(Command command) {
    if (command instanceof OperatorCommand.DrainBrokers drain
        && drain.precondition().brokerEpoch() != 0) {
      // A broker resumes its drain after a new registration, which is therefore no conflict.
      return createKeys(Kind.DRAIN_CANCELLATION, drain.brokerIds().stream());
    }
    Set<ConflictKey> keys = new HashSet<>(listWrittenKeys(command));
    // APPEND and SUBTRACT start from the defaults, and a new topic's size includes them.
    if (command instanceof TopicCommand.AlterTopicConfigs
        || command instanceof TopicCommand.CreateTopics) {
      keys.add(TOPIC_DEFAULTS);
    }
    keys.remove(ACL_CREATIONS);
    if (command instanceof TopicCommand.UpdateAcls update && !update.added().isEmpty()) {
      keys.add(ACL_CREATIONS);
    }
    return keys;
  }

  /** The configs of one resource are validated and replaced together, so they share a key. */
  private static ConflictKey createEntryKey(String entryKey) {
    return TopicDefaultEntries.isDefaultKey(entryKey)
        ? TOPIC_DEFAULTS
        : new ConflictKey(Kind.ENTRY, CONFIG_ENTRY.matcher(entryKey).replaceFirst("$1").hashCode());
  }

  private static Set<ConflictKey> createPlacementKeys(Set<Long> partitionIds) {
    return createKeys(
        Kind.TOPIC_PLACEMENT, partitionIds.stream().map(PartitionIds::getTopicNumber));
  }

  private static Set<ConflictKey> createKeys(Kind kind, Stream<?> names) {
    return names.map(name -> new ConflictKey(kind, name.hashCode())).collect(Collectors.toSet());
  }

  /** Names that differ only in '.' and '_' exclude each other. */
  private static ConflictKey createNameKey(String topicName) {
    return new ConflictKey(Kind.TOPIC_NAME, topicName.replace('.', '_').hashCode());
  }
}
