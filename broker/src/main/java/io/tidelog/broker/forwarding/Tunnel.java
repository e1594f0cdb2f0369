package io.tidelog.broker.forwarding;

import static io.tidelog.common.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.tidelog.broker.network.RequestOrigin;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.rpc.RpcMethod;
import java.util.ArrayDeque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * One client connection's ordered stream of Kafka requests to one broker. It begins as an RPC
 * connection, which authenticates both brokers and carries the {@link RequestOrigin}. Confined to a
 * forwarding loop, and never reopened.
 */
final class Tunnel extends ChannelInboundHandlerAdapter {
  static final RpcMethod<RequestOrigin, Void> OPEN_METHOD =
      new RpcMethod<>("broker.openTunnel.v1", RequestOrigin.class, Void.class);

  /** Closes the tunnel with this id, and completes once none of its writes can take effect. */
  static final RpcMethod<UUID, Void> CANCEL_METHOD =
      new RpcMethod<>("broker.cancelTunnel.v1", UUID.class, Void.class);

  /**
   * In a tunnel, this API asks for a permit for the next write, with the sum of that write's leader
   * epochs as its correlation id. Release 0.4.0 answers it with an error, and needs no permit.
   */
  static final ApiKeys PERMIT_API = ApiKeys.SASL_HANDSHAKE;

  /** In a tunnel, this API has no response. It only ends the wait of the Fetch before it. */
  static final ApiKeys END_WAIT_API = ApiKeys.API_VERSIONS;

  /** For a request that may fail while it can still reach the peer. */
  static final BooleanSupplier ALWAYS_OBSOLETE = () -> true;

  private static final long MEMORY_RETRY_MS = 5;
  private static final long CANCEL_TIMEOUT_MS = 2000;

  /** How long the kernel retransmits the last requests of a client that has disconnected. */
  private static final int CLOSE_TIMEOUT_MS = 2000;

  /** Supplies the memory for responses. */
  interface ResponseAllocator {
    /** Returns an empty buffer of {@code sizeBytes}, or null if the response must wait. */
    @Nullable ByteBuf tryAllocateBuffer(int sizeBytes);
  }

  private record Call(
      CompletableFuture<ByteBuf> response,
      Future<?> timer,
      boolean outlivesClient,
      BooleanSupplier isObsolete) {}

  private final UUID tunnelId = UUID.randomUUID();
  private final int brokerId;
  private final @Nullable Broker peer;
  private final ForwardingLoop loop;
  private final EventLoop eventLoop;
  private final ResponseAllocator allocator;
  private final ArrayDeque<Call> calls = new ArrayDeque<>();
  private final ArrayDeque<ByteBuf> unsentRequests = new ArrayDeque<>(2);
  private final ArrayDeque<ByteBuf> unprocessedInput = new ArrayDeque<>(2);
  private @Nullable Channel channel;
  private @Nullable ByteBuf partialResponse;
  private @Nullable TunnelCancellation cancellation;
  private int sizeField;
  private int sizeFieldByteCount;
  private boolean clientClosed;
  private boolean closed;

  /** {@code peer} is null if the view has no registration of {@code brokerId}. */
  Tunnel(int brokerId, @Nullable Broker peer, ForwardingLoop loop, ResponseAllocator allocator) {
    this.brokerId = brokerId;
    this.peer = peer;
    this.loop = loop;
    eventLoop = loop.eventLoop();
    this.allocator = allocator;
  }

  static boolean hasBrokerEpochEnded(ClusterView view, int brokerId, long brokerEpoch) {
    Broker current = view.brokers().get(brokerId);
    return current == null
        || current.brokerEpoch() != brokerEpoch
        || current.phase() == Broker.Phase.FENCED;
  }

  UUID getTunnelId() {
    return tunnelId;
  }

  boolean hasPeerFailed(ClusterView view) {
    return peer == null || hasBrokerEpochEnded(view, brokerId, peer.brokerEpoch());
  }

  /** A frozen or unreachable broker does not close its end. */
  void closeIfPeerFailed(ClusterView view) {
    if (hasPeerFailed(view)) {
      closeTunnel("it was fenced or removed");
    }
  }

  /** A request on another tunnel would overtake the calls that this one holds after its close. */
  boolean canBeReplaced() {
    return cancellation != null && !cancellation.holdsCalls();
  }

  /** Sends the queued requests on a channel that the peer has accepted. */
  void attachChannel(Channel openedChannel) {
    if (closed) {
      var _ = openedChannel.close();
      return;
    }
    channel = openedChannel;
    openedChannel.pipeline().addLast(this);
    writeRequests();
  }

  /**
   * As {@link PeerTransport#sendRequest}.
   *
   * @param isObsolete whether the request may fail before the peer has confirmed its cancellation
   */
  CompletableFuture<ByteBuf> sendRequest(
      ByteBuf request, long timeoutMs, boolean outlivesClient, BooleanSupplier isObsolete) {
    if (cancellation != null) {
      checkState(cancellation.holdsCalls(), "The tunnel to brokerId=%d has ended", brokerId);
      request.release();
      var response = new CompletableFuture<ByteBuf>();
      var error =
          new ForwardingException(
              "Forwarding to brokerId=%d failed: an earlier write had no response"
                  .formatted(brokerId),
              /* mayHaveExecuted= */ false);
      cancellation.holdCall(ALWAYS_OBSOLETE, () -> response.completeExceptionally(error));
      return response;
    }
    Future<?> timer =
        eventLoop.schedule(
            () -> closeTunnel("no response within timeoutMs=" + timeoutMs),
            timeoutMs,
            TimeUnit.MILLISECONDS);
    var call = new Call(new CompletableFuture<>(), timer, outlivesClient, isObsolete);
    calls.add(call);
    unsentRequests.add(request);
    writeRequests();
    return call.response();
  }

