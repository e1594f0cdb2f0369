package io.tidelog.broker.discovery;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Delays a Metadata response that would name a killed leader. franz-go refreshes as soon as its
 * connection is reset, which precedes the fence, and then not again for 5 s. Sarama exhausts its
 * retries before the fence. Thread-safe.
 */
final class LeaderProbes {
  private static final int CONNECT_TIMEOUT_MS = 100;
  private static final long FENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** Limits the rate of probes, and lets a killed process close its listening socket. */
  private static final long INTERVAL_MS = 20;

  private static final Executor DELAYED_EXECUTOR =
      CompletableFuture.delayedExecutor(
          INTERVAL_MS,
          TimeUnit.MILLISECONDS,
          task -> Thread.ofVirtual().name("leader-probe").start(task));

  private final Supplier<ClusterView> viewSupplier;

  /** The probes that have not started. A running one may have preceded the caller's reset. */
  private final Map<Broker, CompletableFuture<Void>> scheduledProbes = new ConcurrentHashMap<>();

  LeaderProbes(Supplier<ClusterView> viewSupplier) {
    this.viewSupplier = viewSupplier;
  }

  /** Completes once no leader of {@code topicNames} refuses connections, or after a timeout. */
  CompletableFuture<Void> probeLeaders(List<String> topicNames) {
    ClusterView view = viewSupplier.get();
    return CompletableFuture.allOf(
        topicNames.stream()
            .filter(Objects::nonNull)
            .distinct()
            .map(view.topicsByName()::get)
            .filter(Objects::nonNull)
            .map(topic -> view.topicsByNumber().get(topic.topicNumber()))
            .filter(Objects::nonNull)
            .flatMap(topic -> topic.partitions().stream())
            .map(view::getLeaderId)
            .distinct()
            .map(view.brokers()::get)
            .filter(Objects::nonNull)
            .map(this::probeBroker)
            .toArray(CompletableFuture[]::new));
  }

  /** Completes once {@code broker} accepts a connection or has been fenced, or after a timeout. */
  CompletableFuture<Void> probeBroker(Broker broker) {
    return scheduledProbes.computeIfAbsent(broker, this::scheduleProbe);
  }

  private CompletableFuture<Void> scheduleProbe(Broker leader) {
    return CompletableFuture.completedFuture(leader)
        .thenComposeAsync(this::probeLeader, DELAYED_EXECUTOR);
  }

  /** Uses the RPC port, which brokers can reach and which no Kafka connection limit counts. */
  private CompletableFuture<Void> probeLeader(Broker leader) {
    var _ = scheduledProbes.remove(leader);
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(leader.rpcAddress().host(), leader.rpcAddress().port()),
          CONNECT_TIMEOUT_MS);
    } catch (ConnectException e) {
      return awaitFence(leader, System.nanoTime() + FENCE_TIMEOUT_NS);
    } catch (IOException e) {
      // An unreachable host has reset no connection, so it did not cause this refresh.
    }
    return CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> awaitFence(Broker leader, long deadlineNs) {
    CompletableFuture<Void> completed = CompletableFuture.completedFuture(null);
    return leader.equals(viewSupplier.get().brokers().get(leader.brokerId()))
            && System.nanoTime() - deadlineNs < 0
        ? completed.thenComposeAsync(_ -> awaitFence(leader, deadlineNs), DELAYED_EXECUTOR)
        : completed;
  }
}
