package io.tidelog.cloud.device;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Finds a block device by its serial number or WWID, since its name differs between hosts. */
public record SysfsOpener(Path blockDirectory) implements SharedDevice.Opener {
  /** The attributes of NVMe, SCSI and virtio devices that identify them. */
  private static final List<String> ID_ATTRIBUTES =
      List.of("device/serial", "wwid", "device/vpd_pg80", "device/wwid", "serial");

  private static final int VPD_HEADER_SIZE_BYTES = 4;

  public static SysfsOpener fromSettings(Settings settings) {
    return new SysfsOpener(Path.of(settings.getValue(DeviceSettings.SYSFS_DIRECTORY)));
  }

  @Override
  public SharedDevice openDevice(String serial) {
    Path directory = findDevice(serial);
    var device = new LinuxDevice("/dev/" + directory.getFileName());
    // The kernel may have given the name to another device before the open.
    if (!hasSerial(directory, serial)) {
      device.close();
      throw new VolumeException(
          Kind.NOT_ATTACHED, "The device with serial=" + serial + " was removed");
    }
    return device;
  }

  Path findDevice(String serial) {
    List<Path> matches;
    try (Stream<Path> directories = Files.list(blockDirectory)) {
      // The paths of a multipath NVMe namespace are hidden, and have no device file.
      matches =
          directories
              .filter(
                  directory ->
                      hasSerial(directory, serial)
                          && !readAttribute(directory, "hidden").equals("1"))
              .toList();
    } catch (IOException | UncheckedIOException e) {
      throw new VolumeException(Kind.UNAVAILABLE, "Cannot list " + blockDirectory + ": " + e);
    }
    if (matches.isEmpty()) {
      throw new VolumeException(
          Kind.NOT_ATTACHED, "No device in %s has serial=%s".formatted(blockDirectory, serial));
    }
    if (matches.size() > 1) {
      throw new VolumeException(
          Kind.REJECTED,
          "The devices %s all have serial=%s; use a WWID instead".formatted(matches, serial));
    }
    return matches.getFirst();
  }

  private static boolean hasSerial(Path directory, String serial) {
    return !serial.isEmpty()
        && ID_ATTRIBUTES.stream()
            .anyMatch(name -> readAttribute(directory, name).equalsIgnoreCase(serial));
  }

  /** Returns an empty string if the device lacks the attribute. */
  private static String readAttribute(Path directory, String name) {
    try {
      String text = Files.readString(directory.resolve(name), StandardCharsets.ISO_8859_1);
      return text.substring(
              name.contains("vpd_") ? Math.min(VPD_HEADER_SIZE_BYTES, text.length()) : 0)
          .trim();
    } catch (IOException _) {
      return "";
    }
  }
}
