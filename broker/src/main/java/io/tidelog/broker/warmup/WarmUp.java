package io.tidelog.broker.warmup;

import io.tidelog.broker.membership.BrokerBackends;
import io.tidelog.broker.membership.MembershipSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM compile the data path before a broker that joins a busy fleet gets partitions. Two
 * scratch brokers in this process serve synthetic clients, and hand their partitions back and
 * forth. See journal/decisions/broker-warm-up.md. Thread-safe.
 */
public final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** Interpreted code keeps up with fewer batches. */
  private static final double MIN_BATCHES_PER_SECOND = 500;

  /** The rate that needs the whole of broker.warmup.max.ms. */
  private static final double FULL_BATCHES_PER_SECOND = 20_000;

  private static final double MIN_DURATION_FRACTION = 0.2;
  private static final long MIN_HEAP_BYTES = 8L * ScratchBackends.VOLUME_BYTES;
  private static final int ROUNDS_PER_MOVE = 25;

  /** The scratch brokers' log lines have ids that no real broker is likely to have. */
  private static final int FIRST_BROKER_ID = 1_000_000_000;

  /** A scratch broker shares the real broker's memory. */
  private static final Map<String, String> MEMORY_LIMITS =
      Map.of(
          "network.threads", "2",
          "cache.hot.bytes", "33554432",
          "cache.cold.bytes", "67108864",
          "kafka.max.connections", "128",
          "kafka.request.max.bytes", "1048576",
          "kafka.request.memory.bytes", "16777216",
          "kafka.response.memory.bytes", "16777216");

  /** A running broker and its Kafka port. */
  public record ScratchBroker(int kafkaPort, Runnable closer) implements AutoCloseable {
    @Override
    public void close() {
      closer.run();
    }
  }

  /** What the scratch brokers have served. */
  public record Result(long batchCount, long fetchedBytes, int moveCount) {}

  private final BiFunction<Settings, BrokerBackends, ScratchBroker> brokerStarter;
  private final String secret = UUID.randomUUID().toString();
  private final int maxDurationMs;
  private volatile boolean running;
  private volatile boolean closed;

  public WarmUp(
      Settings settings, BiFunction<Settings, BrokerBackends, ScratchBroker> brokerStarter) {
    this.brokerStarter = brokerStarter;
    maxDurationMs = settings.getValue(MembershipSettings.WARMUP_MAX_MS);
  }

  public boolean isRunning() {
    return running;
  }

  /** Starts a warm-up whose duration and rate follow the load of the fleet's busiest broker. */
  public void startIfFleetIsBusy(ClusterStatus status) {
    long batchesPerSecond =
        status.brokers().stream().mapToLong(BrokerStatus::batchesPerSecond).max().orElse(0);
    if (maxDurationMs == 0
        || Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES
        || batchesPerSecond < MIN_BATCHES_PER_SECOND) {
      return;
    }
    double fraction =
        Math.clamp((double) batchesPerSecond / FULL_BATCHES_PER_SECOND, MIN_DURATION_FRACTION, 1);
    Duration duration = Duration.ofMillis((long) (fraction * maxDurationMs));
    running = true;
    LOG.info(
        "Warming up for durationMs={} with two scratch brokers from brokerId={}",
        duration.toMillis(),
        FIRST_BROKER_ID);
    Thread.ofPlatform()
        .daemon()
        .name("warm-up")
        .start(
            () -> {
              try {
                LOG.info(
                    "Warmed up with {}",
                    runTraffic(duration, fraction * FULL_BATCHES_PER_SECOND, Integer.MAX_VALUE));
              } catch (IOException | InterruptedException | RuntimeException e) {
                LOG.warn("The warm-up failed, so the first requests may be slow", e);
              } finally {
                running = false;
              }
            });
  }

  /** Blocks until {@code duration} has elapsed or {@code maxMoveCount} moves are complete. */
  public Result runTraffic(Duration duration, double batchesPerSecond, int maxMoveCount)
      throws IOException, InterruptedException {
    var controller = new ScratchController();
    try (ScratchBroker first = startBroker(controller, FIRST_BROKER_ID);
        ScratchBroker second = startBroker(controller, FIRST_BROKER_ID + 1);
        var clients = new SyntheticClients(secret)) {
      List<ScratchBroker> brokers = List.of(first, second);
      long startTimeNs = System.nanoTime();
      long deadlineNs = startTimeNs + duration.toNanos();
      while (controller.getOpenWalCount() < brokers.size() && shouldContinue(deadlineNs)) {
        Thread.sleep(10);
      }
      controller.createTopic(SyntheticClients.describeTopic(FIRST_BROKER_ID));
      clients.reconnectTo(first.kafkaPort());
      int moveCount = 0;
      for (int round = 0; moveCount < maxMoveCount && shouldContinue(deadlineNs); round++) {
        clients.runRound();
        int targetIndex = (moveCount + 1) % brokers.size();
        if (round >= moveCount * ROUNDS_PER_MOVE
            && controller.movePartitionsTo(FIRST_BROKER_ID + targetIndex)) {
          moveCount++;
          clients.reconnectTo(brokers.get(targetIndex).kafkaPort());
        }
        long dueNs = (long) (1e9 * (double) clients.getAcknowledgedBatchCount() / batchesPerSecond);
        TimeUnit.NANOSECONDS.sleep(startTimeNs + dueNs - System.nanoTime());
      }
      return new Result(clients.getAcknowledgedBatchCount(), clients.getFetchedBytes(), moveCount);
    }
  }

  /** Ends the warm-up soon, without waiting for it. */
  @Override
  public void close() {
    closed = true;
  }

  private boolean shouldContinue(long deadlineNs) {
    return !closed && System.nanoTime() - deadlineNs < 0;
  }

  private ScratchBroker startBroker(ScratchController controller, int brokerId) {
    Map<String, String> entries = new HashMap<>(MEMORY_LIMITS);
    entries.put("node.id", String.valueOf(brokerId));
    entries.put("bind.host", SyntheticClients.HOST);
    entries.put("kafka.port", "0");
    entries.put("cluster.secret", secret);
    // Any local process can connect, and some requests, such as a log level, affect the whole JVM.
    entries.put("kafka.sasl.mechanisms", "PLAIN");
    entries.put("kafka.admin.password", secret);
    entries.put("kafka.acl.mode", "off");
    // Only DescribeQuorum would use this address.
    entries.put("controller.addresses", SyntheticClients.HOST + ":1");
    var settings = new Settings(entries);
    return brokerStarter.apply(settings, new ScratchBackends(controller, "warm-up-" + brokerId));
  }
}
