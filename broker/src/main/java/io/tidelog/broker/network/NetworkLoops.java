package io.tidelog.broker.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import io.tidelog.cloud.blocking.ShortTimeSlice;
import io.tidelog.common.CycleStage;
import io.tidelog.common.Scheduler;
import io.tidelog.common.Step;
import io.tidelog.common.settings.Settings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The {@link CycleLoop}s of the Kafka listener. The first one also runs the log. Only as many serve
 * connections as {@link LoopBalancer} finds necessary. The bulk loops follow, which send the large
 * responses of consumers that are behind. The last is the isolation loop, which serves only the
 * connections that recently sent a request of megabytes or of thousands of partitions. Thread-safe.
 */
public final class NetworkLoops extends MultithreadEventLoopGroup {
  private final List<NetworkLoop> loops = new ArrayList<>();
  private final LoopBalancer balancer;
  private final Step balanceStep;

  private final int balancedCount;

  public NetworkLoops(Settings settings, Pacer pacer) {
    this(
        Math.min(
            settings.getValue(ListenerSettings.NETWORK_THREADS),
            Math.max(2, Runtime.getRuntime().availableProcessors())),
        pacer);
  }

  private NetworkLoops(int balancedCount, Pacer pacer) {
    super(
        balancedCount + computeBulkCount(balancedCount) + 1,
        (Executor) null,
        pacer,
        listExecutors(balancedCount).iterator());
    this.balancedCount = balancedCount;
    for (EventExecutor executor : this) {
      var cycleLoop = (CycleLoop) executor;
      loops.add(
          new NetworkLoop(
              loops.size(), cycleLoop, cycleLoop.createScheduler(), cycleLoop.getPollTimes()));
      // This also starts the thread, which a step's request would not do.
      cycleLoop.addShutdownHook(loops.getLast().getSharedBuffers()::releaseBuffers);
    }
    List<NetworkLoop> balancedLoops = loops.subList(0, balancedCount);
    List<NetworkLoop> bulkLoops = loops.subList(balancedCount, loops.size() - 1);
    loops.subList(0, loops.size() - 1).forEach(loop -> loop.setIsolationLoop(loops.getLast()));
    balancedLoops.forEach(loop -> loop.setBulkLoops(bulkLoops));
    balancer = new LoopBalancer(balancedLoops.size());
    balanceStep = getLogScheduler().createStep(CycleStage.FETCH, this::balanceLoops);
    for (NetworkLoop loop : balancedLoops) {
      ((CycleLoop) loop.getEventLoop()).setBusyListener(balanceStep);
    }
    balanceStep.requestRun();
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

  /** Blocks until the earlier calls of {@link #register} have ended. Must not run on a loop. */
  void awaitRegistrations() {
    loops.subList(0, balancedCount).stream()
        .map(loop -> CompletableFuture.runAsync(() -> {}, loop.getEventLoop()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Override
  protected EventLoop newChild(Executor executor, Object... arguments) {
    return new CycleLoop((Executor) ((Iterator<?>) arguments[1]).next(), (Pacer) arguments[0]);
  }

  /** Consumers that catch up take all the CPU that they get, so they get half of the cores. */
  private static int computeBulkCount(int balancedCount) {
    return Math.max(1, balancedCount / 2);
  }

  /** The bulk loops keep the default time slice, so that the others preempt them. */
  private static List<Executor> listExecutors(int balancedCount) {
    Executor urgent =
        new ThreadPerTaskExecutor(
            ShortTimeSlice.wrapFactory(new DefaultThreadFactory("network", true)));
    var executors = new ArrayList<>(Collections.nCopies(balancedCount + 1, urgent));
    executors.addAll(
        balancedCount,
        Collections.nCopies(
            computeBulkCount(balancedCount),
            new ThreadPerTaskExecutor(new DefaultThreadFactory("network-bulk", true))));
    return executors;
  }

  /** A single loop needs no timer: it reports once it is busy. */
  private void balanceLoops() {
    var busyTimesNs = new long[balancedCount];
    for (int index = 0; index < busyTimesNs.length; index++) {
      busyTimesNs[index] = ((CycleLoop) loops.get(index).getEventLoop()).getBusyNs();
    }
    long nowNs = System.nanoTime();
    boolean spread = balancer.getActiveCount() > 1;
    for (LoopBalancer.Move move : balancer.planMoves(busyTimesNs, nowNs)) {
      NetworkLoop source = loops.get(move.sourceIndex());
      if (source.getConnectionCount() > 0) {
        source
            .getScheduler()
            .execute(() -> source.moveConnections(move.fraction(), loops.get(move.targetIndex())));
      }
    }
    if (spread || balancer.getActiveCount() > 1) {
      balanceStep.requestRunAt(nowNs + LoopBalancer.SAMPLE_INTERVAL_NS);
    }
  }
}
