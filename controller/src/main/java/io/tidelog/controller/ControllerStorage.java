package io.tidelog.controller;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.CredentialCipher;
import io.tidelog.common.ResourceStack;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.mirror.MirrorContext;
import io.tidelog.controller.supervisor.SupervisorSettings;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.RpcSettings;
import io.tidelog.rpc.Transport;
import java.security.SecureRandom;
import java.util.SplittableRandom;

/** The state's thread, the volumes and the bucket of a controller or of a restore. */
public final class ControllerStorage implements AutoCloseable {
  private final ResourceStack resources = new ResourceStack();
  private final MirrorContext context;

  /** Connects to nothing yet. Volumes are attached to host.id, or else to {@code defaultHostId}. */
  public ControllerStorage(Settings nodeSettings, String defaultHostId) {
    Settings settings =
        nodeSettings.getValue(VolumeSettings.HOST_ID).isEmpty()
            ? nodeSettings.withValue(VolumeSettings.HOST_ID, defaultHostId)
            : nodeSettings;
    try {
      EventLoop stateLoop = createEventLoop("controller-state");
      // Each reply of a volume is for the state, so another thread would only add a wake-up.
      VolumeBackend backend = VolumeBackend.loadBackend(settings);
      VolumeManager manager = backend.openManager(settings, stateLoop);
      resources.addResource(manager::close);
      String hostId = settings.getValue(VolumeSettings.HOST_ID);
      VolumeHost host = backend.openControllerHost(settings, hostId, stateLoop);
      resources.addResource(host::close);
      var objects = new S3ObjectStore(settings, "backup", 1);
      resources.addResource(objects::close);
      context =
          new MirrorContext(
              new EventLoopScheduler(stateLoop, new Object()),
              new SplittableRandom(new SecureRandom().nextLong()),
              manager,
              host,
              new BackupStore(
                  objects,
                  task -> Thread.ofPlatform().name("backup-compression").daemon().start(task)),
              settings.getValue(SupervisorSettings.WAL_CAPACITY_BYTES),
              // A fixed pool that was sized for an earlier release has no devices for a third
              // volume.
              settings.getValue(VolumeSettings.BACKEND).equals("device") ? 2 : 3,
              new CredentialCipher(
                  settings.getValue(RpcSettings.CLUSTER_SECRET),
                  settings.getValue(RpcSettings.PREVIOUS_CLUSTER_SECRET)));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public MirrorContext getContext() {
    return context;
  }

  @Override
  public void close() {
    resources.close();
  }

  private EventLoop createEventLoop(String name) {
    EventLoopGroup group = Transport.createGroup(name, 1);
    resources.addResource(() -> Transport.closeGroup(group));
    return group.next();
  }
}
