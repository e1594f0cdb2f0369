package io.tidelog.cloud.service;

import io.tidelog.common.settings.Setting;

/** The delays, limits and reservation behavior of the cloud that the volume service imitates. */
public final class VolumeModelSettings {
  private static final int MAX_DELAY_MS = 600_000;

  public static final Setting<Integer> CREATE_MS =
      Setting.ofInt(
          "volume.create.ms", 1500, 0, MAX_DELAY_MS, "The time that creating a volume takes.");
  public static final Setting<Integer> ATTACH_MIN_MS =
      Setting.ofInt(
          "volume.attach.min.ms",
          1000,
          0,
          MAX_DELAY_MS,
          "The shortest time that attaching or detaching a volume takes.");
  public static final Setting<Integer> ATTACH_MAX_MS =
      Setting.ofInt(
          "volume.attach.max.ms",
          4000,
          0,
          MAX_DELAY_MS,
          "The longest time that attaching or detaching a volume takes, unless it hangs.");
  public static final Setting<Integer> ATTACH_HANGS_PER_THOUSAND =
      Setting.ofInt(
          "volume.attach.hangs.per.thousand",
          1,
          0,
          1000,
          "How many of 1,000 attach calls hang for 90 s and then fail.");
  public static final Setting<Integer> DETACH_HANGS_PER_THOUSAND =
      Setting.ofInt(
          "volume.detach.hangs.per.thousand",
          1,
          0,
          1000,
          "How many of 1,000 detachments hang until they are forced.");
  public static final Setting<Integer> LISTING_DELAY_MS =
      Setting.ofInt(
          "volume.listing.delay.ms",
          5000,
          0,
          MAX_DELAY_MS,
          "The time after which a listing shows a new volume, an attachment or a detachment.");
  public static final Setting<Integer> API_CALLS_PER_SECOND =
      Setting.ofInt(
          "volume.api.calls.per.second",
          5,
          1,
          1_000_000,
          "The sustained rate of each management action on one service node. The burst is ten seconds' worth.");
  public static final Setting<Integer> MAX_HOSTS_PER_VOLUME =
      Setting.ofInt(
          "volume.max.hosts",
          16,
          1,
          1024,
          "The number of hosts to which one volume can be attached.");
  public static final Setting<Integer> MAX_VOLUMES_PER_HOST =
      Setting.ofInt(
          "volume.host.max.volumes",
          27,
          1,
          100_000,
          "The number of volumes of one service node that can be attached to one host.");
  public static final Setting<Integer> LATENCY_US =
      Setting.ofInt(
          "volume.latency.us",
          500,
          0,
          10_000_000,
          "The mean latency of a read or write before its transfer time. Each varies by up to 40%.");
  public static final Setting<Long> VOLUME_BYTES_PER_SECOND =
      Setting.ofLong(
          "volume.bytes.per.second",
          500_000_000,
          1 << 20,
          1L << 40,
          "The throughput limit of one volume, reads plus writes.");
  public static final Setting<Long> HOST_BYTES_PER_SECOND =
      Setting.ofLong(
          "volume.host.bytes.per.second",
          500_000_000,
          1 << 20,
          1L << 40,
          "The throughput limit of one host on one service node, reads plus writes.");
  public static final Setting<Integer> VOLUME_IOPS =
      Setting.ofInt(
          "volume.iops",
          3_000,
          100,
          10_000_000,
          "The I/O rate limit of one volume. An I/O counts once per 256 KiB.");
  public static final Setting<Integer> HOST_IOPS =
      Setting.ofInt(
          "volume.host.iops",
          40_000,
          100,
          10_000_000,
          "The I/O rate limit of one host on one service node.");
  public static final Setting<Boolean> COMMIT_STREAMS =
      Setting.ofBoolean(
          "volume.commit.streams",
          true,
          "Whether the service commits a frame, its marker and the fence check in one request. With false, it models a plain cloud disk, on which a commit takes three.");
  public static final Setting<Boolean> RESERVATIONS_ENFORCED =
      Setting.ofBoolean(
          "volume.reservations.enforced",
          true,
          "Whether a reservation rejects the writes of other hosts. With false, the service accepts reservation commands but rejects no write.");
  public static final Setting<Boolean> PREEMPT_DRAINS_WRITES =
      Setting.ofBoolean(
          "volume.preempt.drains.writes",
          false,
          "Whether a preempt waits for its victims' admitted writes, as NVMe's preempt-and-abort does.");
  public static final Setting<Boolean> UNKNOWN_VICTIM_CONFLICTS =
      Setting.ofBoolean(
          "volume.preempt.unknown.key.conflicts",
          true,
          "Whether preempting an unregistered key is a conflict instead of a success without effect.");
  public static final Setting<Boolean> DETACH_UNREGISTERS =
      Setting.ofBoolean(
          "volume.detach.unregisters",
          true,
          "Whether detaching a host drops its registration and its reservation.");

  private VolumeModelSettings() {}
}
