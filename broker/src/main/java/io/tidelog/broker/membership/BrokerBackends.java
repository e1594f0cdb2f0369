package io.tidelog.broker.membership;

import io.netty.channel.EventLoop;
import io.tidelog.cloud.object.BucketProbes;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.cloud.object.VerifiedObjectStore;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.RpcControllerClient;
import io.tidelog.controller.client.SessionClient;
import io.tidelog.rpc.RpcServer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Opens the services outside a broker. The broker closes them. */
public interface BrokerBackends {
  /** Returns the port to register. A server without a configured port starts to listen here. */
  int chooseRpcPort(RpcServer server);

  SessionClient openController(EventLoop eventLoop);

  VolumeHost openVolumeHost(EventLoop eventLoop);

  /** {@code clusterId} completes once the broker has joined a cluster. */
  ObjectStore openObjectStore(
      String name, int connectionCount, CompletableFuture<String> clusterId);

  /** The services that {@code settings} name. */
  final class Configured implements BrokerBackends {
    private static final long BUCKET_PROBE_TIMEOUT_MS = 15_000;

    private final Settings settings;
    private final CompletableFuture<RpcControllerClient> controller = new CompletableFuture<>();

    public Configured(Settings settings) {
      this.settings = settings;
    }

    @Override
    public int chooseRpcPort(RpcServer server) {
      return settings.getValue(NodeSettings.RPC_PORT);
    }

    @Override
    public SessionClient openController(EventLoop eventLoop) {
      var client = new RpcControllerClient(settings, eventLoop);
      controller.complete(client);
      return client;
    }

    @Override
    public VolumeHost openVolumeHost(EventLoop eventLoop) {
      return VolumeBackend.loadBackend(settings)
          .openHost(settings, VolumeSettings.getHostId(settings), eventLoop);
    }

    @Override
    public ObjectStore openObjectStore(
        String name, int connectionCount, CompletableFuture<String> clusterId) {
      var store = new S3ObjectStore(settings, name, connectionCount);
      var probes = new BucketProbes(store, this::isBucketProbeMissing);
      return new VerifiedObjectStore(store, clusterId, System::nanoTime, probes::verifyEndpoint);
    }

    private CompletableFuture<Boolean> isBucketProbeMissing(String key) {
      return controller
          .thenCompose(
              client ->
                  client
                      .isBucketProbeMissing(key)
                      .orTimeout(BUCKET_PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS))
          .exceptionally(
              failure -> {
                throw new ObjectStoreException(
                    ObjectStoreException.Kind.UNAVAILABLE,
                    "No controller leader could read key=" + key + " from its bucket",
                    failure);
              });
    }
  }
}
