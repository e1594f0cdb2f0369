package io.tidelog.cloud.device;

import io.tidelog.common.settings.Setting;
import java.util.List;
import java.util.Set;

/** The settings of volume.backend=device. */
public final class DeviceSettings {
  /** The entry of volume.device.hosts for a host that can no longer reach the devices. */
  static final String REMOVED_HOST = "-";

  static final int MAX_HOST_COUNT = 64;
  private static final int MAX_DEVICE_COUNT = 128;

  public static final Setting<String> CATALOG =
      Setting.ofString(
          "volume.device.catalog",
          "",
          "The serial number or WWID of the shared device, of at least 8 MiB, on which the hosts record how the pool is used.");
  public static final Setting<List<String>> POOL =
      defineList(
          "volume.device.pool",
          MAX_DEVICE_COUNT,
          "The serial numbers or WWIDs of up to 128 shared devices that Tidelog may overwrite. Each holds one volume at a time, and needs 4 KiB more than the volume.");
  public static final Setting<List<String>> HOSTS =
      defineList(
          "volume.device.hosts",
          MAX_HOST_COUNT,
          "The host.id of up to 64 machines to which all of the devices are attached, in the same order on every node. Only append to it. Replace an entry with `-` once its machine is destroyed or detached.");
  public static final Setting<String> SYSFS_DIRECTORY =
      Setting.ofString(
          "volume.device.sysfs.directory",
          "/sys/block",
          "The directory in which block devices are looked up by serial number.");

  private DeviceSettings() {}

  private static Setting<List<String>> defineList(String key, int maxCount, String description) {
    Setting<List<String>> list = Setting.ofList(key, "", description, text -> text);
    return Setting.of(
        key,
        "",
        description,
        list.parser()
            .andThen(
                entries -> {
                  List<String> names =
                      entries.stream().filter(entry -> !entry.equals(REMOVED_HOST)).toList();
                  if (entries.size() > maxCount || Set.copyOf(names).size() < names.size()) {
                    throw new IllegalArgumentException(
                        "expected at most " + maxCount + " different entries");
                  }
                  return entries;
                }));
  }
}
