package io.tidelog.controller.audit;

import static java.util.Objects.requireNonNullElse;

import io.tidelog.common.VolumeServiceList;
import io.tidelog.metadata.model.AuditEvent.Change;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.StoredTime;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.LinkCommand;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes what a command will change in {@code state}, without secrets. The switches have no
 * default, so a new administrative command does not compile without a description. A command may be
 * invalid, so nothing that it names has to exist. A change with equal values is not stored.
 */
record ChangeDescriber(ClusterState state) {
  /** Returns whether an operator's request causes {@code command}, which a broker submits. */
  static boolean managesLink(Command command) {
    return command instanceof LinkCommand
        && !(command instanceof LinkCommand.MirrorTopics
            || command instanceof LinkCommand.FailTopic
            || command instanceof LinkCommand.CopyLostRange);
  }

  /** Kafka Streams deletes the consumed records of these topics every 30 s. */
  boolean purgesRepartitionTopics(Command command) {
    return command instanceof TopicCommand.AdvanceLogStartOffsets advance
        && advance.offsetByPartitionId().keySet().stream()
            .map(partitionId -> state.findTopic(PartitionIds.getTopicNumber(partitionId)))
            .allMatch(topic -> topic != null && topic.name().endsWith("-repartition"));
  }

  /** Returns one change for each item if the result of {@code command} has items. */
  List<Change> describeCommand(Command command) {
    return switch (command) {
      case TopicCommand topicCommand -> describeTopicCommand(topicCommand).toList();
      case OperatorCommand operatorCommand -> describeOperatorCommand(operatorCommand).toList();
      case LinkCommand linkCommand -> describeLinkCommand(linkCommand).toList();
      case SupervisorCommand.FenceBroker fence ->
          List.of(new Change("Fence broker", "broker " + fence.brokerId(), null, null));
      case SupervisorCommand _, AuditCommand _, HistoryCommand.RetryJobs _ ->
          List.of(new Change(command.getClass().getSimpleName(), "cluster", null, null));
      case BrokerCommand _, HistoryCommand _ -> List.of();
    };
  }

  private Stream<Change> describeTopicCommand(TopicCommand command) {
    return switch (command) {
      case TopicCommand.CreateTopics create ->
          create.topics().stream()
              .map(
                  topic ->
                      describeTopicState(
                          "Create topic",
                          topic.topicId(),
                          topic.name(),
                          topic.partitionCount(),
                          topic.configs()));
      case TopicCommand.BeginTopicDeletions delete -> describeDeletions(delete.topicIds());
      case TopicCommand.DeleteTopics delete -> describeDeletions(delete.topicIds());
      case TopicCommand.CreatePartitions create ->
          streamTopic(create.topicId())
              .map(
                  topic ->
                      createChange(
                          "Add partitions",
                          "topic " + topic.name(),
                          topic.partitionCount(),
                          Math.max(topic.partitionCount(), create.partitionCount())));
      case TopicCommand.AlterTopicConfigs alter ->
          streamTopic(alter.topicId())
              .flatMap(
                  topic ->
                      Stream.concat(alter.updates().keySet().stream(), alter.removedKeys().stream())
                          .distinct()
                          .map(key -> describeConfig(topic, key, alter.updates().get(key))));
      case TopicCommand.ReassignPartitions reassign ->
          describePartitions(
              "Move partition",
              reassign.brokerIdByPartitionId(),
              (_, partition) -> formatOwner(partition),
              brokerId ->
                  brokerId == Broker.NO_BROKER ? "any broker" : "pinned to broker " + brokerId);
      case TopicCommand.AdvanceLogStartOffsets advance ->
          describePartitions(
              "Delete records",
              advance.offsetByPartitionId(),
              (_, partition) -> formatStartOffset(partition, advance),
              offset -> "start offset " + offset);
      case TopicCommand.SetReplicationFactors set ->
          describePartitions(
              "Set replication factor",
              set.factorByPartitionId(),
              (topic, partition) ->
                  topic
                      .replicationFactors()
                      .getFactor(PartitionIds.getPartitionIndex(partition.partitionId())),
              factor -> factor);
      case TopicCommand.UpdateEntries update ->
          Stream.concat(update.updates().keySet().stream(), update.removedKeys().stream())
              .distinct()
              .flatMap(
                  key ->
                      EntryDescriber.describeEntry(
                          key, state.getEntries().get(key), update.updates().get(key)));
      case TopicCommand.UpdateAcls update ->
          Stream.concat(
              update.removed().stream()
                  .filter(state::containsAcl)
                  .map(acl -> EntryDescriber.describeAcl(acl, false)),
              update.added().stream().map(acl -> EntryDescriber.describeAcl(acl, true)));
    };
  }

