package io.tidelog.broker.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The sockets of one {@link CycleLoop}, in two epoll sets. One has all of them. The other lacks the
 * clients', so that a loop can wait for its volumes between two cycles. Confined to the loop,
 * except for {@link #wakeup}.
 */
final class SocketPoller implements IoHandler {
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

  /** The time after which a pass over the sockets leaves large requests to the next pass. */
  private static final long LARGE_REQUESTS_TIME_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The connections whose state is loaded together, and stays in the cache until it is used. */
  private static final int PREFETCH_COUNT = 32;

  private final IoHandler allChannels;
  private final IoHandler unpacedChannels;
  private List<DirectSocket> readableSockets = new ArrayList<>();
  private List<DirectSocket> passSockets = new ArrayList<>();
  private boolean hasClientEvent;

  @SuppressWarnings("UnusedVariable") // See RequestProcessor.prefetchState.
  private int prefetchResult;

  SocketPoller(ThreadAwareExecutor eventLoop) {
    allChannels = EpollIoHandler.newFactory().newHandler(eventLoop);
    unpacedChannels = EpollIoHandler.newFactory().newHandler(eventLoop);
  }

  /** Polls all sockets. {@link #readClients} must follow. */
  @Override
  public int run(IoHandlerContext context) {
    return allChannels.run(context);
  }

  void pollUnpacedChannels(IoHandlerContext context) {
    var _ = unpacedChannels.run(context);
  }

  /** Returns whether a socket has input that no further event will report. */
  boolean hasReadableSockets() {
    return !readableSockets.isEmpty();
  }

  void addReadableSocket(DirectSocket socket) {
    readableSockets.add(socket);
  }

  void recordClientEvent() {
    hasClientEvent = true;
  }

  /** Reads each readable socket, and returns whether any client has been active since last time. */
  boolean readClients(long nowNs) {
    List<DirectSocket> sockets = readableSockets;
    readableSockets = passSockets;
    passSockets = sockets;
    boolean active = hasClientEvent || !sockets.isEmpty();
    hasClientEvent = false;
    // Sockets that were skipped precede those that were read, so that each gets its turn.
    int skippedCount = 0;
    for (int index = 0; index < sockets.size(); index++) {
      if (index % PREFETCH_COUNT == 0) {
        prefetchConnections(
            sockets.subList(index, Math.min(index + PREFETCH_COUNT, sockets.size())));
      }
      DirectSocket socket = sockets.get(index);
      if (!socket.isPolledBy(this)) {
        continue;
      }
      if (socket.isReceivingLargeRequest() && System.nanoTime() - nowNs > LARGE_REQUESTS_TIME_NS) {
        readableSockets.add(skippedCount++, socket);
      } else {
        socket.readInput();
      }
    }
    sockets.clear();
    return active;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    DirectSocket accepted = DirectSocket.wrapHandle(handle);
    return accepted != null
        ? accepted.startPolling(this, allChannels.register(accepted))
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

  private void prefetchConnections(List<DirectSocket> sockets) {
    int sum = 0;
    for (int index = 0; index < sockets.size(); index++) {
      DirectSocket socket = sockets.get(index);
      sum += socket.isPolledBy(this) ? socket.prefetchConnection() : 0;
    }
    prefetchResult += sum;
  }
}
