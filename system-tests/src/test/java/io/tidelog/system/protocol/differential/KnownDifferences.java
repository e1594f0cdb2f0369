package io.tidelog.system.protocol.differential;

import java.util.List;

/** The differences from Kafka that are intended. docs/reference/protocol.md explains each. */
final class KnownDifferences {
  private record Difference(String pattern, String reason) {}

  private static final List<Difference> DIFFERENCES =
      List.of(
          new Difference(
              "(DESCRIBE_TOPIC_PARTITIONS|LIST_OFFSETS|METADATA) .*leaderEpoch: Tidelog 1, Kafka 0",
              "a new topic starts at leader epoch 1"),
          new Difference(
              "DESCRIBE_SHARE_GROUP_OFFSETS .*leaderEpoch: Tidelog 1, Kafka 0",
              "a new topic starts at leader epoch 1"),
          new Difference(
              "DESCRIBE_SHARE_GROUP_OFFSETS .*(startOffset: Tidelog \\d+, .*|lag: Tidelog \\d+, Kafka -1)",
              "a share group's start offset is stored at once, and also within a batch"),
          new Difference(
              "SHARE_ACKNOWLEDGE .*Tidelog INVALID_RECORD_STATE, Kafka INVALID_REQUEST",
              "an offset that was never acquired counts as one without a lock"),
          new Difference(
              "CONSUMER_GROUP_DESCRIBE .*assignorName: Tidelog locality, Kafka uniform",
              "the default assignor keeps a consumer on few brokers"),
          new Difference(
              "PRODUCE .*logStartOffset: Tidelog -1, .*",
              "an invalid batch gets no log start offset"),
          new Difference(
              "PRODUCE .*Tidelog (OUT_OF_ORDER_SEQUENCE_NUMBER|NOT_ENOUGH_REPLICAS), Kafka NONE",
              "an unknown producer must start at sequence 0"),
          new Difference(
              "PRODUCE .*(Tidelog INVALID_TIMESTAMP, Kafka (NONE|INVALID_RECORD)|batchIndex: Tidelog absent, Kafka 0)",
              "a batch with the LogAppendTime flag is refused as a whole"),
          new Difference(
              "PRODUCE .*Tidelog INVALID_REQUIRED_ACKS, Kafka (INVALID_RECORD|UNSUPPORTED_COMPRESSION_TYPE)",
              "acks is checked before the batch"),
          new Difference(
              "PRODUCE .*logAppendTimeMs: Tidelog none, Kafka assigned",
              "a duplicate gets no append time on a CreateTime topic"),
          new Difference(
              ".*ALTER_CONFIGS .*Tidelog (TOPIC_AUTHORIZATION_FAILED|UNKNOWN_TOPIC_OR_PARTITION|INVALID_TOPIC_EXCEPTION), Kafka INVALID_(REQUEST|CONFIG)",
              "the topic is checked before its configs"),
          new Difference(
              "PRODUCE .*Tidelog INVALID_RECORD, Kafka UNSUPPORTED_COMPRESSION_TYPE",
              "the number of batches is checked before their codec"),
          new Difference(
              "SYNC_GROUP .*Tidelog GROUP_AUTHORIZATION_FAILED, Kafka INCONSISTENT_GROUP_PROTOCOL",
              "access is checked before the request"),
          new Difference(
              "ALTER_USER_SCRAM_CREDENTIALS .*Tidelog NONE, Kafka DUPLICATE_RESOURCE",
              "a request may alter both credentials of a user"),
          new Difference(
              "DESCRIBE_PRODUCERS .*Tidelog TOPIC_AUTHORIZATION_FAILED, Kafka INVALID_TOPIC_EXCEPTION",
              "access is checked before the request"),
          new Difference(
              "WRITE_TXN_MARKERS .*Tidelog INVALID_PRODUCER_EPOCH, Kafka NONE",
              "a client's marker needs an open transaction"),
          new Difference(
              "WRITE_TXN_MARKERS .*Kafka TRANSACTION_COORDINATOR_FENCED",
              "the coordinator epoch counts transactions"),
          new Difference(
              "DESCRIBE_PRODUCERS .*coordinatorEpoch: .*",
              "the coordinator epoch counts transactions"),
          new Difference(
              "CREATE_ACLS .*Kafka UNKNOWN_SERVER_ERROR",
              "an invalid ACL fails alone, with INVALID_REQUEST"),
          new Difference(
              "ALTER_USER_SCRAM_CREDENTIALS .*Tidelog (?!NONE).*, Kafka (?!NONE).*",
              "of a user's invalid alterations, another one is reported"));

  private KnownDifferences() {}

  /** Returns null if {@code difference} is not intended. */
  static String findReason(String difference) {
    return DIFFERENCES.stream()
        .filter(known -> difference.matches(known.pattern))
        .map(Difference::reason)
        .findFirst()
        .orElse(null);
  }
}
