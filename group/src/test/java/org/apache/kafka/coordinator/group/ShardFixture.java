package org.apache.kafka.coordinator.group;

import com.yammer.metrics.core.MetricsRegistry;
import io.tidelog.common.codec.FeatureLevel;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorShardBuilder;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer.TimeoutOperation;
import org.apache.kafka.coordinator.common.runtime.KRaftCoordinatorMetadataImage;
import org.apache.kafka.coordinator.group.assignor.UniformAssignor;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.timeline.SnapshotRegistry;

/** A shard without threads, with one group, one partition and a retention of a minute. */
public final class ShardFixture {
  final List<String> rebalanceReasons = new ArrayList<>();
  public static final String GROUP = "group";
  static final String TOPIC = "events";
  static final long RETENTION_MS = 60_000;
  private static final long PRODUCER_ID = 7;

  /** See {@link Correction}. */
  static final ScopedValue<Boolean> UNMODIFIED_KAFKA = ScopedValue.newInstance();

  public final List<CoordinatorRecord> records = new ArrayList<>();
  final FakeGroupBudget budget = new FakeGroupBudget();
  final Map<String, TimeoutOperation<CoordinatorRecord>> timersByKey = new HashMap<>();
  final Map<String, Long> delaysMsByKey = new HashMap<>();
  int featureLevel = FeatureLevel.getSupportedLevel();
  private final OffsetNames offsetNames;
  SnapshotRegistry snapshots;
  public GroupCoordinatorShard shard;
  Uuid topicId = new Uuid(1, 2);
  long timeMs = 1_000_000;
  long retentionMarginMs;
  GroupCoordinatorRecordSerde serde =
      UNMODIFIED_KAFKA.isBound() ? new GroupCoordinatorRecordSerde() : new TopicIdRecordSerde();

  public ShardFixture() {
    this(OffsetNames.NONE);
  }

  ShardFixture(OffsetNames offsetNames) {
    this.offsetNames = offsetNames;
    shard = createShard();
  }

  public void commitOffset(long offset, long retentionMs) {
    var partition = new OffsetCommitRequestPartition().setCommittedOffset(offset);
    var topic =
        new OffsetCommitRequestTopic()
            .setName(TOPIC)
            .setTopicId(topicId)
            .setPartitions(List.of(partition));
    storeRecords(
        shard.commitOffset(
            createContext(ApiKeys.OFFSET_COMMIT),
            new OffsetCommitRequestData()
                .setGroupId(GROUP)
                .setRetentionTimeMs(retentionMs)
                .setTopics(List.of(topic))));
  }

  public long fetchOffset() {
    var topic =
        new OffsetFetchRequestTopics()
            .setName(TOPIC)
            .setTopicId(topicId)
            .setPartitionIndexes(List.of(0));
    return shard
        .fetchOffsets(
            new OffsetFetchRequestGroup().setGroupId(GROUP).setTopics(List.of(topic)),
            Long.MAX_VALUE)
        .topics()
        .getFirst()
        .partitions()
        .getFirst()
        .committedOffset();
  }

  /** Joins with {@code memberEpoch} 0, and leaves with -1. */
  public void sendHeartbeat(Group.GroupType type, int memberEpoch) {
    if (type == Group.GroupType.CONSUMER) {
      storeRecords(
          shard.consumerGroupHeartbeat(
              createContext(ApiKeys.CONSUMER_GROUP_HEARTBEAT),
              new ConsumerGroupHeartbeatRequestData()
                  .setGroupId(GROUP)
                  .setMemberId("member")
                  .setMemberEpoch(memberEpoch)
                  .setRebalanceTimeoutMs(1000)
                  .setSubscribedTopicNames(List.of(TOPIC))
                  .setTopicPartitions(List.of())));
    } else if (type == Group.GroupType.SHARE) {
      storeRecords(
          shard.shareGroupHeartbeat(
              createContext(ApiKeys.SHARE_GROUP_HEARTBEAT),
              new ShareGroupHeartbeatRequestData()
                  .setGroupId(GROUP)
                  .setMemberId("member")
                  .setMemberEpoch(memberEpoch)
                  .setSubscribedTopicNames(List.of(TOPIC))));
    } else {
      var subtopology =
          new StreamsGroupHeartbeatRequestData.Subtopology()
              .setSubtopologyId("0")
              .setSourceTopics(List.of(TOPIC));
      storeRecords(
          shard.streamsGroupHeartbeat(
              createContext(ApiKeys.STREAMS_GROUP_HEARTBEAT),
              new StreamsGroupHeartbeatRequestData()
                  .setGroupId(GROUP)
                  .setMemberId("member")
                  .setMemberEpoch(memberEpoch)
                  .setRebalanceTimeoutMs(1000)
                  .setProcessId("process")
                  .setActiveTasks(List.of())
                  .setStandbyTasks(List.of())
                  .setWarmupTasks(List.of())
                  .setTopology(
                      new StreamsGroupHeartbeatRequestData.Topology()
                          .setSubtopologies(List.of(subtopology)))));
    }
  }

  Errors joinAsClassicMember(String memberId) {
    var protocols = new JoinGroupRequestData.JoinGroupRequestProtocolCollection();
    protocols.add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range"));
    var response = new CompletableFuture<JoinGroupResponseData>();
    storeRecords(
        shard.classicGroupJoin(
            createContext(ApiKeys.JOIN_GROUP),
            new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(memberId)
                .setProtocolType("consumer")
                .setProtocols(protocols),
            response,
            true));
    return Errors.forCode(response.resultNow().errorCode());
  }

