package io.tidelog.cloud.rbd;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidelog.cloud.blocking.BlockingExecutor;
import io.tidelog.cloud.volume.ServiceDisk;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeManager;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each volume as the image {@code tidelog-CLIENT_TOKEN}. Every host can open every image, so
 * an attachment is only an attribute of the volume's state object.
 */
final class RbdManager implements VolumeManager {
  private static final Logger LOG = LoggerFactory.getLogger(RbdManager.class);
  private static final String POOL_SERVICE_ID = "pool";
  private static final String IMAGE_PREFIX = "tidelog-";
  private static final String HOST_PREFIX = "host.";

  /** Set last, so that it marks a volume whose creation has completed. */
  private static final String CAPACITY_ATTRIBUTE = "capacity";

  /** Only layering: the exclusive lock would allow one writer, and hand itself to any client. */
  private static final long IMAGE_FEATURES = 1;

  private static final int OBJECT_SIZE_LOG2 = 22;

  private final RadosPool pool;
  private final BlockingExecutor executor;
  private volatile Map<String, ServiceDisk> diskByServiceId = Map.of();
  private CompletableFuture<Void> diskRefresh = CompletableFuture.completedFuture(null);

  RbdManager(RadosPool pool) {
    this.pool = pool;
    executor = new BlockingExecutor("The RBD manager", pool::close);
  }

  static String getStateObjectName(String volumeId) {
    return volumeId + ".state";
  }

  @Override
  public CompletableFuture<String> createVolume(String clientToken, long capacityBytes) {
    String volumeId = IMAGE_PREFIX + clientToken;
    return executor.submitCall(
        () -> {
          if (findVolume(volumeId).isEmpty()) {
            createImage(volumeId, capacityBytes);
          }
          return volumeId;
        });
  }

  @Override
  public CompletableFuture<Void> attachVolume(String volumeId, String hostId) {
    return executor.submitTask(
        () -> {
          if (findVolume(volumeId).isEmpty()) {
            throw new VolumeException(Kind.NOT_FOUND, "volumeId=" + volumeId + " does not exist");
          }
          pool.setAttribute(getStateObjectName(volumeId), HOST_PREFIX + hostId, "attached");
        });
  }

  @Override
  public CompletableFuture<Void> detachVolume(String volumeId, String hostId) {
    return executor.submitTask(
        () -> pool.removeAttribute(getStateObjectName(volumeId), HOST_PREFIX + hostId));
  }

  /**
   * Fails with UNAVAILABLE while a client has the image open, or for 30 s after its last contact.
   */
  @Override
  public CompletableFuture<Void> deleteVolume(String volumeId) {
    return executor.submitTask(
        () -> {
          if (findVolume(volumeId)
              .filter(volume -> !volume.attachedHostIds().isEmpty())
              .isPresent()) {
            throw new VolumeException(Kind.REJECTED, "volumeId=" + volumeId + " is still attached");
          }
          pool.ceph.callTolerating(Ceph.ENOENT, "rbd_remove", pool.context, volumeId);
          pool.ceph.callTolerating(
              Ceph.ENOENT, "rados_remove", pool.context, getStateObjectName(volumeId));
        });
  }

  /** Lists an incomplete image with capacityBytes=0, so that an audit can delete it. */
  @Override
  public CompletableFuture<List<VolumeDescription>> listVolumes() {
    refreshDisk();
    return executor.submitCall(
        () ->
            pool.listImages().stream()
                .filter(name -> name.startsWith(IMAGE_PREFIX))
                .map(
                    name ->
                        findVolume(name)
                            .orElseGet(
                                () ->
                                    new VolumeDescription(
                                        name, 0, List.of(), name.substring(IMAGE_PREFIX.length()))))
                .toList());
  }

  @Override
  public CompletableFuture<Boolean> hasVolume(String volumeId) {
    return executor.submitCall(() -> pool.listImages().contains(volumeId));
  }

  @Override
  public Map<String, ServiceDisk> getDiskByServiceId() {
    return diskByServiceId;
  }

  @Override
  public void close() {
    executor.close();
  }

  /** Asks a monitor, for which a listing must not wait. A failure keeps the previous figures. */
  private synchronized void refreshDisk() {
    if (diskRefresh.isDone()) {
      diskRefresh =
          executor
              .submitTask(
                  () ->
                      pool.readDisk()
                          .ifPresent(disk -> diskByServiceId = Map.of(POOL_SERVICE_ID, disk)))
              .exceptionally(
                  error -> {
                    LOG.warn("Cannot read the free space of volume.rbd.pool: {}", error.toString());
                    return null;
                  });
    }
  }

  private void createImage(String volumeId, long capacityBytes) {
    try (Arena arena = Arena.ofConfined()) {
      pool.ceph.callTolerating(
          Ceph.EEXIST,
          "rbd_create2",
          pool.context,
          volumeId,
          capacityBytes + RbdImage.LABEL_SIZE_BYTES,
          IMAGE_FEATURES,
          arena.allocateFrom(JAVA_INT, OBJECT_SIZE_LOG2));
    }
    try (var image = new RbdImage(pool, volumeId)) {
      image.initializeImage();
    }
    pool.setAttribute(
        getStateObjectName(volumeId), CAPACITY_ATTRIBUTE, String.valueOf(capacityBytes));
  }

  private Optional<VolumeDescription> findVolume(String volumeId) {
    Map<String, String> attributes;
    try {
      attributes = pool.readAttributes(getStateObjectName(volumeId), "");
    } catch (VolumeException e) {
      if (e.getKind() == Kind.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
    List<String> hostIds =
        attributes.keySet().stream()
            .filter(name -> name.startsWith(HOST_PREFIX))
            .map(name -> name.substring(HOST_PREFIX.length()))
            .toList();
    return Optional.ofNullable(attributes.get(CAPACITY_ATTRIBUTE))
        .map(
            capacity ->
                new VolumeDescription(
                    volumeId,
                    Long.parseLong(capacity),
                    hostIds,
                    volumeId.substring(IMAGE_PREFIX.length())));
  }
}