  /** As {@link PeerTransport#endWait}. */
  void endWait() {
    if (!closed) {
      // The size field, and then the API key, the version and the correlation id.
      unsentRequests.add(
          Unpooled.buffer(12).writeInt(8).writeShort(END_WAIT_API.id).writeShort(0).writeInt(0));
      writeRequests();
    }
  }

  /**
   * Closes the tunnel once all requests are sent, and those that outlive the client are answered.
   */
  void onClientClosed() {
    clientClosed = true;
    closeIfUnused();
  }

  /** Discards what the kernel has not delivered, and fails the unanswered requests in order. */
  void closeTunnel(String reason) {
    closeWithOption(reason, ChannelOption.SO_LINGER, 0);
  }

  private void closeWithOption(String reason, ChannelOption<Integer> option, int value) {
    if (closed) {
      return;
    }
    closed = true;
    loop.openTunnels().remove(this);
    if (channel != null && channel.isOpen()) {
      channel.config().setOption(option, value);
      var _ = channel.close();
    }
    ReferenceCountUtil.release(partialResponse);
    partialResponse = null;
    for (ArrayDeque<ByteBuf> buffers : List.of(unsentRequests, unprocessedInput)) {
      buffers.forEach(ByteBuf::release);
      buffers.clear();
    }
    var error =
        new ForwardingException(
            "Forwarding to brokerId=%d failed: %s".formatted(brokerId, reason),
            /* mayHaveExecuted= */ channel != null);
    cancellation =
        new TunnelCancellation(
            loop.networkLoop().getScheduler(),
            () ->
                loop.rpcClient()
                    .callMethod(
                        requireNonNull(peer).rpcAddress(),
                        CANCEL_METHOD,
                        tunnelId,
                        CANCEL_TIMEOUT_MS));
    while (!calls.isEmpty()) {
      BooleanSupplier isObsolete =
          channel == null ? ALWAYS_OBSOLETE : calls.getFirst().isObsolete();
      CompletableFuture<ByteBuf> response = removeOldestCall();
      cancellation.holdCall(isObsolete, () -> response.completeExceptionally(error));
    }
    cancellation.startCancellation();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closed) {
      ReferenceCountUtil.release(message);
      return;
    }
    unprocessedInput.add((ByteBuf) message);
    if (context.channel().config().isAutoRead()) {
      readResponses();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeTunnel("the connection was closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    // A write may fail within sendRequest, whose caller expects no callback of an earlier request.
    eventLoop.execute(() -> closeTunnel(error.toString()));
  }

  private void writeRequests() {
    if (channel != null) {
      while (!unsentRequests.isEmpty()) {
        var _ = channel.write(unsentRequests.removeFirst(), channel.voidPromise());
      }
      channel.flush();
      closeIfUnused();
    }
  }

  private void closeIfUnused() {
    if (clientClosed) {
      // The callback of a response may send a further request.
      eventLoop.execute(
          () -> {
            if (channel != null && calls.stream().noneMatch(Call::outlivesClient)) {
              closeWithOption(
                  "the client has disconnected",
                  EpollChannelOption.TCP_USER_TIMEOUT,
                  CLOSE_TIMEOUT_MS);
            }
          });
    }
  }

  private void readResponses() {
    boolean hasMemory = true;
    while (hasMemory && !unprocessedInput.isEmpty()) {
      ByteBuf input = unprocessedInput.getFirst();
      if (!input.isReadable()) {
        unprocessedInput.removeFirst().release();
      } else if (sizeFieldByteCount < Integer.BYTES) {
        sizeField = sizeField << Byte.SIZE | input.readUnsignedByte();
        sizeFieldByteCount++;
      } else {
        hasMemory = readResponseContent(input);
      }
    }
    requireNonNull(channel).config().setAutoRead(hasMemory);
    if (!hasMemory) {
      var _ = eventLoop.schedule(this::readResponses, MEMORY_RETRY_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** Returns false if the response waits for memory. */
  private boolean readResponseContent(ByteBuf input) {
    ByteBuf response =
        partialResponse != null ? partialResponse : allocator.tryAllocateBuffer(sizeField);
    if (response == null) {
      return false;
    }
    partialResponse = response;
    response.writeBytes(input, Math.min(input.readableBytes(), sizeField - response.writerIndex()));
    if (response.writerIndex() == sizeField) {
      partialResponse = null;
      sizeFieldByteCount = 0;
      removeOldestCall().complete(response);
      closeIfUnused();
    }
    return true;
  }

  private CompletableFuture<ByteBuf> removeOldestCall() {
    Call call = calls.removeFirst();
    call.timer().cancel(false);
    return call.response();
  }
}
