package io.tidelog.broker.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Bounds the memory of a connection until it has authenticated, when this handler is removed. It
 * must be first in the pipeline before the first read. Confined to the channel's event loop.
 */
final class HandshakeInputLimiter extends ChannelDuplexHandler {
  /** A decoder retains a whole read buffer for as long as it needs one byte of it. */
  static final int READ_BUFFER_BYTES = 2 << 10;

  /** Up to this size, kafka.max.connections bounds the memory of all handshakes. */
  static final int SMALL_HANDSHAKE_BYTES = 4 << 10;

  /**
   * Reading pauses at this size until the TLS handshake completes or times out. The bytes may be a
   * valid request, which a TLS 1.3 client sends while its certificate is being verified.
   */
  static final int MAX_TLS_HANDSHAKE_BYTES = 32 << 10;

  private final Runnable onLargeHandshake;
  private long receivedBytes;
  private boolean paused;
  private boolean removed;

  /** Runs {@code onLargeHandshake} once, when the input exceeds {@link #SMALL_HANDSHAKE_BYTES}. */
  HandshakeInputLimiter(Runnable onLargeHandshake) {
    this.onLargeHandshake = onLargeHandshake;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    // A channel keeps its first handle, so the allocator cannot be replaced after the handshake.
    RecvByteBufAllocator allocator = context.channel().config().getRecvByteBufAllocator();
    context
        .channel()
        .config()
        .setRecvByteBufAllocator(
            () ->
                new ReadBufferHandle((RecvByteBufAllocator.ExtendedHandle) allocator.newHandle()));
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    removed = true;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    boolean wasSmall = receivedBytes <= SMALL_HANDSHAKE_BYTES;
    receivedBytes += ((ByteBuf) message).readableBytes();
    if (wasSmall && receivedBytes > SMALL_HANDSHAKE_BYTES) {
      onLargeHandshake.run();
    }
    context.fireChannelRead(message);
    if (receivedBytes >= MAX_TLS_HANDSHAKE_BYTES && !paused) {
      SslHandler tls = context.pipeline().get(SslHandler.class);
      if (tls != null && !tls.handshakeFuture().isDone()) {
        setPaused(context, true);
        tls.handshakeFuture().addListener(_ -> setPaused(context, false));
      }
    }
  }

  /** The TLS handler requests reads during its handshake even without auto-read. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!paused) {
      context.read();
    }
  }

  private void setPaused(ChannelHandlerContext context, boolean paused) {
    this.paused = paused;
    context.channel().config().setAutoRead(!paused);
  }

  private final class ReadBufferHandle extends RecvByteBufAllocator.DelegatingHandle
      implements RecvByteBufAllocator.ExtendedHandle {
    private final RecvByteBufAllocator.ExtendedHandle handle;

    ReadBufferHandle(RecvByteBufAllocator.ExtendedHandle handle) {
      super(handle);
      this.handle = handle;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return removed ? super.allocate(allocator) : allocator.ioBuffer(READ_BUFFER_BYTES);
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
      return handle.continueReading(hasMoreData);
    }
  }
}
