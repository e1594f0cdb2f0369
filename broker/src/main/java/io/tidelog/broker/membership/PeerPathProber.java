package io.tidelog.broker.membership;

import io.netty.channel.EventLoop;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.RpcServer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Measures the round-trip time to the running brokers that follow this one in id order. Probes are
 * answered on the RPC thread and have their own connections, so client load does not delay them.
 * They get one probe per tick in turn while their times are stable, and one each otherwise. The
 * other brokers are probed in rotation, and continuously once a probe has failed. Confined to the
 * RPC thread, except for the getters.
 */
final class PeerPathProber {
  private static final RpcMethod<Integer, Integer> ECHO =
      new RpcMethod<>("broker.echo.v1", Integer.class, Integer.class);
  private static final int PEER_COUNT = 3;
  private static final int ROTATING_PEER_COUNT = 2;
  private static final int MAX_GROUP_TICK_COUNT = 5;
  private static final int UNREACHABLE_FAILURE_COUNT = 2;
  private static final long INTERVAL_MS = 200;

  /** The reported time is the median of this many probes, which excludes a single pause. */
  private static final int WINDOW_PROBE_COUNT = 5;

  /** A third of the margin from which the controller regards a path as slow. */
  private static final long MAX_STABLE_SPREAD_MS = 30;

  /** The time in which the resets of a process that has ended arrive. */
  private static final long RESET_DELAY_MS = 100;

  private static final long HALF_OPEN_TIMEOUT_MS = 300;

  private record Probe(long startTimeNs, CompletableFuture<Long> roundTripMs) {}

  private final int brokerId;
  private final Scheduler scheduler;
  private final RpcClient client;
  private final Supplier<ClusterView> viewSupplier;
  private final Map<Integer, Deque<Probe>> probesByPeerId = new HashMap<>();
  private volatile Map<Integer, Integer> roundTripMsByPeerId = Map.of();
  private volatile Set<Integer> unreachablePeerIds = Set.of();

  /** The probes that have failed since the peer last answered one. */
  private final Map<Integer, Long> failureCountByPeerId = new HashMap<>();

  private Map<Integer, Broker> knownBrokers = Map.of();

  /** The other running brokers, starting with the one that follows this one. */
  private List<Broker> peers = List.of();

  private long tickCount;
  private long rotationIndex;

  PeerPathProber(
      Settings settings, EventLoop rpcLoop, RpcServer server, Supplier<ClusterView> viewSupplier) {
    this.viewSupplier = viewSupplier;
    brokerId = settings.getValue(NodeSettings.NODE_ID);
    scheduler = new EventLoopScheduler(rpcLoop, new Object());
    client = new RpcClient(rpcLoop, settings);
    server.addHandler(ECHO, (Integer senderId) -> CompletableFuture.completedFuture(senderId));
  }

  /** Probes until the RPC thread stops. Thread-safe. */
  void startProbes() {
    scheduler.execute(this::probePeers);
  }

  Map<Integer, Integer> getRoundTripMsByPeerId() {
    return roundTripMsByPeerId;
  }

  Set<Integer> getUnreachablePeerIds() {
    return unreachablePeerIds;
  }

  /**
   * Completes with whether the connection to {@code peer} is open here, but does not answer. Its
   * host then lost that connection without closing it. Thread-safe.
   */
  CompletableFuture<Boolean> checkHalfOpenConnection(Broker peer) {
    var result = new CompletableFuture<Boolean>();
    Runnable sendEcho =
        () -> {
          var _ =
              client
                  .callMethod(peer.rpcAddress(), ECHO, brokerId, HALF_OPEN_TIMEOUT_MS)
                  .whenComplete((_, error) -> result.complete(error != null));
        };
    Runnable check = () -> runIfConnected(peer, sendEcho, result);
    scheduler.execute(
        () -> runIfConnected(peer, () -> scheduler.scheduleMs(RESET_DELAY_MS, check), result));
    return result;
  }

  private void runIfConnected(Broker peer, Runnable task, CompletableFuture<Boolean> result) {
    if (client.isConnected(peer.rpcAddress())) {
      task.run();
    } else {
      result.complete(false);
    }
  }

