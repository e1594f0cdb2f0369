package io.tidelog.history;

import com.github.luben.zstd.util.Native;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.ClusterClock;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.api.ColdReadClient;
import io.tidelog.history.api.History;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TailSlice;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.StoreAccess;
import io.tidelog.history.io.AccessProbe;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.maintenance.MaintenanceRunner;
import io.tidelog.history.read.ColdReader;
import io.tidelog.history.read.OffsetRange;
import io.tidelog.history.upload.FlushUploader;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ControllerClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The {@link History} of a broker: uploads, cold reads and its share of the maintenance jobs. */
public final class ObjectHistory implements History, AutoCloseable {
  private final Scheduler scheduler;
  private final StoreAccess access;
  private final AccessProbe probe;
  private final FlushUploader uploader;
  private final ColdReader reader;
  private final MaintenanceRunner maintenance;

  private ObjectHistory(
      HistoryContext context, HistoryStores stores, LongSupplier brokerEpoch, ClusterClock clock) {
    access = context.access();
    probe = new AccessProbe(context, stores.maintenance());
    scheduler = context.scheduler();
    uploader = new FlushUploader(context, stores.upload(), clock);
    reader = new ColdReader(context, stores.read());
    var blockReader = new BlockReader(context, stores.maintenance(), MaintenanceRunner.PURPOSE);
    maintenance =
        new MaintenanceRunner(
            context,
            stores.maintenance(),
            blockReader,
            blockReader::readExtents,
            reader::setReservedBytes,
            brokerEpoch,
            clock);
  }

  /**
   * Creates the history and starts to poll for maintenance jobs.
   *
   * @param scheduler confines the cold cache; it should not be the log's
   * @param executor runs planning, searching and maintenance
   * @param view is read only once the broker is registered
   * @param brokerEpoch the current registration's epoch, or at most 0 if there is none
   */
  public static ObjectHistory startHistory(
      Settings settings,
      Scheduler scheduler,
      Executor executor,
      HistoryStores stores,
      ControllerClient controller,
      Supplier<ClusterView> view,
      LongSupplier brokerEpoch,
      ClusterClock clock,
      PrometheusRegistry registry) {
    // A failure of the first use, as without a free file descriptor, would last until a restart.
    Native.load();
    var context = new HistoryContext(settings, scheduler, executor, controller, view, registry);
    var history = new ObjectHistory(context, stores, brokerEpoch, clock);
    history.maintenance.startPolling();
    scheduler.execute(history.probe::sendProbes);
    scheduler.execute(() -> history.reader.startPeriodicTasks(() -> brokerEpoch.getAsLong() > 0));
    return history;
  }

  /** Returns false while the bucket is missing or the store denies requests. Thread-safe. */
  public boolean hasStoreAccess() {
    return access.findDenial() == null;
  }

  @Override
  public CompletableFuture<Long> uploadFlush(
      long walEpoch, long holderEpoch, List<TailSlice> slices, long availableMs) {
    List<Long> partitionIds = slices.stream().map(TailSlice::getPartitionId).toList();
    return uploader
        .uploadFlush(walEpoch, holderEpoch, slices, availableMs)
        .whenComplete((_, _) -> reader.reloadIndexes(partitionIds));
  }

  @Override
  public void setFlushRate(long holderEpoch, long bytesPerSecond) {
    uploader.setFlushRate(holderEpoch, bytesPerSecond);
  }

  @Override
  public CompletableFuture<ReadResult> readBatches(
      long partitionId,
      long offset,
      long endOffset,
      int maxBytes,
      long uploadedOffset,
      ColdReadClient client) {
    return reader.readBatches(
        new OffsetRange(partitionId, offset, endOffset), maxBytes, uploadedOffset, client);
  }

  @Override
  public CompletableFuture<Optional<TimestampedOffset>> findOffset(
      long partitionId, long timestamp, long startOffset, long endOffset) {
    return reader.findOffset(new OffsetRange(partitionId, startOffset, endOffset), timestamp);
  }

  @Override
  public CompletableFuture<Optional<TimestampedOffset>> findMaxTimestamp(
      long partitionId, long startOffset, long endOffset) {
    return findOffset(partitionId, RecordBatches.HIGHEST_TIMESTAMP, startOffset, endOffset);
  }

  /**
   * Reports the latency of a Produce request, from any thread. Cold reads slow down if it is high.
   */
  public void recordProduceLatency(long latencyNs) {
    reader.recordProduceLatency(latencyNs);
  }

  /**
   * Reports that {@code sizeBytes} were appended to a partition that a consumer reads from behind
   * the hot cache, once for each such consumer. Cold reads may be twice as fast. Thread-safe.
   */
  public void recordLagGrowth(long sizeBytes) {
    reader.recordLagGrowth(sizeBytes);
  }

  /** See {@link ColdReader#setCacheHeadroom}. */
  public void setCacheHeadroom(LongSupplier headroomBytes) {
    reader.setCacheHeadroom(headroomBytes);
  }

  /** Stops retries and maintenance, and empties the cache. The caller closes the stores. */
  @Override
  public void close() {
    probe.close();
    uploader.close();
    maintenance.close();
    scheduler.execute(reader::close);
  }
}
