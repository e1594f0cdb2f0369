package io.tidelog.cloud.ec2;

import io.netty.channel.EventLoop;
import io.tidelog.cloud.blocking.BlockingExecutor;
import io.tidelog.cloud.blocking.BlockingHost;
import io.tidelog.cloud.device.DeviceVolume;
import io.tidelog.cloud.device.SharedDevice;
import io.tidelog.cloud.device.SysfsOpener;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.net.URI;
import java.time.Duration;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.ec2.Ec2Client;

/** EBS io2 volumes with Multi-Attach. A host's id is its instance id. */
public final class Ec2Backend implements VolumeBackend {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  @Override
  public String getName() {
    return "ec2";
  }

  @Override
  public VolumeHost openHost(Settings settings, String hostId, EventLoop eventLoop) {
    return createHost(hostId, SysfsOpener.fromSettings(settings));
  }

  @Override
  public VolumeManager openManager(Settings settings, EventLoop eventLoop) {
    String hostId = settings.getValue(VolumeSettings.HOST_ID);
    verifyInstanceId(hostId);
    Ec2Client client = createClient(settings);
    try {
      return new Ec2Manager(
          client,
          hostId,
          settings.getValue(Ec2Settings.IOPS),
          settings.getValue(Ec2Settings.POLL_INTERVAL_MS));
    } catch (VolumeException e) {
      client.close();
      throw new ConfigurationException(
          "Cannot describe host.id=%s in volume.ec2.region=%s: %s"
              .formatted(hostId, settings.getValue(Ec2Settings.REGION), e.getMessage()));
    }
  }

  /** An EBS volume's NVMe serial number is its id without the hyphen. */
  static VolumeHost createHost(String hostId, SharedDevice.Opener opener) {
    verifyInstanceId(hostId);
    return new BlockingHost(
        hostId,
        new BlockingExecutor("hostId=" + hostId, () -> {}),
        volumeId -> {
          SharedDevice device = opener.openDevice(volumeId.replace("-", ""));
          return new DeviceVolume(volumeId, device, 0, device.getCapacityBytes(), () -> {});
        });
  }

  private static void verifyInstanceId(String hostId) {
    if (!hostId.matches("i-([0-9a-f]{8}|[0-9a-f]{17})")) {
      throw new ConfigurationException(
          "volume.backend=ec2 needs this machine's instance id in host.id, which is '"
              + hostId
              + "'");
    }
  }

  /** The controller repeats failed calls within its own budget, so the SDK does not. */
  private static Ec2Client createClient(Settings settings) {
    String region = settings.getValue(Ec2Settings.REGION);
    String endpoint = settings.getValue(Ec2Settings.ENDPOINT);
    String accessKey = settings.getValue(Ec2Settings.ACCESS_KEY);
    String secretKey = settings.getValue(Ec2Settings.SECRET_KEY);
    if (region.isEmpty()) {
      throw new ConfigurationException("volume.backend=ec2 needs volume.ec2.region");
    }
    if (accessKey.isEmpty() != secretKey.isEmpty()) {
      throw new ConfigurationException(
          "Set both volume.ec2.access.key and volume.ec2.secret.key, or neither");
    }
    if (!endpoint.matches("|https?://[\\w.-]+(:\\d+)?/?")) {
      throw new ConfigurationException(
          "Invalid setting volume.ec2.endpoint=" + endpoint + ": expected http[s]://HOST[:PORT]");
    }
    return Ec2Client.builder()
        .region(Region.of(region))
        .endpointOverride(endpoint.isEmpty() ? null : URI.create(endpoint))
        .credentialsProvider(
            accessKey.isEmpty()
                ? DefaultCredentialsProvider.builder().build()
                : StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(accessKey, secretKey)))
        .httpClientBuilder(Apache5HttpClient.builder())
        .defaultsMode(DefaultsMode.LEGACY)
        .overrideConfiguration(
            override ->
                override.retryStrategy(AwsRetryStrategy.doNotRetry()).apiCallTimeout(CALL_TIMEOUT))
        .build();
  }
}
