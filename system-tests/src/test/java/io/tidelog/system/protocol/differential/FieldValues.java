package io.tidelog.system.protocol.differential;

import io.tidelog.system.protocol.BatchDefect;
import java.lang.reflect.Field;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Chooses the values of one request's fields by their names, which Kafka's APIs use consistently.
 */
final class FieldValues {
  /** Leaves a field at the protocol's default. */
  static final Object DEFAULT = new Object();

  private static final int TIMEOUT_MS = 60_000;
  private static final List<String> CONFIG_NAMES =
      List.of("retention.bytes", "delete.retention.ms", "min.compaction.lag.ms");

  private final ApiKeys apiKey;
  private final Choices choices;
  private final Namespace names;
  private final ServerState server;
  private final String groupId;
  private final String transactionalId;
  private final ServerState.Producer producer;
  private final boolean findsTransaction;
  private final boolean resumesProducer;
  private String topic = "";
  private int partition;
  private int aclResourceType;

  FieldValues(ApiKeys apiKey, Choices choices, Namespace names, ServerState server) {
    this.apiKey = apiKey;
    this.choices = choices;
    this.names = names;
    this.server = server;
    // Group 0 uses the classic protocol, and group 1 the consumer or the streams protocol.
    int groupIndex = choices.chooseIndex(Namespace.NAME_COUNT);
    groupId =
        names.getGroup(
            switch (apiKey) {
              case JOIN_GROUP, SYNC_GROUP, HEARTBEAT, LEAVE_GROUP -> 0;
              case CONSUMER_GROUP_HEARTBEAT, STREAMS_GROUP_HEARTBEAT -> 1;
              default -> groupIndex;
            });
    boolean mayBeIdempotent = apiKey == ApiKeys.PRODUCE || apiKey == ApiKeys.INIT_PRODUCER_ID;
    transactionalId =
        mayBeIdempotent && choices.chooseIndex(3) > 0
            ? null
            : names.getTransactionalId(choices.chooseOne(0, 0, 0, 1));
    ServerState.Producer known = server.getProducer(transactionalId);
    // Kafka aborts the transaction on InitProducerId with any epoch, so a retry would match the
    // next one.
    producer =
        new ServerState.Producer(
            known.id(),
            (short)
                (int)
                    choices.chooseValid(
                        (int) known.epoch(),
                        apiKey == ApiKeys.INIT_PRODUCER_ID
                            ? known.epoch() + 100
                            : known.epoch() + 1,
                        Math.max(0, known.epoch() - 1)));
    findsTransaction = choices.chooseOne(true, false);
    resumesProducer = choices.chooseOne(true, false, false);
  }

  boolean isJoining() {
    return server.getMember(groupId).epoch() == 0;
  }