  private Stream<Change> describeOperatorCommand(OperatorCommand command) {
    return switch (command) {
      case OperatorCommand.DrainBrokers drain ->
          describeBrokers("Drain broker", drain.brokerIds(), Broker.Phase.DRAINING);
      case OperatorCommand.CancelDrains cancel ->
          describeBrokers("Cancel drain", cancel.brokerIds(), Broker.Phase.ACTIVE);
      case OperatorCommand.AbandonWal abandon ->
          Stream.of(new Change("Abandon WAL", "WAL " + abandon.walEpoch(), null, null));
      case OperatorCommand.DeclareVolumesLost lost ->
          lost.volumeIds().stream()
              .map(volumeId -> new Change("Declare volume lost", "volume " + volumeId, null, null));
      case OperatorCommand.SetVolumeServices set -> describeServices(set.services().members());
      case OperatorCommand.UndoDeletion undo ->
          Stream.ofNullable(state.findTopic(undo.topicNumber()))
              .flatMap(
                  topic ->
                      Stream.concat(
                          Stream.of(
                              new Change(
                                  "Undo deletion",
                                  "topic " + topic.name(),
                                  "deletion " + undo.deletionId(),
                                  topic.deleted() ? "topic restored" : "records restored")),
                          state.listRestoredLimits(undo).entrySet().stream()
                              .map(
                                  limit ->
                                      describeConfig(topic, limit.getKey(), limit.getValue()))));
      case OperatorCommand.PurgeDeletions purge ->
          purge.lastDeletionIdByTopicNumber().entrySet().stream()
              .flatMap(
                  entry ->
                      Stream.ofNullable(state.findTopic(entry.getKey()))
                          .map(
                              topic ->
                                  new Change(
                                      "Purge deletions",
                                      "topic " + topic.name(),
                                      "deletions up to " + entry.getValue(),
                                      null)));
      case OperatorCommand.ConfirmTime confirm -> {
        StoredTime time = state.findStoredTime();
        yield Stream.of(
            createChange(
                "Confirm time",
                "cluster",
                time == null ? null : Instant.ofEpochMilli(time.expiryTimeMs()),
                Instant.ofEpochMilli(confirm.timeMs())));
      }
    };
  }

  private Stream<Change> describeLinkCommand(LinkCommand command) {
    return switch (command) {
      case LinkCommand.CreateLink create ->
          Stream.of(createChange("Create link", "link " + create.name(), null, create.options()));
      case LinkCommand.UpdateLink update ->
          describeLink(
              update.credentials() == null ? "Update link" : "Update link and credentials",
              update.linkId(),
              Link::options,
              update.options() + (update.credentials() == null ? "" : ", new credentials"));
      case LinkCommand.SetLinkPaused set ->
          describeLink(
              set.paused() ? "Pause link" : "Resume link",
              set.linkId(),
              Link::phase,
              set.paused() ? Link.Phase.PAUSED : Link.Phase.RUNNING);
      case LinkCommand.DeleteLink delete ->
          describeLink("Delete link", delete.linkId(), Link::options, null);
      case LinkCommand.MirrorTopics mirror ->
          mirror.topics().stream()
              .map(
                  topic ->
                      describeTopicState(
                          "Copy topic",
                          topic.topicId(),
                          topic.name(),
                          topic.partitionCount(),
                          topic.configs()));
      case LinkCommand.FailTopic fail ->
          describeLinkedTopics(
              "Stop copying topic", List.of(fail.topicId()), TopicLink.State.FAILED);
      // Like the copy of a record, it changes nothing but the partition's contents.
      case LinkCommand.CopyLostRange _ -> Stream.empty();
      case LinkCommand.BeginDrain drain ->
          describeLinkedTopics("Begin promotion", drain.topicIds(), TopicLink.State.DRAINING);
      case LinkCommand.CancelDrain cancel ->
          describeLink("Cancel promotion", cancel.linkId(), _ -> null, null);
      case LinkCommand.PromoteTopics promote ->
          describeLinkedTopics(
              "Promote topic", promote.promotionsByTopicId().keySet(), TopicLink.State.PROMOTED);
    };
  }

  private Change describeTopicState(
      String action, UUID topicId, String name, int partitionCount, Map<String, String> configs) {
    Topic topic = state.findTopicById(topicId);
    return new Change(
        action,
        "topic " + name,
        topic == null ? null : formatTopic(topic.partitionCount(), topic.configs()),
        formatTopic(partitionCount, configs));
  }

