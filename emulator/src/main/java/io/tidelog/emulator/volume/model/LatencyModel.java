package io.tidelog.emulator.volume.model;

import io.tidelog.cloud.service.VolumeModelSettings;
import io.tidelog.common.TokenBucket;
import io.tidelog.common.settings.Settings;
import io.tidelog.volumeservice.IoTarget;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Computes how long each read or write takes under the limits of its volume and its host. */
final class LatencyModel {
  private record Limits(TokenBucket bytes, TokenBucket operations) {
    static Limits createLimits(double bytesPerSecond, double iops, long timeNs) {
      return new Limits(
          new TokenBucket(bytesPerSecond, bytesPerSecond * BURST_SECONDS, timeNs),
          new TokenBucket(iops, iops * BURST_SECONDS, timeNs));
    }

    long reserveCapacity(int sizeBytes, long timeNs) {
      return Math.max(
          bytes.reserveTokens(sizeBytes, timeNs),
          operations.reserveTokens(Math.ceilDiv(sizeBytes, IO_UNIT_BYTES), timeNs));
    }
  }

  private static final int IO_UNIT_BYTES = 256 << 10;
  private static final double BURST_SECONDS = 0.05;
  private static final double JITTER_RATIO = 0.4;

  private final RandomGenerator random;
  private final long meanLatencyNs;
  private final long volumeBytesPerSecond;
  private final long hostBytesPerSecond;
  private final int volumeIops;
  private final int hostIops;
  private final Map<String, Limits> limitsByVolumeId = new HashMap<>();
  private final Map<String, Limits> limitsByHostId = new HashMap<>();

  /** The limit that all volumes of the node share, as on a failing disk. */
  private @Nullable TokenBucket nodeOperations;

  LatencyModel(Settings settings, RandomGenerator random) {
    this.random = random;
    meanLatencyNs =
        TimeUnit.MICROSECONDS.toNanos(settings.getValue(VolumeModelSettings.LATENCY_US));
    volumeBytesPerSecond = settings.getValue(VolumeModelSettings.VOLUME_BYTES_PER_SECOND);
    hostBytesPerSecond = settings.getValue(VolumeModelSettings.HOST_BYTES_PER_SECOND);
    volumeIops = settings.getValue(VolumeModelSettings.VOLUME_IOPS);
    hostIops = settings.getValue(VolumeModelSettings.HOST_IOPS);
  }

  /** Charges an I/O to its volume and its host, and returns its duration from {@code timeNs}. */
  long reserveDurationNs(IoTarget target, int sizeBytes, long timeNs) {
    long volumeDelayNs =
        limitsByVolumeId
            .computeIfAbsent(
                target.volumeId(),
                _ -> Limits.createLimits((double) volumeBytesPerSecond, volumeIops, timeNs))
            .reserveCapacity(sizeBytes, timeNs);
    long hostDelayNs =
        limitsByHostId
            .computeIfAbsent(
                target.hostId(),
                _ -> Limits.createLimits((double) hostBytesPerSecond, hostIops, timeNs))
            .reserveCapacity(sizeBytes, timeNs);
    long transferNs =
        TimeUnit.SECONDS.toNanos(sizeBytes) / Math.min(volumeBytesPerSecond, hostBytesPerSecond);
    long latencyNs =
        (long) ((double) meanLatencyNs * random.nextDouble(1 - JITTER_RATIO, 1 + JITTER_RATIO));
    long nodeDelayNs =
        nodeOperations == null
            ? 0
            : nodeOperations.reserveTokens(Math.ceilDiv(sizeBytes, IO_UNIT_BYTES), timeNs);
    return latencyNs
        + Math.max(Math.max(transferNs, nodeDelayNs), Math.max(volumeDelayNs, hostDelayNs));
  }

  void setNodeIopsLimit(int iops, long timeNs) {
    nodeOperations = iops > 0 ? new TokenBucket(iops, iops * BURST_SECONDS, timeNs) : null;
  }

  void removeVolume(String volumeId) {
    limitsByVolumeId.remove(volumeId);
  }

  void removeHost(String hostId) {
    limitsByHostId.remove(hostId);
  }
}
