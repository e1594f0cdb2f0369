package io.tidelog.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.IovArray;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Sends the frames of one connection. Each WAL commit is one, so a frame goes straight to the
 * socket unless TLS or unsent bytes need the channel's pipeline. Confined to the channel's loop.
 */
final class FrameWriter {
  private static final FastThreadLocal<IovArray> VECTORS =
      new FastThreadLocal<>() {
        @Override
        protected IovArray initialValue() {
          return new IovArray(2);
        }

        @Override
        protected void onRemoval(IovArray vectors) {
          vectors.release();
        }
      };

  private final Channel channel;
  private final @Nullable FileDescriptor socket;

  /** The channel's pipeline already has its TLS handler, if any. */
  FrameWriter(Channel channel) {
    this.channel = channel;
    socket =
        channel instanceof EpollSocketChannel epollChannel
                && channel.pipeline().get(SslHandler.class) == null
            ? epollChannel.fd()
            : null;
  }

  /** Sends {@code frame} with one gathering write, and releases it. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  void writeFrame(Frame frame) {
    if (socket != null && canBypassPipeline(frame) && tryWriteSocket(socket, frame)) {
      frame.releaseBuffers();
      return;
    }
    channel.write(frame.head(), channel.voidPromise());
    for (ByteBuf attachment : frame.attachments()) {
      channel.write(attachment, channel.voidPromise());
    }
    channel.flush();
  }

  private boolean canBypassPipeline(Frame frame) {
    // A channel that is closing has no outbound buffer.
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent != null
        && unsent.totalPendingWriteBytes() == 0
        && channel.isOpen()
        && frame.head().hasMemoryAddress()
        && (frame.attachments().isEmpty()
            || (frame.attachments().size() == 1
                && frame.attachments().getFirst().hasMemoryAddress()));
  }

  /** Returns whether the socket accepted the whole frame, and otherwise skips the sent part. */
  private static boolean tryWriteSocket(FileDescriptor socket, Frame frame) {
    ByteBuf head = frame.head();
    ByteBuf attachment = frame.attachments().isEmpty() ? null : frame.attachments().getFirst();
    IovArray vectors = VECTORS.get();
    vectors.clear();
    vectors.add(head, head.readerIndex(), head.readableBytes());
    if (attachment != null) {
      vectors.add(attachment, attachment.readerIndex(), attachment.readableBytes());
    }
    int sentBytes;
    try {
      sentBytes = (int) socket.writevAddresses(vectors.memoryAddress(0), vectors.count());
    } catch (IOException _) {
      // The channel's own write fails too, and closes it.
      return false;
    }
    if (sentBytes == frame.sizeBytes()) {
      return true;
    }
    int headBytes = Math.min(sentBytes, head.readableBytes());
    head.skipBytes(headBytes);
    if (attachment != null) {
      attachment.skipBytes(sentBytes - headBytes);
    }
    return false;
  }
}