  private Stream<Change> describeDeletions(List<UUID> topicIds) {
    return topicIds.stream()
        .flatMap(this::streamTopic)
        .filter(topic -> !topic.isDeleting())
        .map(
            topic ->
                new Change(
                    "Delete topic",
                    "topic " + topic.name(),
                    formatTopic(topic.partitionCount(), topic.configs()),
                    null));
  }

  private <V> Stream<Change> describePartitions(
      String action,
      Map<Long, V> valueByPartitionId,
      BiFunction<Topic, Partition, Object> getOldValue,
      Function<V, Object> getNewValue) {
    return new TreeMap<>(valueByPartitionId)
        .entrySet().stream()
            .flatMap(
                entry -> {
                  Topic topic = state.findTopic(PartitionIds.getTopicNumber(entry.getKey()));
                  Partition partition = state.getPartitions().findPartition(entry.getKey());
                  return topic == null || partition == null
                      ? Stream.empty()
                      : Stream.of(
                          createChange(
                              action,
                              "partition "
                                  + topic.name()
                                  + "-"
                                  + PartitionIds.getPartitionIndex(entry.getKey()),
                              getOldValue.apply(topic, partition),
                              getNewValue.apply(entry.getValue())));
                });
  }

  private Stream<Change> describeBrokers(
      String action, List<Integer> brokerIds, Broker.Phase phase) {
    return brokerIds.stream()
        .flatMap(brokerId -> Stream.ofNullable(state.getFleet().findBroker(brokerId)))
        .map(broker -> createChange(action, "broker " + broker.brokerId(), broker.phase(), phase));
  }

  private Stream<Change> describeServices(List<VolumeServiceList.Member> members) {
    List<VolumeServiceList.Member> previous = state.getVolumeServices().members();
    return IntStream.range(0, members.size())
        .mapToObj(
            index ->
                createChange(
                    "Set volume service",
                    "volume service " + index,
                    index < previous.size() ? previous.get(index) : null,
                    members.get(index)));
  }

  private Stream<Change> describeLink(
      String action,
      UUID linkId,
      Function<Link, @Nullable Object> getOldValue,
      @Nullable Object newValue) {
    return LinkEntries.listLinks(state.getEntries()).stream()
        .filter(link -> link.linkId().equals(linkId))
        .map(
            link -> createChange(action, "link " + link.name(), getOldValue.apply(link), newValue));
  }

  private Stream<Change> describeLinkedTopics(
      String action, Collection<UUID> topicIds, TopicLink.State newState) {
    return topicIds.stream()
        .flatMap(this::streamTopic)
        .map(
            topic ->
                createChange(
                    action,
                    "topic " + topic.name(),
                    topic.link() == null ? null : topic.link().state(),
                    newState));
  }

  private Stream<Topic> streamTopic(UUID topicId) {
    return Stream.ofNullable(state.findTopicById(topicId));
  }

  private String formatOwner(Partition partition) {
    Wal wal = state.getFleet().findWal(partition.walEpoch());
    return wal == null || wal.holderBrokerId() == Broker.NO_BROKER
        ? "no broker"
        : "broker " + wal.holderBrokerId();
  }

  private static String formatTopic(int partitionCount, Map<String, String> configs) {
    return "partitions=" + partitionCount + (configs.isEmpty() ? "" : " " + new TreeMap<>(configs));
  }

  /** A deletion of records that are only hidden changes what an undo restores. */
  private static String formatStartOffset(
      Partition partition, TopicCommand.AdvanceLogStartOffsets advance) {
    long offset = advance.offsetByPartitionId().getOrDefault(partition.partitionId(), 0L);
    return partition.getRetainedStartOffset() < offset && offset <= partition.logStartOffset()
        ? "restorable from offset " + partition.getRetainedStartOffset()
        : "start offset " + partition.logStartOffset();
  }

  private static Change describeConfig(Topic topic, String key, @Nullable String newValue) {
    return new Change(
        "Set " + key,
        "topic " + topic.name(),
        formatConfig(topic, key, topic.configs().get(key)),
        formatConfig(topic, key, newValue));
  }

  private static String formatConfig(Topic topic, String key, @Nullable String override) {
    String defaultValue = topic.defaultConfigs().get(key);
    return requireNonNullElse(
        override, defaultValue == null ? "default" : "default (" + defaultValue + ")");
  }

  private static Change createChange(
      String action, String resource, @Nullable Object oldValue, @Nullable Object newValue) {
    return new Change(
        action, resource, Objects.toString(oldValue, null), Objects.toString(newValue, null));
  }
}
