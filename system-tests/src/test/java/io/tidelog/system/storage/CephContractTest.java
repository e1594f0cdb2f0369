package io.tidelog.system.storage;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreContract;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.rbd.RbdSettings;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeBackendContract;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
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

    /** An interrupted creation leaves a directory entry and an id object, but no header. */
    @Test
    void listsAndDeletesAnIncompleteImage() {
      String volumeId = "tidelog-incomplete";
      try (VolumeManager auditor = openManager()) {
        List<String> previousNames =
            ceph.runCommand("rados", "--pool=tidelog", "ls").lines().toList();
        auditor.createVolume("incomplete", CAPACITY_BYTES).join();
        ceph.runCommand("rados", "--pool=tidelog", "ls")
            .lines()
            .filter(
                name ->
                    name.equals(volumeId + ".state")
                        || (name.startsWith("rbd_header.") && !previousNames.contains(name)))
            .forEach(name -> ceph.runCommand("rados", "--pool=tidelog", "rm", name));

        assertThrows(
            CompletionException.class, auditor.createVolume("incomplete", CAPACITY_BYTES)::join);
        assertTrue(
            auditor.listVolumes().join().stream()
                .anyMatch(volume -> volume.clientToken().equals("incomplete")));
        auditor.deleteVolume(volumeId).join();
        assertFalse(auditor.hasVolume(volumeId).join());
      }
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

    @Test
    void leavesNoVersionOfADeletedKey() {
      sendRequest("PUT", "versioned", "");
      sendRequest(
          "PUT",
          "versioned?versioning=",
          "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>");
      try (var versioned =
          new S3ObjectStore(
              ceph.getSettings().withValue(ObjectStoreSettings.BUCKET, "versioned"), "test", 1)) {
        for (String key : List.of("a", "a", "ab")) {
          awaitResult(versioned.putObject(key, new ByteArrayBody(new byte[1])));
        }
        awaitResult(versioned.deleteObjects(List.of("a")));
      }

      String listing = sendRequest("GET", "versioned?versions=", "");
      assertTrue(listing.matches("(?s).*<Key>ab</Key><VersionId>(?!null<).*"), listing);
      assertFalse(listing.contains("<Key>a</Key>"), listing);
    }

    @CanIgnoreReturnValue
    private static String sendRequest(String method, String path, String body) {
      Map<String, String> entries = ceph.getEntries();
      return ceph.runCommand(
          "curl",
          "-sS",
          "--fail",
          "--noproxy",
          "*",
          "-X" + method,
          "--data",
          body,
          "--aws-sigv4",
          "aws:amz:us-east-1:s3",
          "-utidelog:" + entries.get("object.secret.key"),
          "-Hx-amz-content-sha256: UNSIGNED-PAYLOAD",
          "-HContent-Type: text/xml",
          entries.get("object.endpoints") + "/" + path);
    }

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