  private void probePeers() {
    scheduler.scheduleTick(INTERVAL_MS, this::probePeers);
    tickCount++;
    updatePeers();
    List<Broker> neighbors = peers.subList(0, Math.min(PEER_COUNT, peers.size()));
    Map<Integer, Integer> medians = new HashMap<>();
    boolean stable = true;
    for (Broker peer : neighbors) {
      long[] timesMs = listSortedTimesMs(getProbes(peer));
      if (timesMs.length == WINDOW_PROBE_COUNT) {
        medians.put(
            peer.brokerId(),
            isUnreachable(peer.brokerId())
                ? BrokerHealth.MAX_ROUND_TRIP_MS
                : Math.clamp(timesMs[timesMs.length / 2], 0, BrokerHealth.MAX_ROUND_TRIP_MS));
      }
      stable &=
          timesMs.length == WINDOW_PROBE_COUNT
              && timesMs[timesMs.length - 1] - timesMs[0] <= MAX_STABLE_SPREAD_MS
              && timesMs[timesMs.length - 1] < INTERVAL_MS;
    }
    roundTripMsByPeerId = medians;
    for (int index = 0; index < neighbors.size(); index++) {
      if (!stable || tickCount % PEER_COUNT == index) {
        Deque<Probe> probes = getProbes(neighbors.get(index));
        if (probes.size() == WINDOW_PROBE_COUNT) {
          probes.removeFirst();
        }
        probes.add(sendProbe(neighbors.get(index)));
      }
    }
    probeInRotation(peers.subList(neighbors.size(), peers.size()));
    unreachablePeerIds =
        failureCountByPeerId.isEmpty()
            ? Set.of()
            : peers.stream()
                .map(Broker::brokerId)
                .filter(this::isUnreachable)
                .collect(Collectors.toSet());
  }

  private Deque<Probe> getProbes(Broker peer) {
    return probesByPeerId.computeIfAbsent(peer.brokerId(), _ -> new ArrayDeque<>());
  }

  private boolean isUnreachable(int peerId) {
    return failureCountByPeerId.getOrDefault(peerId, 0L) >= UNREACHABLE_FAILURE_COUNT;
  }

  private void probeInRotation(List<Broker> others) {
    Map<Integer, Broker> selected = new HashMap<>();
    // The probes of several ticks cost less together, and take as long for one rotation.
    int groupTickCount = Math.clamp(others.size() / ROTATING_PEER_COUNT, 1, MAX_GROUP_TICK_COUNT);
    int probeCount =
        tickCount % groupTickCount == 0
            ? Math.min(others.size(), groupTickCount * ROTATING_PEER_COUNT)
            : 0;
    for (int index = 0; index < probeCount; index++) {
      Broker peer = others.get(Math.floorMod(rotationIndex++, others.size()));
      selected.put(peer.brokerId(), peer);
    }
    if (!failureCountByPeerId.isEmpty()) {
      others.stream()
          .filter(peer -> failureCountByPeerId.containsKey(peer.brokerId()))
          .forEach(peer -> selected.put(peer.brokerId(), peer));
    }
    for (Broker peer : selected.values()) {
      var _ = sendProbe(peer);
    }
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  private void updatePeers() {
    Map<Integer, Broker> brokers = viewSupplier.get().brokers();
    if (brokers == knownBrokers) {
      return;
    }
    knownBrokers = brokers;
    peers =
        brokers.values().stream()
            .filter(broker -> broker.isRunning() && broker.brokerId() != brokerId)
            .sorted(
                Comparator.comparingLong(
                    broker -> Integer.toUnsignedLong(broker.brokerId() - brokerId)))
            .toList();
    probesByPeerId
        .keySet()
        .retainAll(peers.stream().limit(PEER_COUNT).map(Broker::brokerId).toList());
    failureCountByPeerId.keySet().retainAll(brokers.keySet());
  }

  private Probe sendProbe(Broker peer) {
    long startTimeNs = scheduler.getTimeNs();
    return new Probe(
        startTimeNs,
        client
            .callMethod(peer.rpcAddress(), ECHO, brokerId, BrokerHealth.MAX_ROUND_TRIP_MS)
            .handle(
                (_, error) -> {
                  if (error != null) {
                    failureCountByPeerId.merge(peer.brokerId(), 1L, Long::sum);
                    return (long) BrokerHealth.MAX_ROUND_TRIP_MS;
                  }
                  failureCountByPeerId.remove(peer.brokerId());
                  return getElapsedMs(startTimeNs);
                }));
  }

  /** An unanswered probe counts with its age. */
  private long[] listSortedTimesMs(Deque<Probe> probes) {
    long[] timesMs = new long[probes.size()];
    int index = 0;
    for (Probe probe : probes) {
      timesMs[index++] = probe.roundTripMs().getNow(getElapsedMs(probe.startTimeNs()));
    }
    Arrays.sort(timesMs);
    return timesMs;
  }

  private long getElapsedMs(long startTimeNs) {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - startTimeNs);
  }
}
