package io.tidelog.broker.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Makes an event loop poll its accepted connections only at the times of a {@link Pacer}. In
 * between it runs tasks and timers, and waits on a second epoll set that has only its other
 * channels, such as the volume's. Confined to the loop, except for {@link #wakeup}.
 */
final class PacedIoHandler implements IoHandler {
  /** One channel's registration in both epoll sets. */
  private record DualRegistration(IoRegistration first, IoRegistration second)
      implements IoRegistration {
    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // The signature is Netty's.
    public <T> T attachment() {
      return first.attachment();
    }

    @Override
    public long submit(IoOps operations) {
      second.submit(operations);
      return first.submit(operations);
    }

    @Override
    public boolean isValid() {
      return first.isValid();
    }

    @Override
    public boolean cancel() {
      second.cancel();
      return first.cancel();
    }
  }

  /** How often a loop that always has tasks polls the volume's channel. */
  private static final long BUSY_POLL_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(300);

  /** The time after which a pass over the sockets leaves large requests to the next pass. */
  private static final long LARGE_REQUESTS_TIME_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventExecutor eventLoop;
  private final Pacer pacer;
  private final PollTimes pollTimes = new PollTimes();
  private final IoHandler allChannels;
  private final IoHandler unpacedChannels;
  private final List<Connection> readableConnections = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // See RequestProcessor.prefetchState.
  private int prefetchResult;

  private int passCount;
  private long lastPollNs = System.nanoTime();
  private long lastUnpacedPollNs = lastPollNs;
  private long timerExpiryNs = lastPollNs;

  private PacedIoHandler(EventExecutor eventLoop, Pacer pacer) {
    this.eventLoop = eventLoop;
    this.pacer = pacer;
    allChannels = EpollIoHandler.newFactory().newHandler(eventLoop);
    unpacedChannels = EpollIoHandler.newFactory().newHandler(eventLoop);
  }

  /** The factory adds an entry to {@code pollTimesByLoop} for each handler. */
  static IoHandlerFactory createFactory(
      Pacer pacer, Map<EventExecutor, PollTimes> pollTimesByLoop) {
    return eventLoop -> {
      var handler = new PacedIoHandler((EventExecutor) eventLoop, pacer);
      pollTimesByLoop.put(handler.eventLoop, handler.pollTimes);
      return handler;
    };
  }

  @Override
  public int run(IoHandlerContext context) {
    long nowNs = System.nanoTime();
    long pollTimeNs = pacer.getNextPollTimeNs(lastPollNs, nowNs);
    if (pollTimeNs - nowNs <= 0) {
      lastPollNs = nowNs;
      pollTimes.recordPollStart(nowNs);
      int eventCount = allChannels.run(context);
      long pollEndNs = System.nanoTime();
      pollTimes.recordPollEnd(pollEndNs);
      readConnections(pollEndNs + LARGE_REQUESTS_TIME_NS);
      return eventCount;
    }
    if (timerExpiryNs != pollTimeNs) {
      timerExpiryNs = pollTimeNs;
      var _ = eventLoop.schedule(() -> {}, pollTimeNs - nowNs, TimeUnit.NANOSECONDS);
    }
    if (!context.canBlock() && nowNs - lastUnpacedPollNs < BUSY_POLL_INTERVAL_NS) {
      return 0;
    }
    int eventCount = unpacedChannels.run(context);
    lastUnpacedPollNs = System.nanoTime();
    return eventCount;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    DirectSocket accepted = DirectSocket.wrapHandle(handle, readableConnections);
    return accepted != null
        ? allChannels.register(accepted)
        : new DualRegistration(allChannels.register(handle), unpacedChannels.register(handle));
  }

  @Override
  public void wakeup() {
    allChannels.wakeup();
    unpacedChannels.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return allChannels.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    allChannels.prepareToDestroy();
  }

  @Override
  public void destroy() {
    allChannels.destroy();
    unpacedChannels.destroy();
  }

  private void readConnections(long largeRequestsEndNs) {
    int sum = 0;
    for (int index = 0; index < readableConnections.size(); index++) {
      sum += readableConnections.get(index).prefetchState();
    }
    prefetchResult += sum;
    // A socket that is skipped stays readable. The rotation gives each its turn.
    Collections.rotate(readableConnections, passCount++);
    for (Connection connection : readableConnections) {
      if (!connection.isReceivingLargeRequest() || System.nanoTime() - largeRequestsEndNs < 0) {
        connection.readSocket();
      }
    }
    readableConnections.clear();
  }
}