  Object chooseValue(Field field, int ordinal) {
    String owner = field.getDeclaringClass().getSimpleName();
    if (apiKey.name().endsWith("_ACLS")) {
      return chooseAclValue(field.getName().replace("Filter", ""), ordinal);
    }
    if (apiKey.name().endsWith("_SCRAM_CREDENTIALS") || apiKey.name().endsWith("_CLIENT_QUOTAS")) {
      return chooseUserValue(field.getName(), ordinal);
    }
    return switch (field.getName()) {
      case "name" ->
          owner.endsWith("Config")
              ? choices.chooseValid(
                  CONFIG_NAMES.get(ordinal % CONFIG_NAMES.size()), "unknown.key" + ordinal)
              : owner.endsWith("Protocol") ? "range" : chooseTopic(ordinal);
      case "topic",
          "topicName",
          "topicNames",
          "resourceName",
          "subscribedTopicNames",
          "sourceTopics" ->
          chooseTopic(ordinal);
      // DeleteTopics and Metadata take either a name or an id.
      case "topicId" ->
          owner.matches("DeleteTopicState|MetadataRequestTopic")
              ? DEFAULT
              : server.getTopicId(chooseTopic(ordinal));
      case "index", "partition", "partitionIndex", "partitions", "partitionIndexes" ->
          choosePartition(ordinal);
      case "records" -> chooseBatch();
      case "acks" ->
          transactionalId != null ? -1 : choices.chooseValid(choices.chooseOne(-1, 1), 2, -2);
      case "timeoutMs", "rebalanceTimeoutMs" -> TIMEOUT_MS;
      case "sessionTimeoutMs", "transactionTimeoutMs" ->
          choices.chooseValid(TIMEOUT_MS, 0, Integer.MAX_VALUE);
      case "replicaId" -> -1;
      case "maxBytes", "partitionMaxBytes" -> choices.chooseValid(1 << 20, 1, 0);
      case "isolationLevel", "configOperation", "electionType" -> choices.chooseOne(0, 0, 1);
      case "sessionEpoch" -> choices.chooseValid(choices.chooseOne(-1, 0), 5);
      case "currentLeaderEpoch", "leaderEpoch", "committedLeaderEpoch" ->
          choices.chooseValid(choices.chooseOne(-1, 0), 1000);
      case "fetchOffset", "offset", "committedOffset" ->
          choices.chooseValid(choices.chooseOne(0, 0, 1, 3), -1, -5, 1_000_000);
      // For the highest timestamp, Kafka also considers records below the log start offset.
      case "timestamp" ->
          choices.chooseValid(
              choices.chooseOne(
                  -1L,
                  -2L,
                  server.isTrimmed(topic) ? -1L : -3L,
                  0L,
                  names.baseTimestampMs() + choices.chooseIndex(100)),
              -4L,
              -5L,
              -6L,
              -100L);
      case "clientSoftwareName", "clientSoftwareVersion" ->
          choices.chooseValid("differential", "", "a b");
      case "validateOnly",
          "includeClusterAuthorizedOperations",
          "includeTopicAuthorizedOperations",
          "includeAuthorizedOperations",
          "includeFencedBrokers",
          "includeSynonyms",
          "allowReplicationFactorChange",
          "requireStable",
          "committed" ->
          choices.chooseOne(true, false);
      case "numPartitions", "count" -> choices.chooseValid(choices.chooseOne(2, 3), 0, -1, -2);
      case "replicationFactor" -> choices.chooseValid(choices.chooseOne(1, -1), 0, -2);
      case "brokerIds", "replicas" -> choices.chooseValid(server.getBrokerId(), 999);
      case "responsePartitionLimit" -> choices.chooseOne(1, 3, 2000);
      case "resourceType", "resourceTypes" -> ConfigResource.Type.TOPIC.id();
      case "configurationKeys" -> CONFIG_NAMES.get(ordinal % CONFIG_NAMES.size());
      case "value" ->
          choices.chooseValid(choices.chooseOne("1000000000", "2000000000"), "text", "-7", null);
      case "endpointType" -> choices.chooseValid(1, 0, 2);
      case "mechanism" -> "PLAIN";
      default -> chooseCoordinatorValue(field.getName().replace("v3AndBelow", ""), owner, ordinal);
    };
  }

  private Object chooseCoordinatorValue(String name, String owner, int ordinal) {
    ServerState.Member member = server.getMember(groupId);
    boolean anonymous = apiKey == ApiKeys.OFFSET_FETCH || member.id().isEmpty();
    return switch (Character.toLowerCase(name.charAt(0)) + name.substring(1)) {
      case "groupId" ->
          owner.equals("OffsetFetchRequestGroup")
              ? names.getGroup(ordinal % Namespace.NAME_COUNT)
              : groupId;
      case "groups", "groupIds", "groupsNames" -> names.getGroup(ordinal % Namespace.NAME_COUNT);
      case "transactionalId" -> transactionalId;
      case "transactionalIds" -> names.getTransactionalId(ordinal % Namespace.NAME_COUNT);
      case "keyType" -> findsTransaction ? 1 : 0;
      case "key", "coordinatorKeys" ->
          findsTransaction
              ? names.getTransactionalId(ordinal % Namespace.NAME_COUNT)
              : names.getGroup(ordinal % Namespace.NAME_COUNT);
      case "producerId", "producerIdFilters" ->
          apiKey == ApiKeys.INIT_PRODUCER_ID && !resumesProducer
              ? -1
              : choices.chooseValid(producer.id(), 1L << 55);
      case "producerEpoch" ->
          apiKey == ApiKeys.INIT_PRODUCER_ID && !resumesProducer ? -1 : producer.epoch();
      // A group never gets a second member, whose arrival would make the results depend on timing.
      case "memberId" ->
          apiKey.name().matches(".*_GROUP_HEARTBEAT|SHARE_.*")
              ? "member"
              : apiKey == ApiKeys.OFFSET_FETCH
                  ? DEFAULT
                  : choices.chooseValid(member.id(), "unknown-member");
      case "generationId", "generationIdOrMemberEpoch" ->
          choices.chooseValid(anonymous ? -1 : member.epoch(), 1000);
      case "memberEpoch" ->
          apiKey == ApiKeys.OFFSET_FETCH ? DEFAULT : choices.chooseValid(member.epoch(), -1, 1000);
      case "processId", "subtopologyId" -> "0";
      case "protocolType" -> choices.chooseValid("connect", "", "other");
      case "protocolName" -> choices.chooseValid("range", "other", null);
      case "metadata", "assignment" -> new byte[] {(byte) choices.chooseIndex(2)};
      case "committedMetadata" -> choices.chooseValid("metadata", null, "x".repeat(5000));
      case "statesFilter", "stateFilters" ->
          choices.chooseOne("Stable", "Empty", "Ongoing", "Invalid");
      case "typesFilter" -> choices.chooseOne("classic", "consumer", "invalid");
      default -> DEFAULT;
    };
  }

