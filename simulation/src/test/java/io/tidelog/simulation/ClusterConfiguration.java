package io.tidelog.simulation;

import io.tidelog.cloud.service.FakeVolumeService;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The size and the settings of a simulated cluster. Sizes and intervals are scaled down. */
record ClusterConfiguration(int brokerCount, long walCapacityBytes, Map<String, String> settings) {
  private static final int KIB = 1024;

  /** The settings for three volume services in three zones, each with a replica of every WAL. */
  static final Map<String, String> REPLICATED_WAL_SETTINGS =
      Map.of(
          FakeVolumeService.NODE_COUNT_KEY,
          "3",
          "volume.service.zones",
          "a,b,c",
          "wal.replicas",
          "3");

  static ClusterConfiguration drawConfiguration(RandomGenerator random) {
    Map<String, String> settings = new TreeMap<>();
    if (random.nextInt(3) == 0) {
      settings.putAll(REPLICATED_WAL_SETTINGS);
    }
    drawSetting(random, settings, "volume.commit.streams", false, true);
    drawSetting(random, settings, "cache.hot.bytes", 64 * KIB, 256 * KIB, 4096 * KIB);
    drawSetting(random, settings, "flush.bytes", 16 * KIB, 128 * KIB, 1024 * KIB);
    drawSetting(random, settings, "flush.interval.ms", 300, 2_000, 10_000);
    drawSetting(random, settings, "wal.commit.interval.us", 100, 2_000, 20_000);
    drawSetting(random, settings, "wal.stall.timeout.ms", 250, 1_500, 1_500);
    drawSetting(random, settings, "broker.suspicion.timeout.ms", 400, 1_000);
    drawSetting(random, settings, "broker.session.timeout.ms", 1_500, 10_000);
    drawSetting(random, settings, "volume.standby.count", 1, 2, 2);
    drawSetting(random, settings, "volume.spare.count", 0, 1, 3);
    drawSetting(random, settings, "volume.create.ms", 10, 300);
    drawSetting(random, settings, "volume.attach.min.ms", 10);
    drawSetting(random, settings, "volume.attach.max.ms", 50, 500, 2_000);
    drawSetting(random, settings, "volume.detach.hangs.per.thousand", 1, 1, 200);
    drawSetting(random, settings, "volume.latency.us", 100, 500, 5_000);
    drawSetting(random, settings, "volume.preempt.drains.writes", false, false, true);
    drawSetting(random, settings, "volume.preempt.unknown.key.conflicts", false, true);
    drawSetting(random, settings, "volume.detach.unregisters", false, true);
    drawSetting(random, settings, "volume.reservations.enforced", false, true);
    drawSetting(random, settings, "controller.backup.interval.ms", 3_000, 60_000);
    drawSetting(random, settings, SimulatedLeader.MIRROR_CAPACITY_KEY, 1024 * KIB, 65536 * KIB);
    drawSetting(random, settings, "cache.cold.bytes", 1024 * KIB);
    drawSetting(random, settings, "history.object.bytes", 16 * KIB, 256 * KIB);
    drawSetting(random, settings, "history.extent.bytes", 2 * KIB, 32 * KIB);
    drawSetting(random, settings, "history.small.extent.bytes", 0, 2 * KIB, 16 * KIB);
    drawSetting(random, settings, "history.compaction.object.count", 2, 6);
    drawSetting(random, settings, "history.compaction.interval.ms", 1_000, 5_000);
    drawSetting(random, settings, "history.index.fold.extent.count", 2, 16);
    drawSetting(random, settings, "history.index.page.extent.count", 1, 4);
    drawSetting(random, settings, "history.index.interval.ms", 1_000, 5_000);
    drawSetting(random, settings, "history.delete.delay.ms", 0, 2_000);
    drawSetting(random, settings, "history.orphan.scan.interval.ms", 5_000, 30_000);
    drawSetting(random, settings, "history.poll.interval.ms", 500, 2_000);
    drawSetting(random, settings, "history.erase.deadline.ms", 8_000, 86_400_000, 86_400_000);
    drawSetting(random, settings, "history.cleaner.map.bytes", 4 * KIB);
    return new ClusterConfiguration(
        drawValue(random, 1, 2, 3, 3, 3, 4),
        drawValue(random, 512, 512, 1024, 2048) * (long) KIB,
        settings);
  }

  /** Returns a copy in which producers and transactional ids reach their limits within seconds. */
  ClusterConfiguration toAged(RandomGenerator random) {
    Map<String, String> aged = new TreeMap<>(settings);
    drawSetting(random, aged, "producer.retry.window.ms", 6_000);
    drawSetting(random, aged, "producer.id.expiration.ms", 8_000);
    drawSetting(random, aged, "producer.state.max.bytes", 2 * KIB, 4 * KIB, 16 * KIB);
    drawSetting(random, aged, "transactional.id.expiration.ms", 4_000, 60_000);
    // The smallest state ring cannot hold the 50 additional partitions of __transaction_state.
    return new ClusterConfiguration(brokerCount, Math.max(walCapacityBytes, 1024 * KIB), aged);
  }

  /** Gives the brokers of an aged cluster a group coordinator. */
  ClusterConfiguration withGroups() {
    Map<String, String> extended = new TreeMap<>(settings);
    extended.put("offsets.retention.minutes", "60");
    return new ClusterConfiguration(brokerCount, Math.max(walCapacityBytes, 2048 * KIB), extended);
  }

  /** Gives the brokers the Kafka APIs of an aged cluster, whose producers do not expire. */
  ClusterConfiguration withLink() {
    Map<String, String> extended = new TreeMap<>(settings);
    extended.put("producer.retry.window.ms", "6000");
    return new ClusterConfiguration(brokerCount, Math.max(walCapacityBytes, 1024 * KIB), extended);
  }

  ClusterConfiguration withGracePeriod(long graceMs) {
    Map<String, String> extended = new TreeMap<>(settings);
    extended.put("undelete.grace.ms", String.valueOf(graceMs));
    return new ClusterConfiguration(brokerCount, walCapacityBytes, extended);
  }

  boolean hasReplicatedWals() {
    return settings.entrySet().containsAll(REPLICATED_WAL_SETTINGS.entrySet());
  }

  boolean hasGroups() {
    return settings.containsKey("offsets.retention.minutes");
  }

  boolean isAged() {
    return settings.containsKey("producer.retry.window.ms");
  }

  @SafeVarargs
  static <T> T drawValue(RandomGenerator random, T... values) {
    return values[random.nextInt(values.length)];
  }

  private static void drawSetting(
      RandomGenerator random, Map<String, String> settings, String key, Object... values) {
    settings.put(key, drawValue(random, values).toString());
  }
}
