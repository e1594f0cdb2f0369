package io.tidelog.broker;

import com.sun.management.OperatingSystemMXBean;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.limits.HeapPlan;
import io.tidelog.broker.limits.HeapShare;
import io.tidelog.broker.network.ListenerResources;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.read.ColdReader;
import io.tidelog.log.LogSettings;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;

/** Divides one memory budget among a broker's heap, caches and buffers. */
public final class BrokerMemory {
  /** The budget at which each of {@code SCALED_SETTINGS} has its declared default. */
  public static final long REFERENCE_BYTES = 6L << 30;

  public static final Setting<Long> MEMORY_BYTES =
      Setting.ofLong(
          "memory.bytes",
          0,
          0,
          1L << 40,
          "The memory that a broker may use, at least 1536 MiB. 0 means 90% of its container or machine, and at most 6 GiB in a local cluster. A third is heap. The listed defaults of wal.follower.memory.bytes, cache.hot.bytes, cache.cold.bytes, history.cleaner.map.bytes, kafka.request.memory.bytes and kafka.response.memory.bytes apply to 6 GiB, and scale with it. Below that, the caches and buffers shrink faster: at 1536 MiB to a seventh, and the cold cache to a sixteenth.");

  private static final long MIN_BYTES = 1536L << 20;

  /** The JVM's own memory, beside the collector's tables: classes, compiled code and stacks. */
  private static final long JVM_BYTES = 256L << 20;

  /** The partly used chunks of the allocators, and the buffers of RPC and of the WAL's state. */
  private static final long ALLOCATOR_BYTES = 128L << 20;

  /** The direct memory that does not scale: the allocators', and one object of a compaction. */
  private static final long FIXED_DIRECT_BYTES =
      ALLOCATOR_BYTES + new Settings(Map.of()).getValue(HistorySettings.OBJECT_BYTES);

  private static final List<Setting<Long>> SCALED_SETTINGS =
      List.of(
          LogSettings.HOT_CACHE_BYTES,
          LogSettings.FOLLOWER_MEMORY_BYTES,
          HistorySettings.CACHE_COLD_BYTES,
          HistorySettings.CLEANER_MAP_BYTES,
          ListenerSettings.REQUEST_MEMORY_BYTES,
          ListenerSettings.RESPONSE_MEMORY_BYTES);

  private final Settings settings;
  private final long budgetBytes;

  /** Throws ConfigurationException if the budget is too small. */
  public BrokerMemory(Settings settings) {
    this.settings = settings;
    long configuredBytes = settings.getValue(MEMORY_BYTES);
    budgetBytes = configuredBytes == 0 ? getDefaultBytes() : configuredBytes;
    if (budgetBytes < MIN_BYTES) {
      throw new ConfigurationException(
          "A broker needs %s=%d or more, but %s is %d"
              .formatted(
                  MEMORY_BYTES.key(),
                  MIN_BYTES,
                  configuredBytes == 0 ? "90% of its container or machine" : "the setting",
                  budgetBytes));
    }
  }

