package io.tidelog.broker.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.settings.Settings;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.PartitionWriter;
import org.apache.kafka.coordinator.group.FakeGroupBudget;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The undocumented behavior of Kafka's coordinator runtime on which {@link OffsetsLog} relies. */
@Timeout(120)
class CoordinatorRuntimeContractTest {
  private static final TopicPartition PARTITION = new TopicPartition("__consumer_offsets", 0);

  private final RecordingLog log = new RecordingLog();

  @AutoClose
  private final KafkaCoordinatorThreads threads =
      new KafkaCoordinatorThreads(0, null, Optional.empty(), (_, _) -> {});

  @AutoClose("shutdown")
  private final GroupCoordinator coordinator =
      threads.startCoordinator(
          new GroupSettings(new Settings(Map.of())), log, log, Time.SYSTEM, new FakeGroupBudget());

  @Test
  void registersItsListenerOnlyAfterTheLoad() throws InterruptedException {
    coordinator.onElection(0, 1);
    log.loads.take().complete(null);

    assertTrue(log.wasLoadedAtRegistration.take());
  }

  @Test
  void loadsAgainAfterALoadThatNeverCompletes() throws InterruptedException {
    coordinator.onElection(0, 1);
    var abandonedLoad = log.loads.take();

    coordinator.onResignation(0, OptionalInt.of(2));
    coordinator.onElection(0, 3);
    log.loads.take().complete(null);

    assertTrue(log.wasLoadedAtRegistration.take());
    assertFalse(abandonedLoad.isDone());
  }

  @ParameterizedTest
  @ValueSource(shorts = {GroupService.DEDUPLICATED_MARKER, 0, 1})
  void acceptsWritesOnceRegisteredAndPassesTheTransactionVersionUnchanged(short version)
      throws InterruptedException {
    coordinator.onElection(0, 1);
    log.loads.take().complete(null);
    log.wasLoadedAtRegistration.take();

    var _ =
        coordinator.completeTransaction(
            PARTITION, 7, (short) 0, 0, TransactionResult.ABORT, version);

    assertEquals(version, log.transactionVersions.take());
  }

  private static final class RecordingLog
      implements PartitionWriter, CoordinatorLoader<CoordinatorRecord> {
    final BlockingQueue<CompletableFuture<LoadSummary>> loads = new LinkedBlockingQueue<>();
    final BlockingQueue<Boolean> wasLoadedAtRegistration = new LinkedBlockingQueue<>();
    final BlockingQueue<Short> transactionVersions = new LinkedBlockingQueue<>();
    private volatile CompletableFuture<LoadSummary> lastLoad = new CompletableFuture<>();

    @Override
    public CompletableFuture<LoadSummary> load(
        TopicPartition partition, CoordinatorPlayback<CoordinatorRecord> playback) {
      var load = new CompletableFuture<LoadSummary>();
      lastLoad = load;
      loads.add(load);
      return load;
    }

    @Override
    public void registerListener(TopicPartition partition, Listener listener) {
      wasLoadedAtRegistration.add(lastLoad.isDone());
    }

    @Override
    public void deregisterListener(TopicPartition partition, Listener listener) {}

    @Override
    public LogConfig config(TopicPartition partition) {
      return new LogConfig(Map.of());
    }

    @Override
    public long append(
        TopicPartition partition, VerificationGuard guard, MemoryRecords records, short version) {
      transactionVersions.add(version);
      return 1;
    }

    @Override
    public CompletableFuture<VerificationGuard> maybeStartTransactionVerification(
        TopicPartition partition,
        String transactionalId,
        long producerId,
        short epoch,
        int version) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> deleteRecords(TopicPartition partition, long beforeOffset) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
