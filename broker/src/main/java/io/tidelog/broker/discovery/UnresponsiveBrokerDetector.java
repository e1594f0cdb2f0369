package io.tidelog.broker.discovery;

import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds failed brokers whose clients are still waiting for them. The kernel resets the connections
 * of a killed process, and refuses new ones; so does the watchdog of a frozen one. If the whole
 * host is frozen or unreachable, its clients wait for their request timeout unless the healthy
 * brokers intervene. Thread-safe.
 */
public final class UnresponsiveBrokerDetector implements Log.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(UnresponsiveBrokerDetector.class);
  private static final int CONNECT_TIMEOUT_MS = 100;

  /** A watchdog begins its resets up to 300 ms after the fence. */
  private static final int RESET_TIMEOUT_MS = 400;

  private static final long HALF_OPEN_CHECK_TIMEOUT_MS = 1_000;

  private static final long LISTING_DURATION_NS = TimeUnit.SECONDS.toNanos(10);

  private final int brokerId;
  private final Consumer<CompletableFuture<Void>> onUnresponsiveBroker;
  private final Map<Broker, CompletableFuture<Void>> replacementsByFencedBroker = new HashMap<>();
  private final Map<Broker, Long> detectionTimesNs = new HashMap<>();
  private final Set<String> affectedTopics = new HashSet<>();
  private final FormerLeaders formerLeaders = new FormerLeaders();
  private final Executor executor;

  /** Confined to the log's thread. */
  private ClusterView notifiedView = ClusterView.EMPTY;

  private volatile Function<Broker, CompletableFuture<Boolean>> halfOpenCheck =
      _ -> CompletableFuture.completedFuture(false);

  private ClusterView lastView;
  private CompletableFuture<Void> probes = CompletableFuture.completedFuture(null);

  /**
   * {@code onUnresponsiveBroker} may block. Its argument completes once that broker has registered
   * again or has been removed. {@code executor} must run its tasks in order.
   */
  public UnresponsiveBrokerDetector(
      int brokerId,
      ClusterView view,
      Executor executor,
      Consumer<CompletableFuture<Void>> onUnresponsiveBroker) {
    this.executor = executor;
    this.brokerId = brokerId;
    this.onUnresponsiveBroker = onUnresponsiveBroker;
    lastView = view;
  }

  /**
   * {@code check} completes with whether a broker's host lost its connections without closing them.
   * Such a host may refuse new connections, as after a restart, while its clients still wait.
   */
  public void setHalfOpenCheck(Function<Broker, CompletableFuture<Boolean>> check) {
    halfOpenCheck = check;
  }

  /**
   * Completes once the failed brokers of {@code view} have been probed. A Java client must not get
   * that view earlier: its rebootstrap closes only the connections to the brokers of its metadata.
   */
  public synchronized CompletableFuture<Void> awaitProbes(ClusterView view) {
    // The log publishes a view before it calls its listeners.
    if (view.version() > lastView.version()) {
      processView(view);
    }
    return probes;
  }

  /**
   * Returns whether a producer of {@code topicNames} may be waiting for a failed broker. Other
   * clients must not rebootstrap, since that stops one whose bootstrap address no longer answers.
   */
  synchronized boolean affectsProducersOf(List<String> topicNames) {
    return topicNames.stream().anyMatch(affectedTopics::contains);
  }

  /** Returns the fenced brokers that were found unresponsive within the last 10 s. */
  synchronized List<Broker> listUnresponsiveBrokers(long nowNs) {
    return detectionTimesNs.entrySet().stream()
        .filter(entry -> nowNs - entry.getValue() < LISTING_DURATION_NS)
        .map(Map.Entry::getKey)
        .filter(broker -> broker.phase() == Broker.Phase.FENCED)
        .toList();
  }

  /** A fence takes a pass over all partitions, so another thread processes the view. */
  @Override
  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  public void onViewChanged(ClusterView view) {
    if (view.brokers() != notifiedView.brokers()
        || view.topicsByNumber() != notifiedView.topicsByNumber()) {
      executor.execute(
          () -> {
            var _ = awaitProbes(view);
          });
    }
    notifiedView = view;
  }

  private void processView(ClusterView view) {
    for (Broker broker : view.brokers().values()) {
      Broker previous = lastView.brokers().get(broker.brokerId());
      if ((broker.phase() == Broker.Phase.FENCED || broker.isEvacuated())
          && broker.brokerId() != brokerId
          && previous != null
          && previous.isRunning()
          && !previous.isEvacuated()) {
        recordAffectedTopics(broker);
        var replacement = new CompletableFuture<Void>();
        replacementsByFencedBroker.put(broker, replacement);
        probes =
            CompletableFuture.allOf(
                probes,
                CompletableFuture.runAsync(
                        () -> probeBroker(broker, replacement),
                        Thread.ofVirtual().name("kafka-probe")::start)
                    .exceptionally(
                        error -> {
                          LOG.warn(
                              "Cannot release the clients of brokerId={}",
                              broker.brokerId(),
                              error);
                          return null;
                        }));
      }
    }
    formerLeaders.recordMoves(lastView, view, System.nanoTime());
    lastView = view;
    replacementsByFencedBroker
        .entrySet()
        .removeIf(
            entry ->
                !entry.getKey().equals(view.brokers().get(entry.getKey().brokerId()))
                    && entry.getValue().complete(null));
    detectionTimesNs.keySet().retainAll(replacementsByFencedBroker.keySet());
  }

  private void recordAffectedTopics(Broker failedBroker) {
    if (replacementsByFencedBroker.isEmpty()) {
      affectedTopics.clear();
    }
    affectedTopics.addAll(formerLeaders.listTopics(failedBroker.brokerId(), System.nanoTime()));
    for (Topic topic : lastView.topicsByName().values()) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        Partition partition = lastView.findPartition(PartitionIds.of(topic.topicNumber(), index));
        int leaderId = partition == null ? Broker.NO_BROKER : lastView.getLeaderId(partition);
        // The failed broker's WAL may have been revoked in an earlier view.
        if (leaderId == failedBroker.brokerId() || leaderId == Broker.NO_BROKER) {
          affectedTopics.add(topic.name());
          break;
        }
      }
    }
  }

  private void probeBroker(Broker broker, CompletableFuture<Void> replacement) {
    if (hasClosedConnections(broker)) {
      return;
    }
    LOG.info(
        "Broker {} failed without closing its connections; making clients refresh their metadata",
        broker.brokerId());
    synchronized (this) {
      detectionTimesNs.put(broker, System.nanoTime());
    }
    onUnresponsiveBroker.accept(replacement);
  }

  private boolean hasClosedConnections(Broker broker) {
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(broker.kafkaAddress().host(), broker.kafkaAddress().port()),
          CONNECT_TIMEOUT_MS);
      return !broker.isEvacuated() && isResetByPeer(socket);
    } catch (ConnectException e) {
      return !halfOpenCheck
          .apply(broker)
          .completeOnTimeout(false, HALF_OPEN_CHECK_TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .join();
    } catch (IOException e) {
      LOG.debug("Broker {} is unreachable or silent", broker.brokerId(), e);
      return false;
    }
  }

  /** Throws SocketTimeoutException if the connection stays open for RESET_TIMEOUT_MS. */
  private static boolean isResetByPeer(Socket socket) throws IOException {
    socket.setSoTimeout(RESET_TIMEOUT_MS);
    try {
      var _ = socket.getInputStream().read();
      return false;
    } catch (SocketException e) {
      return true;
    }
  }
}
