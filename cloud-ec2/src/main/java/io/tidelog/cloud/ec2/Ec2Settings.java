package io.tidelog.cloud.ec2;

import io.tidelog.common.settings.Setting;

/** The settings of volume.backend=ec2. */
public final class Ec2Settings {
  public static final Setting<String> REGION =
      Setting.ofString(
          "volume.ec2.region",
          "",
          "The AWS region of the instances. Required with volume.backend=ec2.");
  public static final Setting<String> ENDPOINT =
      Setting.ofString(
          "volume.ec2.endpoint",
          "",
          "The URL of the EC2 API. If empty, the region's endpoint is used.");
  public static final Setting<String> ACCESS_KEY =
      Setting.ofSecret(
          "volume.ec2.access.key",
          "The access key id for the EC2 API. If empty, the AWS SDK's default provider chain is used.");
  public static final Setting<String> SECRET_KEY =
      Setting.ofSecret("volume.ec2.secret.key", "The secret access key for the EC2 API.");
  public static final Setting<Integer> IOPS =
      Setting.ofInt(
          "volume.ec2.iops",
          3_000,
          100,
          256_000,
          "The provisioned IOPS of each io2 volume. A volume gets at least 1 GiB per 1,000 IOPS.");

  public static final Setting<Integer> POLL_INTERVAL_MS =
      Setting.ofInt(
          "volume.ec2.poll.interval.ms",
          1_000,
          10,
          60_000,
          "The time between DescribeVolumes calls while a volume is being created, attached or detached.");

  private Ec2Settings() {}
}