  /** Returns the budget of a broker that is alone in its container or on its machine. */
  public static long getDefaultBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        / 10
        * 9;
  }

  public long getHeapBytes() {
    return budgetBytes / 3;
  }

  /** An operator who sets a cache above its share gets the difference beyond the budget. */
  public long getDirectBytes() {
    long excessBytes =
        sumDirectLimits(applyScaledDefaults(settings))
            - sumDirectLimits(applyScaledDefaults(new Settings(Map.of())));
    return computeDirectShare(budgetBytes) + Math.max(0, excessBytes);
  }

  /**
   * Throws ConfigurationException unless {@code limitBytes} of direct memory hold all budgets of
   * {@code scaledSettings} at once, with the cold cache at its smallest.
   */
  static void checkDirectMemory(Settings scaledSettings, long limitBytes) {
    long requiredBytes = sumRequiredDirectBytes(scaledSettings);
    if (requiredBytes > limitBytes) {
      throw new ConfigurationException(
          "The caches and buffers need %d bytes of direct memory, but the JVM allows %d. Remove -XX:MaxDirectMemorySize from jvm.options, or lower %s"
              .formatted(requiredBytes, limitBytes, MEMORY_BYTES.key()));
    }
  }

  /** As {@link #checkDirectMemory(Settings, long)}, for this process. Returns its argument. */
  public static Settings checkDirectMemory(Settings scaledSettings) {
    checkDirectMemory(scaledSettings, DirectMemory.getLimitBytes());
    return scaledSettings;
  }

  private static long sumRequiredDirectBytes(Settings scaled) {
    return ALLOCATOR_BYTES
        + scaled.getValue(HistorySettings.OBJECT_BYTES)
        + LogSettings.sumDirectBytes(scaled.getValue(LogSettings.HOT_CACHE_BYTES))
        + ListenerResources.sumDirectBytes(scaled)
        + ColdReader.getMinCacheBytes(scaled.getValue(HistorySettings.CACHE_COLD_BYTES));
  }

  private static long sumDirectLimits(Settings scaled) {
    long coldBytes = scaled.getValue(HistorySettings.CACHE_COLD_BYTES);
    return sumRequiredDirectBytes(scaled) + coldBytes - ColdReader.getMinCacheBytes(coldBytes);
  }

  private static long computeDirectShare(long budgetBytes) {
    return budgetBytes - budgetBytes / 3 - JVM_BYTES - budgetBytes / 64;
  }

  /** Returns the plan of this process's heap. Throws ConfigurationException if it is too small. */
  public static HeapPlan createHeapPlan(Settings scaledSettings, PrometheusRegistry metrics) {
    var plan =
        new HeapPlan(
            HeapShare.getHeapBytes(),
            Math.min(
                Integer.MAX_VALUE, scaledSettings.getValue(HistorySettings.CLEANER_MAP_BYTES)));
    GaugeWithCallback.builder()
        .name("tidelog_heap_pool_usage_ratio")
        .help("The used part of the heap for partitions, groups, connections and requests")
        .callback(
            callback -> callback.call((double) plan.sumUsedBytes() / (double) plan.getPoolBytes()))
        .register(metrics);
    return plan;
  }

  /** Returns the settings with a value for each cache and buffer that has none. */
  public Settings getScaledSettings() {
    return getScaledSettings(HeapShare.getHeapBytes());
  }

  /**
   * The key map is on the heap, which jvm.options may have made smaller than its part of the
   * budget. A smaller map only takes more passes.
   */
  Settings getScaledSettings(long maxHeapBytes) {
    Setting<Long> keyMap = HistorySettings.CLEANER_MAP_BYTES;
    long maxKeyMapBytes = maxHeapBytes / (settings.hasValue(keyMap) ? 4 : 16);
    Settings scaled = applyScaledDefaults(settings);
    return scaled.withValue(
        keyMap, Long.toString(Math.min(scaled.getValue(keyMap), maxKeyMapBytes)));
  }

  private Settings applyScaledDefaults(Settings configured) {
    Settings scaled = configured;
    for (Setting<Long> setting : SCALED_SETTINGS) {
      scaled = scaled.withDefault(setting, Long.toString(getScaledDefault(setting)));
    }
    return scaled;
  }

  /**
   * As {@link #getScaledSettings}, but the cold cache also gets half of the unused hot cache's
   * share. Its allocator needs most of the other half.
   */
  public Settings getReaderSettings() {
    long coldBytes =
        getScaledDefault(HistorySettings.CACHE_COLD_BYTES)
            + getScaledDefault(LogSettings.HOT_CACHE_BYTES) / 2;
    return getScaledSettings()
        .withValue(LogSettings.HOT_CACHE_BYTES, Integer.toString(1 << 20))
        .withValue(
            HistorySettings.CACHE_COLD_BYTES,
            Long.toString(
                settings.hasValue(HistorySettings.CACHE_COLD_BYTES)
                    ? settings.getValue(HistorySettings.CACHE_COLD_BYTES)
                    : coldBytes));
  }

  /** A small budget has little beyond the fixed sizes, so its direct memory shrinks faster. */
  private long getScaledDefault(Setting<Long> setting) {
    double ratio = (double) budgetBytes / REFERENCE_BYTES;
    double factor = ratio;
    if (setting.equals(HistorySettings.CACHE_COLD_BYTES)) {
      factor = Math.min(ratio, ratio * ratio);
    } else if (!setting.equals(HistorySettings.CLEANER_MAP_BYTES)
        && !setting.equals(LogSettings.FOLLOWER_MEMORY_BYTES)) {
      factor =
          Math.min(
              ratio,
              (double) (computeDirectShare(budgetBytes) - FIXED_DIRECT_BYTES)
                  / (double) (computeDirectShare(REFERENCE_BYTES) - FIXED_DIRECT_BYTES));
    }
    return (long) (factor * (double) new Settings(Map.of()).getValue(setting));
  }
}
