package io.tidelog.broker.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.EventLoopScheduler;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The paced event loops of the Kafka listener. The first one also runs the log. Only as many serve
 * connections as {@link LoopBalancer} finds necessary. The last is the isolation loop, which serves
 * only the connections that recently sent a request of megabytes or of thousands of partitions.
 * Thread-safe.
 */
public final class NetworkLoops extends MultiThreadIoEventLoopGroup {
  private static final long BALANCE_INTERVAL_MS = 250;

  private final List<NetworkLoop> loops = new ArrayList<>();
  private final AtomicLongArray threadIds;
  private final LoopBalancer balancer;

  public NetworkLoops(Settings settings, Pacer pacer) {
    this(settings, pacer, new HashMap<>());
  }

  private NetworkLoops(
      Settings settings, Pacer pacer, Map<EventExecutor, PollTimes> pollTimesByLoop) {
    super(
        Math.min(
                settings.getValue(ListenerSettings.NETWORK_THREADS),
                Math.max(2, Runtime.getRuntime().availableProcessors()))
            + 1,
        new DefaultThreadFactory("network", true),
        PacedIoHandler.createFactory(pacer, pollTimesByLoop));
    threadIds = new AtomicLongArray(executorCount());
    for (EventExecutor executor : this) {
      var eventLoop = (EventLoop) executor;
      int index = loops.size();
      loops.add(
          new NetworkLoop(
              index,
              eventLoop,
              new EventLoopScheduler(eventLoop, new Object()),
              Objects.requireNonNull(pollTimesByLoop.get(executor))));
      ((SingleThreadEventExecutor) executor)
          .addShutdownHook(loops.getLast().getSharedBuffers()::releaseBuffers);
      eventLoop.execute(() -> threadIds.set(index, Thread.currentThread().threadId()));
    }
    List<NetworkLoop> balancedLoops = loops.subList(0, loops.size() - 1);
    balancedLoops.forEach(loop -> loop.setIsolationLoop(loops.getLast()));
    balancer = new LoopBalancer(balancedLoops.size());
    getLogScheduler().scheduleMs(BALANCE_INTERVAL_MS, this::balanceLoops);
  }

  public List<NetworkLoop> getLoops() {
    return Collections.unmodifiableList(loops);
  }

  public EventLoop getLogLoop() {
    return loops.getFirst().getEventLoop();
  }

  public Scheduler getLogScheduler() {
    return loops.getFirst().getScheduler();
  }

  @SuppressWarnings("ReferenceEquality") // An event loop is equal only to itself.
  NetworkLoop getLoop(EventLoop eventLoop) {
    return loops.stream().filter(loop -> loop.getEventLoop() == eventLoop).findAny().orElseThrow();
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return loops.get(balancer.selectLoop()).getEventLoop().register(channel);
  }

  private void balanceLoops() {
    var cpuTimesNs = new long[loops.size() - 1];
    Arrays.setAll(
        cpuTimesNs,
        index ->
            threadIds.get(index) == 0
                ? 0
                : ManagementFactory.getThreadMXBean().getThreadCpuTime(threadIds.get(index)));
    for (LoopBalancer.Move move : balancer.planMoves(cpuTimesNs, getLogScheduler().getTimeNs())) {
      NetworkLoop source = loops.get(move.sourceIndex());
      if (source.getConnectionCount() > 0) {
        source
            .getScheduler()
            .execute(() -> source.moveConnections(move.fraction(), loops.get(move.targetIndex())));
      }
    }
    getLogScheduler().scheduleMs(BALANCE_INTERVAL_MS, this::balanceLoops);
  }
}