  void sendTransactionalOffset(long offset) {
    var partition = new TxnOffsetCommitRequestPartition().setCommittedOffset(offset);
    var topic =
        new TxnOffsetCommitRequestTopic()
            .setName(TOPIC)
            .setTopicId(topicId)
            .setPartitions(List.of(partition));
    shard
        .commitTransactionalOffset(
            createContext(ApiKeys.TXN_OFFSET_COMMIT),
            new TxnOffsetCommitRequestData().setGroupId(GROUP).setTopics(List.of(topic)))
        .records()
        .forEach(record -> shard.replay(records.size(), PRODUCER_ID, (short) 0, record));
  }

  void endTransaction(TransactionResult result) {
    shard.replayEndTransactionMarker(PRODUCER_ID, (short) 0, result);
  }

  /** Advances the time, replaces the shard as a move does, and runs its periodic expiry. */
  void expireOffsets(long elapsedMs) {
    timeMs += elapsedMs;
    replaceShard();
    storeRecords(shard.cleanupGroupMetadata());
  }

  /** Replaces the shard as a move does, and tells it of the topic. */
  void loadShard(int partitionCount) {
    replaceShard();
    MetadataDelta delta = new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
    delta.replay(new TopicRecord().setName(TOPIC).setTopicId(topicId));
    for (int index = 0; index < partitionCount; index++) {
      delta.replay(new PartitionRecord().setTopicId(topicId).setPartitionId(index));
    }
    shard.onLoaded(new KRaftCoordinatorMetadataImage(delta.apply(MetadataProvenance.EMPTY)));
  }

  private void replaceShard() {
    shard = createShard();
    for (int index = 0; index < records.size(); index++) {
      shard.replay(index, -1, (short) -1, records.get(index));
    }
  }

  void storeRecords(CoordinatorResult<?, CoordinatorRecord> result) {
    for (CoordinatorRecord record : result.records()) {
      if (result.replayRecords()) {
        shard.replay(records.size(), -1, (short) -1, record);
      }
      records.add(
          record.key() instanceof LoadedTimersMessage
              ? record
              : serde.deserialize(
                  ByteBuffer.wrap(serde.serializeKey(record)),
                  record.value() == null ? null : ByteBuffer.wrap(serde.serializeValue(record))));
    }
  }

  /** Does nothing unless the timer of {@code key} is scheduled. */
  void runTimer(String key) {
    TimeoutOperation<CoordinatorRecord> operation = timersByKey.remove(key);
    if (operation != null) {
      storeRecords(operation.generateRecords());
    }
  }

  @SuppressWarnings("unchecked")
  private GroupCoordinatorShard createShard() {
    timersByKey.clear();
    snapshots = new SnapshotRegistry(new LogContext());
    var properties = Map.of("offsets.retention.minutes", 1, "group.consumer.assignors", "range");
    var config =
        new RetentionMarginConfig(
            new AbstractConfig(GroupCoordinatorConfig.CONFIG_DEF, properties, false),
            () -> retentionMarginMs,
            new UniformAssignor());
    var groupConfigs = new GroupConfigManager(config, ShareGroupConfig.fromProps(Map.of()));
    CoordinatorShardBuilder<GroupCoordinatorShard, CoordinatorRecord> builder =
        UNMODIFIED_KAFKA.isBound()
            ? new GroupCoordinatorShard.Builder(
                    GroupCoordinatorConfig.fromProps(properties), groupConfigs)
                .withAuthorizerPlugin(Optional.empty())
            : new CorrectedShardBuilder(
                config,
                groupConfigs,
                Optional.empty(),
                budget,
                () -> featureLevel,
                _ -> topicId,
                (_, reason) -> rebalanceReasons.add(reason),
                offsetNames);
    return builder
        .withLogContext(new LogContext())
        .withSnapshotRegistry(snapshots)
        .withTime(createFake(Time.class))
        .withTimer((CoordinatorTimer<CoordinatorRecord>) createFake(CoordinatorTimer.class))
        .withExecutor(
            (CoordinatorExecutor<CoordinatorRecord>) createFake(CoordinatorExecutor.class))
        .withCoordinatorMetrics(new GroupCoordinatorMetrics(new MetricsRegistry(), new Metrics()))
        .withTopicPartition(new TopicPartition("offsets", 0))
        .build();
  }

  /** The result only fills {@link #timersByKey}, and each of its clocks returns {@link #timeMs}. */
  @SuppressWarnings("unchecked")
  private <T> T createFake(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (type == CoordinatorTimer.class && method.getName().startsWith("schedule")) {
                delaysMsByKey.put(
                    (String) arguments[0], ((TimeUnit) arguments[2]).toMillis((long) arguments[1]));
                timersByKey.put(
                    (String) arguments[0],
                    (TimeoutOperation<CoordinatorRecord>) arguments[arguments.length - 1]);
              }
              return Map.of(long.class, timeMs, boolean.class, false).get(method.getReturnType());
            }));
  }

  static RequestContext createContext(ApiKeys apiKey) {
    return new RequestContext(
        new RequestHeader(apiKey, apiKey.latestVersion(), "", 0),
        "",
        InetAddress.getLoopbackAddress(),
        KafkaPrincipal.ANONYMOUS,
        new ListenerName("PLAINTEXT"),
        SecurityProtocol.PLAINTEXT,
        ClientInformation.EMPTY,
        false);
  }
}