  /**
   * Every ACL and filter has a principal of the namespace, so none affects the test's own access.
   */
  private Object chooseAclValue(String name, int ordinal) {
    return switch (name) {
      case "resourceType" -> {
        aclResourceType = (int) choices.chooseValid(choices.chooseOne(2, 2, 3), 0, 1, 4);
        yield aclResourceType;
      }
      case "resourceName" -> choices.chooseValid(names.getTopic(ordinal % 2), "", null);
      case "resourcePatternType", "patternType" ->
          choices.chooseValid(choices.chooseOne(3, 3, 4), 0, 1, 2);
      case "principal" -> choices.chooseValid("User:" + names.getUser(0), names.getUser(0));
      case "host" -> choices.chooseValid("*", "10.0.0.0/8", "10.0.0.0/99", null);
      case "operation" -> choices.chooseValid(choices.chooseOne(3, 3, 4), 0, 1);
      case "permissionType" -> choices.chooseValid(3, 0, 1, 2);
      default -> DEFAULT;
    };
  }

  private Object chooseUserValue(String name, int ordinal) {
    return switch (name) {
      case "name", "entityName", "match" ->
          choices.chooseValid(names.getUser(ordinal % Namespace.NAME_COUNT), "");
      case "mechanism" -> choices.chooseValid(choices.chooseOne(1, 2), 0, 9);
      case "iterations" -> choices.chooseValid(4096, 1, 1_000_000);
      case "salt", "saltedPassword" -> new byte[32];
      case "entityType" ->
          choices.chooseValid(choices.chooseOne("user", "user", "client-id"), "invalid");
      case "matchType" -> choices.chooseValid(0, 1, 2, 9);
      case "key" ->
          choices.chooseValid(
              List.of("producer_byte_rate", "consumer_byte_rate", "request_percentage")
                  .get(ordinal % 3),
              "invalid_rate");
      case "value" -> choices.chooseValid(1_000_000, 0, -1, 1.5);
      case "remove", "strict", "validateOnly" -> choices.chooseOne(true, false, false);
      default -> DEFAULT;
    };
  }

  private String chooseTopic(int ordinal) {
    int initialCount = Namespace.TOPIC_CONFIGS.size();
    boolean changesExistence = apiKey == ApiKeys.CREATE_TOPICS || apiKey == ApiKeys.DELETE_TOPICS;
    topic =
        names.getTopic(
            changesExistence != choices.isInvalid()
                ? initialCount + ordinal % 2
                : ordinal % initialCount);
    if (choices.isInvalid() && choices.chooseIndex(3) == 0) {
      topic = names.prefix() + "invalid name " + ordinal;
    }
    return topic;
  }

  private int choosePartition(int ordinal) {
    partition = (int) choices.chooseValid(ordinal % Namespace.PARTITION_COUNT, 100 + ordinal);
    return partition;
  }

  private MemoryRecords chooseBatch() {
    // Kafka adds the partition to the transaction even if it then refuses the batch as invalid.
    Choices content = transactionalId == null ? choices : new Choices(choices.random(), 0);
    var records = new SimpleRecord[choices.chooseOne(1, 1, 3)];
    for (int index = 0; index < records.length; index++) {
      byte[] value = new byte[(int) content.chooseValid(20, 0, 3000)];
      choices.random().nextBytes(value);
      records[index] =
          new SimpleRecord(
              (long)
                  content.chooseValid(
                      names.baseTimestampMs() + choices.chooseIndex(100), Long.MAX_VALUE / 2),
              (byte[]) content.chooseValid(new byte[] {1}, (Object) null),
              value);
    }
    Compression compression = Compression.of(choices.chooseOne(CompressionType.values())).build();
    int nextSequence = server.getNextSequence(producer, topic, partition);
    int sequence =
        (int)
            choices.chooseValid(
                nextSequence, nextSequence + 5, Math.max(0, nextSequence - records.length));
    MemoryRecords batch =
        transactionalId != null
            ? MemoryRecords.withTransactionalRecords(
                compression, producer.id(), producer.epoch(), sequence, records)
            : resumesProducer
                ? MemoryRecords.withIdempotentRecords(
                    compression, producer.id(), producer.epoch(), sequence, records)
                : MemoryRecords.withRecords(compression, records);
    BatchDefect defect = choices.chooseOne(BatchDefect.values());
    // For this flag Kafka lists every record, which would look like a record that Tidelog
    // overlooked.
    boolean comparable = defect != BatchDefect.LOG_APPEND_TIME_FLAG || records.length == 1;
    return content.isInvalid() && comparable ? defect.applyTo(batch) : batch;
  }
}
