package io.tidelog.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Splits the input into size-prefixed frames. A frame within one read is passed on as a slice; any
 * other is copied once into a buffer of its exact size, where a cumulating decoder would copy a
 * large frame repeatedly.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  private int maxFrameSizeBytes;
  private int sizeField;
  private int sizeFieldByteCount;
  private @Nullable ByteBuf partialFrame;

  FrameDecoder(int maxFrameSizeBytes) {
    this.maxFrameSizeBytes = maxFrameSizeBytes;
  }

  void setMaxFrameSizeBytes(int maxFrameSizeBytes) {
    this.maxFrameSizeBytes = maxFrameSizeBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    try {
      while (input.isReadable() && context.channel().isOpen()) {
        if (sizeFieldByteCount < Integer.BYTES) {
          sizeField = sizeField << Byte.SIZE | input.readUnsignedByte();
          sizeFieldByteCount++;
        } else {
          readFrameContent(context, input);
        }
      }
    } finally {
      input.release();
    }
  }

  private void readFrameContent(ChannelHandlerContext context, ByteBuf input) {
    if (partialFrame == null) {
      if (sizeField <= 0 || sizeField > maxFrameSizeBytes) {
        throw new TooLongFrameException(
            "frameSizeBytes=%d is outside [1, %d]".formatted(sizeField, maxFrameSizeBytes));
      }
      if (input.readableBytes() >= sizeField) {
        emitFrame(context, input.readRetainedSlice(sizeField));
        return;
      }
      partialFrame = context.alloc().ioBuffer(sizeField, sizeField);
    }
    partialFrame.writeBytes(
        input, Math.min(input.readableBytes(), partialFrame.maxWritableBytes()));
    if (partialFrame.maxWritableBytes() == 0) {
      emitFrame(context, partialFrame);
    }
  }

  private void emitFrame(ChannelHandlerContext context, ByteBuf frame) {
    partialFrame = null;
    sizeFieldByteCount = 0;
    context.fireChannelRead(frame);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }
}
