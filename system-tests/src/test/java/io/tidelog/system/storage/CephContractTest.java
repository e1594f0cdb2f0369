package io.tidelog.system.storage;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreContract;
import io.tidelog.cloud.rbd.RbdSettings;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeBackendContract;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The contracts of volumes and of object stores, on a real Ceph. */
class CephContractTest {
  @AutoClose private static CephCluster ceph;

  @BeforeAll
  static void startCeph() {
    ceph = new CephCluster();
  }

  @Nested
  class RbdTest extends VolumeBackendContract {
    private final VolumeBackend backend = VolumeBackend.loadBackend(ceph.getSettings());

    @Override
    protected VolumeManager openManager() {
      return backend.openManager(ceph.getSettings(), null);
    }

    @Override
    protected VolumeHost openHost(String hostId) {
      return backend.openHost(ceph.getSettings(), hostId, null);
    }

    /**
     * Ceph removes an open image only once its client has been paused for 30 s. Removing the
     * image's objects has the same effect on a client that keeps running.
     */
    @Override
    protected void deleteOpenVolume() {
      ceph.runCommand("rados", "--pool=tidelog", "ls")
          .lines()
          .filter(name -> name.startsWith("rbd_data."))
          .forEach(name -> ceph.runCommand("rados", "--pool=tidelog", "rm", name));
    }

    @Test
    void showsTheFenceToAWriterThatNoOsdBlocklists() {
      owner.reserveVolume(1).join();
      standby.reserveVolume(2).join();
      fence.writeFence(standby).join();

      ceph.runCommand("ceph", "osd", "blocklist", "clear");
      retryCall(() -> owner.writeBlocks(CAPACITY_BYTES / 2, createBlocks(1, 1)));

      assertTrue(retryCall(() -> fence.readFence(owner)));
    }

    @ParameterizedTest
    @CsvSource({"reader, profile rbd, profile rbd-read-only", "no-blocklist, allow r, profile rbd"})
    void namesAUserThatLacksAPermissionAtStartup(String user, String monitorCaps, String osdCaps) {
      String keyringFile =
          ceph.getSettingsFile().resolveSibling("client." + user + ".keyring").toString();
      ceph.runCommand(
          "ceph",
          "auth",
          "get-or-create",
          "client." + user,
          "mon",
          monitorCaps,
          "osd",
          osdCaps,
          "-o",
          keyringFile);
      Settings settings = ceph.getSettings().withValue(RbdSettings.USER, user);

      assertConfigurationError(
          "volume.rbd.user=" + user + " cannot use",
          () -> backend.openHost(settings, "host", null));
    }

    @Test
    void namesAWrongSettingAtStartup() {
      for (Setting<String> setting :
          List.of(RbdSettings.CONFIG_FILE, RbdSettings.POOL, RbdSettings.USER)) {
        Settings settings = ceph.getSettings().withValue(setting, "absent");
        assertConfigurationError(
            setting.key() + "=absent", () -> backend.openHost(settings, "host", null));
      }
      assertConfigurationError(
          "cannot use volume.rbd.pool=.rgw.root",
          () ->
              backend.openManager(
                  ceph.getSettings().withValue(RbdSettings.POOL, ".rgw.root"), null));
    }
  }

  @Nested
  class RgwTest extends ObjectStoreContract {
    @AutoClose private final ObjectStore store = new S3ObjectStore(ceph.getSettings(), "test", 8);

    @AfterEach
    void deleteObjects() {
      listAllObjects("").stream()
          .map(ObjectStore.ObjectSummary::key)
          .gather(Gatherers.windowFixed(100))
          .forEach(keys -> awaitResult(store.deleteObjects(keys)));
    }

    @Override
    protected ObjectStore getStore() {
      return store;
    }
  }
}
