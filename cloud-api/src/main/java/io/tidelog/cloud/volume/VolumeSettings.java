package io.tidelog.cloud.volume;

import io.tidelog.common.Address;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/** The settings with which a node reaches the volumes. */
public final class VolumeSettings {
  public static final Setting<String> BACKEND =
      Setting.of(
          "volume.backend",
          "service",
          "Where the volumes are: service (the volume service), rbd (Ceph), device (a fixed pool of shared Linux block devices) or ec2 (EBS Multi-Attach).",
          VolumeSettings::parseBackendName);
  public static final Setting<List<Address>> SERVICE_ADDRESSES =
      Setting.ofList(
          "volume.service.addresses",
          null,
          "The RPC addresses of the volume service nodes, in the same order on every node. A volume id contains an index into this list, so keep its order. `tidelog volumes` changes the services of a running cluster.",
          Address::parseAddress);
  public static final Setting<List<String>> SERVICE_ZONES =
      Setting.ofList(
          "volume.service.zones",
          "",
          "The zone of each node of volume.service.addresses, in the same order. A WAL is created on a node in its broker's node.zone, if there is one.",
          zone -> zone);
  public static final Setting<Boolean> EMULATION_ENABLED =
      Setting.ofBoolean(
          "volume.emulation.enabled",
          false,
          "Whether a volume service imitates the delays, limits and hangs of a cloud's disks, accepts injected faults and keeps sparse files, as tests and benchmarks need. `tidelog up` sets it for the services of a local cluster.");
  public static final Setting<String> HOST_ID =
      Setting.ofString(
          "host.id",
          "",
          "The identity under which volumes are attached to this node's host. Defaults to broker-<node.id> or controller-<node.id>. It must not be in use on two machines at once.");
  public static final Setting<String> LOCK_DIRECTORY =
      Setting.ofString(
          "volume.lock.directory",
          "/tmp",
          "The directory of the empty file whose locks keep two processes of one host from opening the same volume.");

  private VolumeSettings() {}

  private static String parseBackendName(String text) {
    String name = text.toLowerCase(Locale.ROOT);
    if (!Set.of("service", "rbd", "device", "ec2").contains(name)) {
      throw new IllegalArgumentException("expected service, rbd, device or ec2");
    }
    return name;
  }

  /** Returns the services of volume.service.addresses, or none for another back end. */
  public static VolumeServiceList listServices(Settings settings) {
    if (!settings.hasValue(SERVICE_ADDRESSES) || !settings.getValue(BACKEND).equals("service")) {
      return VolumeServiceList.EMPTY;
    }
    List<Address> addresses = settings.getValue(SERVICE_ADDRESSES);
    List<String> zones = settings.getValue(SERVICE_ZONES);
    return new VolumeServiceList(
        0,
        IntStream.range(0, addresses.size())
            .mapToObj(
                index ->
                    new VolumeServiceList.Member(
                        addresses.get(index),
                        index < zones.size() ? zones.get(index) : "",
                        VolumeServiceList.Phase.ACTIVE))
            .toList());
  }

  /** Returns host.id, or its default. */
  public static String getHostId(Settings settings) {
    String hostId = settings.getValue(HOST_ID);
    return hostId.isEmpty() ? "broker-" + settings.getValue(NodeSettings.NODE_ID) : hostId;
  }
}
