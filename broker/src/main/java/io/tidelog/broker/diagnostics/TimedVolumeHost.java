package io.tidelog.broker.diagnostics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.CommitStream;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.settings.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Times each write to the volumes of a host, so that a slow replica shows behind a quorum. */
public final class TimedVolumeHost implements VolumeHost {
  /** The ids of the volume service have its index. */
  private static final Pattern SERVICE_VOLUME_ID = Pattern.compile("vol-(\\d{1,6})-.*");

  private static final int MAX_STORAGE_COUNT = 64;

  private final VolumeHost host;
  private final VolumeServiceList configuredServices;
  private volatile VolumeServiceList services;

  /** In the order in which a volume was last opened. */
  @GuardedBy("this")
  private final LinkedHashMap<String, VolumeWriteTimes> timesByStorage = new LinkedHashMap<>();

  public TimedVolumeHost(VolumeHost host, Settings settings, PrometheusRegistry registry) {
    this.host = host;
    configuredServices = VolumeSettings.listServices(settings);
    services = configuredServices;
    registry.register(
        new LatencyHistogram.Family(
            Diagnostics.Operation.VOLUME_WRITE.getMetricName(),
            "Time of each write to a WAL replica, by volume service or else by volume",
            () -> listTimes().stream().map(times -> times.histogram).toList()));
    CounterWithCallback.builder()
        .name("tidelog_volume_stall_seconds_total")
        .help("Time during which a write of over 100 ms was pending")
        .labelNames("storage")
        .callback(
            callback ->
                listTimes()
                    .forEach(times -> callback.call(times.getStalledSeconds(), times.storage)))
        .register(registry);
  }

  @Override
  public String getHostId() {
    return host.getHostId();
  }

  @Override
  public CompletableFuture<BlockVolume> openVolume(String volumeId) {
    return host.openVolume(volumeId)
        .thenApply(volume -> new TimedVolume(volume, getTimes(volumeId)));
  }

  @Override
  public void updateRoutes(VolumeServiceList stored) {
    host.updateRoutes(stored);
    services = stored.applySettings(configuredServices);
  }

  @Override
  public void close() {
    host.close();
  }

  List<Diagnostics.VolumeStall> describeStalls(long nowNs) {
    return listTimes().stream().flatMap(times -> times.describeStalls(nowNs).stream()).toList();
  }

  /** Adds the bytes since the previous call to {@code zones}. */
  void collectBytes(ZoneTraffic zones) {
    Map<String, String> zoneByServiceId = services.getZoneByServiceId();
    for (VolumeWriteTimes times : listTimes()) {
      String zone = zoneByServiceId.getOrDefault(times.storage.replaceFirst("^service-", ""), "");
      zones.addBytes("wal", zone, times.writtenBytes.sumThenReset());
    }
  }

  private synchronized List<VolumeWriteTimes> listTimes() {
    return List.copyOf(timesByStorage.values());
  }

  private synchronized VolumeWriteTimes getTimes(String volumeId) {
    String storage = SERVICE_VOLUME_ID.matcher(volumeId).replaceFirst("service-$1");
    VolumeWriteTimes times =
        timesByStorage.computeIfAbsent(
            storage, _ -> new VolumeWriteTimes(storage, System.nanoTime()));
    timesByStorage.putLast(storage, times);
    if (timesByStorage.size() > MAX_STORAGE_COUNT) {
      timesByStorage.pollFirstEntry();
    }
    return times;
  }

  /** Must override every method, also one that has a default. */
  record TimedVolume(BlockVolume volume, VolumeWriteTimes times) implements BlockVolume {
    @Override
    public CompletableFuture<Void> writeBlocks(long position, ByteBuf data) {
      int sizeBytes = data.readableBytes();
      return timeWrite(times, System.nanoTime(), sizeBytes, volume.writeBlocks(position, data));
    }

    @Override
    public CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
      return volume.readBlocks(position, sizeBytes);
    }

    @Override
    public CompletableFuture<ReservationOutcome> reserveVolume(long epoch) {
      return volume.reserveVolume(epoch);
    }

    @Override
    public CompletableFuture<Optional<CommitStream>> openCommitStream() {
      return volume
          .openCommitStream()
          .thenApply(opened -> opened.map(stream -> new TimedStream(stream, times)));
    }

    @Override
    public CompletableFuture<Boolean> mayHaveReverted() {
      return volume.mayHaveReverted();
    }

    @Override
    public void close() {
      volume.close();
    }
  }

  /** Must override every method, also one that has a default. */
  record TimedStream(CommitStream stream, VolumeWriteTimes times) implements CommitStream {
    @Override
    public CompletableFuture<Void> commitWrite(
        long position, ByteBuf data, List<byte[]> markerVariants) {
      int sizeBytes = data.readableBytes();
      return timeWrite(
          times, System.nanoTime(), sizeBytes, stream.commitWrite(position, data, markerVariants));
    }
  }

  /** Returns {@code write} itself, so that its failure is not wrapped. */
  private static CompletableFuture<Void> timeWrite(
      VolumeWriteTimes times, long startNs, int sizeBytes, CompletableFuture<Void> write) {
    var _ = write.whenComplete((_, _) -> times.recordWrite(startNs, System.nanoTime(), sizeBytes));
    return write;
  }
}
