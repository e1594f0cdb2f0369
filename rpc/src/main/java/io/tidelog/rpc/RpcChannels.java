package io.tidelog.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.Map;

/** The socket options and protocol handlers that both ends of a connection share. */
final class RpcChannels {
  /**
   * The bound on the bytes that a server queues for one connection in either direction, plus one
   * frame.
   */
  static final int MAX_SERVER_QUEUED_BYTES = 64 << 20;

  /** The same for a client. It holds a WAL's largest batch beside its unconfirmed segments. */
  static final int MAX_CLIENT_QUEUED_BYTES = 160 << 20;

  /** The memory that is charged to a queued call in addition to its frame. */
  static final int CALL_OVERHEAD_BYTES = 1024;

  private static final int KEEPALIVE_PERIOD_SECONDS = 2;

  /** A node may have thousands of idle upgraded channels. */
  private static final int UPGRADED_KEEPALIVE_IDLE_SECONDS = 30;

  /** Ends TCP's exponential backoff, so that calls resume soon after a partition heals. */
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MS = 5000;

  private RpcChannels() {}

  static void configureChannel(Channel channel, Handshake handshake, int maxQueuedBytes) {
    channel
        .config()
        .setOptions(
            Map.of(
                ChannelOption.TCP_NODELAY, true,
                ChannelOption.SO_KEEPALIVE, true,
                EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_PERIOD_SECONDS,
                EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_PERIOD_SECONDS,
                EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MS));
    channel
        .config()
        .setRecvByteBufAllocator(new ReadBuffers(channel.pipeline().get(SslHandler.class) == null))
        .setWriteBufferWaterMark(new WriteBufferWaterMark(maxQueuedBytes / 2, maxQueuedBytes));
    channel.pipeline().addLast(new FrameDecoder(Handshake.MAX_FRAME_SIZE_BYTES), handshake);
  }

  /** Leaves only TLS in the pipeline of an authenticated channel. Runs on its event loop. */
  static void removeRpcHandlers(Channel channel, ChannelHandler connection) {
    channel.pipeline().remove(connection).remove(FrameDecoder.class);
    // The timeout for unacknowledged data would also close a channel whose reader applies
    // backpressure.
    channel
        .config()
        .setOptions(
            Map.of(
                EpollChannelOption.TCP_KEEPIDLE,
                UPGRADED_KEEPALIVE_IDLE_SECONDS,
                EpollChannelOption.TCP_USER_TIMEOUT,
                0));
  }

  /** Adapts its size to the recent reads. TLS would copy a buffer that it does not own alone. */
  private static final class ReadBuffers extends AdaptiveRecvByteBufAllocator {
    private static final int MIN_SIZE_BYTES = 8192;
    private static final ReusedBuffer SMALL_BUFFERS = new ReusedBuffer(MIN_SIZE_BYTES);

    private final boolean reusesBuffers;

    ReadBuffers(boolean reusesBuffers) {
      super(MIN_SIZE_BYTES, MIN_SIZE_BYTES, 1 << 20);
      this.reusesBuffers = reusesBuffers;
    }

    @Override
    @SuppressWarnings("deprecation") // The interface returns this type.
    public Handle newHandle() {
      return reusesBuffers
          ? new ReusingHandle((ExtendedHandle) super.newHandle())
          : super.newHandle();
    }

    private static final class ReusingHandle extends DelegatingHandle implements ExtendedHandle {
      private final ExtendedHandle adaptive;

      ReusingHandle(ExtendedHandle adaptive) {
        super(adaptive);
        this.adaptive = adaptive;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return guess() == MIN_SIZE_BYTES ? SMALL_BUFFERS.retainBuffer() : super.allocate(allocator);
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
        return adaptive.continueReading(hasMoreData);
      }
    }
  }
}
