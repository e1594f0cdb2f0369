package io.tidelog.emulator.volume;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.volume.protocol.DeviceCommand;
import io.tidelog.cloud.volume.protocol.VolumeRequest;
import io.tidelog.cloud.volume.service.VolumeService;
import io.tidelog.common.Node;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** A stand-in for multi-attach cloud disks: a {@link VolumeService} on files, behind RPC. */
public final class VolumeServiceNode implements Node {
  private final Object lock = new Object();
  private final ConnectionLoops loops = new ConnectionLoops(lock);
  private final FileVolumeStorage storage;

  private VolumeServiceNode(Path directory) throws IOException {
    try {
      storage = new FileVolumeStorage(directory, loops);
    } catch (IOException | ConfigurationException e) {
      loops.close();
      throw e;
    }
  }

  public static VolumeServiceNode start(Settings settings, PrometheusRegistry registry) {
    Path directory = Path.of(settings.get(NodeSettings.DATA_DIRECTORY));
    VolumeServiceNode node = null;
    try {
      node = new VolumeServiceNode(directory);
      node.startServing(settings, registry);
      return node;
    } catch (IOException | ConfigurationException e) {
      if (node != null) {
        node.close();
      }
      throw e instanceof ConfigurationException invalid
          ? invalid
          : new ConfigurationException("Cannot use data.directory=" + directory + ": " + e);
    }
  }

  private void startServing(Settings settings, PrometheusRegistry registry) throws IOException {
    var service = new VolumeService(settings, loops, new Random(), storage, storage.loadVolumes());
    Counter operations =
        Counter.builder()
            .name("tidelog_volume_service_operations_total")
            .help("Requested reads and writes")
            .labelNames("operation")
            .register(registry);
    Counter bytes =
        Counter.builder()
            .name("tidelog_volume_service_transferred_bytes_total")
            .help("Bytes of requested reads and writes")
            .labelNames("operation")
            .register(registry);
    BiConsumer<String, Integer> countTransfer =
        (operation, sizeBytes) -> {
          operations.labelValues(operation).inc();
          bytes.labelValues(operation).inc(Math.max(0, sizeBytes));
        };
    GaugeWithCallback.builder()
        .name("tidelog_volume_service_volumes")
        .help("Existing volumes")
        .callback(callback -> callback.call(callLocked(service::listVolumes).size()))
        .register(registry);

    var server = new RpcServer(loops.getGroup(), settings);
    server.addHandler(
        VolumeRequest.METHOD,
        request -> {
          if (request instanceof VolumeRequest.SubmitCommand(_, _, _, DeviceCommand.Write write)) {
            countTransfer.accept("write", write.data().readableBytes());
          } else if (request
              instanceof VolumeRequest.SubmitCommand(_, _, _, DeviceCommand.Read read)) {
            countTransfer.accept("read", read.sizeBytes());
          }
          return callLocked(() -> service.handleRequest(request));
        });
    server.addHandler(
        VolumeServiceAdmin.SET_FAULT,
        request ->
            callLocked(
                () -> {
                  service
                      .getFaults()
                      .setProbability(request.fault(), request.scope(), request.probability());
                  return completedFuture(null);
                }));
    server.addHandler(
        VolumeServiceAdmin.DESTROY_VOLUME,
        volumeId ->
            callLocked(
                () -> {
                  try {
                    return completedFuture(service.destroyVolume(volumeId));
                  } catch (IOException e) {
                    return CompletableFuture.failedFuture(e);
                  }
                }));
    server.start();
  }

  private <T> T callLocked(Supplier<T> action) {
    synchronized (lock) {
      return action.get();
    }
  }

  @Override
  public boolean isReady() {
    return !loops.getGroup().isShuttingDown();
  }

  @Override
  public void close() {
    loops.close();
    try {
      storage.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
