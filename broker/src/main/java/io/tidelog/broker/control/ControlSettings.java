package io.tidelog.broker.control;

import io.tidelog.common.settings.Setting;

/** Settings of topic administration and of the coordinators. The keys are Kafka's. */
public final class ControlSettings {
  public static final Setting<Boolean> AUTO_CREATE_TOPICS =
      Setting.ofBoolean(
          "auto.create.topics.enable",
          true,
          "Whether a Metadata request that allows it creates a missing topic.");
  public static final Setting<Boolean> DELETE_TOPICS =
      Setting.ofBoolean("delete.topic.enable", true, "Whether clients may delete topics.");
  public static final Setting<Integer> DEFAULT_PARTITION_COUNT =
      Setting.ofInt(
          "num.partitions",
          1,
          1,
          10_000,
          "The partition count of a topic that is created without one.");
  public static final Setting<Integer> DEFAULT_REPLICATION_FACTOR =
      Setting.ofInt(
          "default.replication.factor",
          1,
          1,
          16,
          "The replication factor that is reported for a topic that is created without one. It has no effect on storage.");
  public static final Setting<Integer> GROUP_THREAD_COUNT =
      Setting.ofInt(
          "group.coordinator.threads", 2, 1, 64, "The threads that process group requests.");
  public static final Setting<Integer> INITIAL_REBALANCE_DELAY_MS =
      Setting.ofInt(
          "group.initial.rebalance.delay.ms",
          500,
          0,
          Integer.MAX_VALUE,
          "How long an empty classic group waits for more members before its first assignment.");
  public static final Setting<Integer> MIN_SESSION_TIMEOUT_MS =
      Setting.ofInt(
          "group.min.session.timeout.ms",
          6000,
          1,
          Integer.MAX_VALUE,
          "The lowest session timeout that a member of a classic group may request.");
  public static final Setting<Integer> MAX_SESSION_TIMEOUT_MS =
      Setting.ofInt(
          "group.max.session.timeout.ms",
          1_800_000,
          1,
          Integer.MAX_VALUE,
          "The highest session timeout that a member of a classic group may request.");
  public static final Setting<Integer> CONSUMER_HEARTBEAT_INTERVAL_MS =
      Setting.ofInt(
          "group.consumer.heartbeat.interval.ms",
          5000,
          100,
          15_000,
          "The heartbeat interval of members with group.protocol=consumer, unless their group overrides it.");
  public static final Setting<Integer> CONSUMER_SESSION_TIMEOUT_MS =
      Setting.ofInt(
          "group.consumer.session.timeout.ms",
          45_000,
          1000,
          1_800_000,
          "The session timeout of members with group.protocol=consumer, unless their group overrides it.");
  public static final Setting<Integer> SHARE_HEARTBEAT_INTERVAL_MS =
      Setting.ofInt(
          "group.share.heartbeat.interval.ms",
          5000,
          100,
          15_000,
          "The heartbeat interval of a share group's members, unless the group overrides it.");
  public static final Setting<Integer> SHARE_SESSION_TIMEOUT_MS =
      Setting.ofInt(
          "group.share.session.timeout.ms",
          45_000,
          1000,
          1_800_000,
          "The session timeout of a share group's members, unless the group overrides it.");
  public static final Setting<Integer> SHARE_LOCK_DURATION_MS =
      Setting.ofInt(
          "group.share.record.lock.duration.ms",
          30_000,
          1000,
          3_600_000,
          "How long a share consumer may hold a record without renewing it, unless its group overrides this.");
  public static final Setting<Integer> SHARE_DELIVERY_LIMIT =
      Setting.ofInt(
          "group.share.delivery.count.limit",
          5,
          2,
          10,
          "How many failed deliveries make a share group give up a record, unless the group overrides it.");
  public static final Setting<Integer> SHARE_MAX_LOCK_COUNT =
      Setting.ofInt(
          "group.share.partition.max.record.locks",
          2000,
          100,
          10_000,
          "How far a share group may read past the first unfinished record of a partition, unless the group overrides it.");
  public static final Setting<Integer> SHARE_MAX_MEMBER_COUNT =
      Setting.ofInt("group.share.max.size", 200, 1, 1000, "The most members of a share group.");
  public static final Setting<Integer> SHARE_MAX_SESSION_COUNT =
      Setting.ofInt(
          "group.share.max.share.sessions",
          2000,
          1,
          100_000,
          "The most share consumers that fetch from one broker.");
  // Keeps consumers at the latest offset from skipping a partition's first records. Off because a
  // group that never commits would then replay the partition after each rebalance. Enable it if all
  // groups commit. See journal/decisions/start-offsets.md.
  public static final Setting<Boolean> START_OFFSETS_ENABLED =
      Setting.ofBoolean(
          "group.start.offsets.enabled",
          false,
          "Whether the default of the group config consumer.start.offsets is empty instead of none. The coordinator then commits the offset of a member's empty partition, so that a rebalance does not skip its first records.");
  public static final Setting<Integer> OFFSETS_RETENTION_MINUTES =
      Setting.ofInt(
          "offsets.retention.minutes",
          7 * 24 * 60,
          1,
          Integer.MAX_VALUE,
          "How long the committed offsets of a group without members are kept.");
  public static final Setting<Long> OFFSETS_STATE_MAX_BYTES =
      Setting.ofLong(
          "offsets.state.max.bytes",
          0,
          0,
          1L << 36,
          "The limit for the offsets and groups that one broker coordinates, at about 100 bytes per offset; 0 means 1/8 of the heap. The WAL's space for state also bounds it. Above it, groups keep running and existing offsets can be committed, but few new ones.");
  public static final Setting<Integer> MAX_TRANSACTION_TIMEOUT_MS =
      Setting.ofInt(
          "transaction.max.timeout.ms",
          900_000,
          1,
          Integer.MAX_VALUE,
          "The highest transaction timeout that a producer may request.");
  public static final Setting<Long> TRANSACTIONAL_ID_EXPIRATION_MS =
      Setting.ofLong(
          "transactional.id.expiration.ms",
          7 * 24 * 3_600_000L,
          1000,
          Long.MAX_VALUE / 2,
          "How long a transactional id without activity is kept.");
  public static final Setting<Long> TRANSACTION_STATE_MAX_BYTES =
      Setting.ofLong(
          "transaction.state.max.bytes",
          32 << 20,
          1 << 10,
          1 << 30,
          "The limit for the transactional ids of each partition of __transaction_state, at about 150 bytes each. A broker's ids also get at most 1/16 of its heap (or 50 MiB) and 1/24 of its WAL. At a limit, new ids get a retriable error; none expires early.");

  private ControlSettings() {}
}
