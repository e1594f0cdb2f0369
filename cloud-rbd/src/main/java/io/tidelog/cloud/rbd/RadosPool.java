package io.tidelog.cloud.rbd;

import static java.lang.foreign.MemorySegment.NULL;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidelog.cloud.blocking.NativeLibrary;
import io.tidelog.cloud.volume.ServiceDisk;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.settings.Settings;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One connection to a Ceph pool, which is the unit of blocklisting. Thread-safe; calls block. */
final class RadosPool implements AutoCloseable {
  private static final Map<String, String> FIXED_OPTIONS =
      Map.ofEntries(
          // The caches would acknowledge a write before the OSDs do, and hide another host's fence.
          Map.entry("rbd_cache", "false"),
          Map.entry("rbd_plugins", ""),
          // The default scheduler delays a write until the previous one to its object has
          // completed.
          Map.entry("rbd_io_scheduler", "none"),
          Map.entry("client_mount_timeout", "15"),
          Map.entry("rados_mon_op_timeout", "30"),
          // By default, a request to a silent OSD asks for a new OSD map after 10 to 15 s.
          Map.entry("objecter_tick_interval", "0.5"),
          Map.entry("objecter_timeout", "1"),
          // That map comes from one monitor, and a silent one is by default kept for 30 to 40 s.
          Map.entry("mon_client_ping_interval", "1"),
          Map.entry("mon_client_ping_timeout", "3"));

  final Ceph ceph;
  final MemorySegment context;
  private final MemorySegment cluster;
  private final String poolName;

  RadosPool(Ceph ceph, Settings settings) {
    this.ceph = ceph;
    String configFile = settings.getValue(RbdSettings.CONFIG_FILE);
    String user = settings.getValue(RbdSettings.USER);
    String pool = settings.getValue(RbdSettings.POOL);
    poolName = pool;
    cluster = Ceph.receivePointer(output -> ceph.callChecked("rados_create", output, user));
    String step = "read volume.rbd.config.file=" + configFile;
    try {
      ceph.callChecked("rados_conf_read_file", cluster, configFile);
      FIXED_OPTIONS.forEach(
          (key, value) -> ceph.callChecked("rados_conf_set", cluster, key, value));
      step =
          "connect to the monitors of %s as volume.rbd.user=%s, whose keyring it must name"
              .formatted(configFile, user);
      ceph.callChecked("rados_connect", cluster);
      step = "open volume.rbd.pool=" + pool;
      context =
          Ceph.receivePointer(
              output -> ceph.callChecked("rados_ioctx_create", cluster, pool, output));
    } catch (VolumeException e) {
      ceph.callVoid("rados_shutdown", cluster);
      throw new VolumeException(Kind.UNAVAILABLE, "Cannot " + step + ": " + e.getMessage());
    }
  }

  /** Returns this connection's address, with its nonce. */
  String getAddress() {
    MemorySegment text =
        Ceph.receivePointer(output -> ceph.callChecked("rados_getaddrs", cluster, output));
    String address = NativeLibrary.readString(text);
    ceph.callVoid("rados_buffer_free", text);
    return address;
  }

  /**
   * An OSD rejects {@code address} once it has the new OSD map, and at the latest before it serves
   * this connection again. The entry expires after mon_osd_blocklist_default_expire.
   */
  void blocklistAddress(String address) {
    ceph.callChecked("rados_blocklist_add", cluster, address, 0);
    ceph.callChecked("rados_wait_for_latest_osdmap", cluster);
  }

  /** Throws unless the user may read, write and blocklist. The requests have no effect. */
  void verifyPermissions() {
    var _ = listImages();
    ceph.callTolerating(Ceph.ENOENT, "rados_remove", context, "tidelog-access-probe");
    // The monitor checks the permission before it finds that the address is invalid.
    String command =
        "{\"prefix\": \"osd blocklist\", \"blocklistop\": \"add\", \"addr\": \"probe/0\"}";
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment commands = arena.allocateFrom(ADDRESS, arena.allocateFrom(command));
      ceph.callTolerating(
          Ceph.EINVAL, "rados_mon_command", cluster, commands, 1L, "", 0L, NULL, NULL, NULL, NULL);
    }
  }

  /** See {@link PoolUsage#parseDisk}. */
  Optional<ServiceDisk> readDisk() {
    try (Arena arena = Arena.ofConfined()) {
      String command = "{\"prefix\": \"df\", \"detail\": \"detail\", \"format\": \"json\"}";
      MemorySegment commands = arena.allocateFrom(ADDRESS, arena.allocateFrom(command));
      MemorySegment output = arena.allocate(ADDRESS);
      MemorySegment sizeBytes = arena.allocate(JAVA_LONG);
      try {
        ceph.callChecked(
            "rados_mon_command", cluster, commands, 1L, "", 0L, output, sizeBytes, NULL, NULL);
        return PoolUsage.parseDisk(
            output.get(ADDRESS, 0).reinterpret(sizeBytes.get(JAVA_LONG, 0)).toArray(JAVA_BYTE),
            poolName);
      } finally {
        ceph.callVoid("rados_buffer_free", output.get(ADDRESS, 0));
      }
    }
  }

  /** Sets an extended attribute of an object, which it creates if necessary. */
  void setAttribute(String objectName, String name, String value) {
    ceph.callChecked(
        "rados_setxattr", context, objectName, name, value, (long) value.getBytes(UTF_8).length);
  }

  void removeAttribute(String objectName, String name) {
    ceph.callChecked("rados_rmxattr", context, objectName, name);
  }

  /** Returns the attributes whose name starts with {@code prefix}, by the rest of their name. */
  Map<String, String> readAttributes(String objectName, String prefix) {
    MemorySegment iterator =
        Ceph.receivePointer(
            output -> ceph.callChecked("rados_getxattrs", context, objectName, output));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocate(ADDRESS);
      MemorySegment value = arena.allocate(ADDRESS);
      MemorySegment sizeBytes = arena.allocate(JAVA_LONG);
      Map<String, String> attributes = new TreeMap<>();
      while (true) {
        ceph.callChecked("rados_getxattrs_next", iterator, name, value, sizeBytes);
        if (name.get(ADDRESS, 0).address() == 0) {
          return attributes;
        }
        String key = NativeLibrary.readString(name.get(ADDRESS, 0));
        if (key.startsWith(prefix)) {
          byte[] bytes =
              value.get(ADDRESS, 0).reinterpret(sizeBytes.get(JAVA_LONG, 0)).toArray(JAVA_BYTE);
          attributes.put(key.substring(prefix.length()), new String(bytes, UTF_8));
        }
      }
    } finally {
      ceph.callVoid("rados_getxattrs_end", iterator);
    }
  }

  List<String> listImages() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment sizeBytes = arena.allocateFrom(JAVA_LONG, 1);
      MemorySegment names;
      int result;
      do {
        names = arena.allocate(sizeBytes.get(JAVA_LONG, 0));
        result = ceph.callUnchecked("rbd_list", context, names, sizeBytes);
      } while (result == Ceph.ERANGE);
      Ceph.checkResult("rbd_list", result);
      return Arrays.stream(new String(names.toArray(JAVA_BYTE), UTF_8).split("\0", -1))
          .filter(name -> !name.isEmpty())
          .toList();
    }
  }

  @Override
  public void close() {
    ceph.callVoid("rados_ioctx_destroy", context);
    ceph.callVoid("rados_shutdown", cluster);
  }
}
