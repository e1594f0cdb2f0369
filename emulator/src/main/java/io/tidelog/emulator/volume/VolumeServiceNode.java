package io.tidelog.emulator.volume;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.service.BlockTransfers;
import io.tidelog.cloud.service.DeviceCommand;
import io.tidelog.cloud.service.VolumeRequest;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.common.Node;
import io.tidelog.common.ResourceStack;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.ServiceNode;
import io.tidelog.emulator.volume.model.VolumeService;
import io.tidelog.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** A stand-in for multi-attach cloud disks: a {@link VolumeService} on files, behind RPC. */
public final class VolumeServiceNode {
  /** Guards {@link #service}. The tasks of its scheduler hold it too. */
  private final Object lock = new Object();

  private final ConnectionLoops loops = new ConnectionLoops(lock);
  private final VolumeService service;

  private VolumeServiceNode(Settings settings, Path directory, ResourceStack resources)
      throws IOException {
    FileVolumeStorage storage;
    try {
      storage = new FileVolumeStorage(directory, loops);
      resources.addResource(storage);
    } finally {
      // The loops close first, since their tasks use the storage.
      resources.addResource(loops::close);
    }
    service = new VolumeService(settings, loops, new Random(), storage, storage.loadVolumes());
  }

  public static Node startNode(Settings settings, PrometheusRegistry registry) {
    return ServiceNode.startNode(
        settings,
        (directory, resources) ->
            new VolumeServiceNode(settings, directory, resources).startServer(settings, registry));
  }

  private void startServer(Settings settings, PrometheusRegistry registry) {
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
    IntConsumer countWrite = createTransferCounter(operations, bytes, "write");
    IntConsumer countRead = createTransferCounter(operations, bytes, "read");
    GaugeWithCallback.builder()
        .name("tidelog_volume_service_volumes")
        .help("Existing volumes")
        .callback(callback -> callback.call(callLocked(service::listVolumes).size()))
        .register(registry);

    var server = new RpcServer(loops.getGroup(), settings);
    Function<VolumeRequest, CompletableFuture<VolumeResponse>> handler =
        request -> {
          if (request instanceof VolumeRequest.SubmitCommand(_, _, _, DeviceCommand.Write write)) {
            countWrite.accept(write.data().readableBytes());
          } else if (request
              instanceof VolumeRequest.SubmitCommand(_, _, _, DeviceCommand.Read read)) {
            countRead.accept(read.sizeBytes());
          } else if (request
              instanceof VolumeRequest.SubmitCommand(_, _, _, DeviceCommand.Commit commit)) {
            boolean checksOnlyFence =
                !commit.data().isReadable() && commit.markerVariants().isEmpty();
            (checksOnlyFence ? countRead : countWrite).accept(commit.getSizeBytes());
          }
          return callLocked(() -> service.handleRequest(request));
        };
    server.addHandler(VolumeRequest.METHOD, handler);
    server.addHandler(VolumeRequest.STREAM_METHOD, handler);
    server.addHandler(BlockTransfers.METHOD, handler);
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
        VolumeServiceAdmin.SET_IOPS_LIMIT,
        iops ->
            callLocked(
                () -> {
                  service.setIopsLimit(iops);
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
    server.startListening();
  }

  private static IntConsumer createTransferCounter(
      Counter operations, Counter bytes, String operation) {
    CounterDataPoint operationCount = operations.labelValues(operation);
    CounterDataPoint byteCount = bytes.labelValues(operation);
    return sizeBytes -> {
      operationCount.inc();
      byteCount.inc(Math.max(0, sizeBytes));
    };
  }

  private <T> T callLocked(Supplier<T> action) {
    synchronized (lock) {
      return action.get();
    }
  }
}
