package io.tidelog.volumeservice;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.service.DeviceCommand;
import io.tidelog.cloud.service.VolumeRequest;
import io.tidelog.cloud.volume.ServiceDisk;
import java.util.function.IntConsumer;

/** The metrics of one volume service. Thread-safe. */
final class VolumeServiceMetrics {
  private final IntConsumer countWrite;
  private final IntConsumer countRead;

  VolumeServiceMetrics(PrometheusRegistry registry, FileVolumeStorage storage) {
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
    countWrite = createTransferCounter(operations, bytes, "write");
    countRead = createTransferCounter(operations, bytes, "read");
    GaugeWithCallback.builder()
        .name("tidelog_volume_service_volumes")
        .help("Existing volumes")
        .callback(callback -> callback.call(storage.getVolumeCount()))
        .register(registry);
    GaugeWithCallback.builder()
        .name("tidelog_volume_service_disk_bytes")
        .help("The file system's size, what is available of it, and the volumes' capacities")
        .labelNames("kind")
        .callback(
            callback -> {
              ServiceDisk disk = storage.describeDisk();
              callback.call((double) disk.totalBytes(), "total");
              callback.call((double) disk.availableBytes(), "available");
              callback.call((double) disk.provisionedBytes(), "provisioned");
            })
        .register(registry);
    CounterWithCallback.builder()
        .name("tidelog_volume_service_disk_errors_total")
        .help("Failed disk operations, and creations that a full disk has refused")
        .callback(callback -> callback.call((double) storage.getErrorCount()))
        .register(registry);
  }

  void countRequest(VolumeRequest request) {
    if (request instanceof VolumeRequest.SubmitCommand submission) {
      switch (submission.command()) {
        case DeviceCommand.Write write -> countWrite.accept(write.data().readableBytes());
        case DeviceCommand.Read read -> countRead.accept(read.sizeBytes());
        case DeviceCommand.Commit commit -> {
          boolean checksOnlyFence =
              !commit.data().isReadable() && commit.markerVariants().isEmpty();
          (checksOnlyFence ? countRead : countWrite).accept(commit.getSizeBytes());
        }
        default -> {}
      }
    }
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
}
