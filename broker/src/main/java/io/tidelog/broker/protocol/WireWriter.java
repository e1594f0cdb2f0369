package io.tidelog.broker.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Appends Kafka's primitive types to a buffer. Reusable and not thread-safe. */
public final class WireWriter {
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private boolean flexible;

  public void wrapBuffer(ByteBuf buffer, boolean flexible) {
    this.buffer = buffer;
    this.flexible = flexible;
  }

  /** Returns the buffer, to which callers write fixed-size fields directly. */
  public ByteBuf getBuffer() {
    return buffer;
  }

  /**
   * Makes room for {@code maxBytes}, and returns the address at which to write them. It is valid
   * until {@link #advanceTo}, which must precede any other write.
   */
  public long reserveBytes(int maxBytes) {
    return buffer.ensureWritable(maxBytes).memoryAddress() + buffer.writerIndex();
  }

  /** Ends the bytes that were written after {@link #reserveBytes} at {@code endAddress}. */
  public void advanceTo(long endAddress) {
    buffer.writerIndex((int) (endAddress - buffer.memoryAddress()));
  }

  /** Writes a response's size field and header, and returns the index for {@link #endResponse}. */
  public int beginResponse(int correlationId) {
    int startIndex = buffer.writerIndex();
    buffer.writeInt(0).writeInt(correlationId);
    writeTaggedFieldCount(0);
    return startIndex;
  }

  public void endResponse(int startIndex) {
    buffer.setInt(startIndex, buffer.writerIndex() - startIndex - Integer.BYTES);
  }

  /** Writes the length of an array or of bytes; -1 means null. */
  public void writeLength(int length) {
    if (flexible) {
      writeUnsignedVarint(length + 1);
    } else {
      buffer.writeInt(length);
    }
  }

  /** Reserves 4 bytes for a length that is not yet known, and returns their index. */
  public int reserveLength() {
    buffer.writeInt(0);
    return buffer.writerIndex() - Integer.BYTES;
  }

  /** Fills a reserved length below 2^28. A varint is padded with continuation bits to 4 bytes. */
  public void setLength(int index, int length) {
    if (flexible) {
      int value = length + 1;
      buffer.setIntLE(
          index,
          0x808080
              | (value & 0x7f)
              | (value << 1 & 0x7f00)
              | (value << 2 & 0x7f0000)
              | (value << 3 & 0x7f000000));
    } else {
      buffer.setInt(index, length);
    }
  }

  public void writeString(@Nullable String text) {
    if (text == null) {
      writeStringLength(-1);
    } else {
      writeUtf8String(text.getBytes(StandardCharsets.UTF_8));
    }
  }

  public void writeUtf8String(byte[] utf8) {
    writeStringLength(utf8.length);
    buffer.writeBytes(utf8);
  }

  /** Ends a structure of a flexible version; the tagged fields, if any, follow. */
  public void writeTaggedFieldCount(int count) {
    if (flexible) {
      writeUnsignedVarint(count);
    }
  }

  public void writeUnsignedVarint(int value) {
    int remaining = value;
    for (; (remaining & ~0x7f) != 0; remaining >>>= 7) {
      buffer.writeByte(remaining | 0x80);
    }
    buffer.writeByte(remaining);
  }

  private void writeStringLength(int length) {
    if (flexible) {
      writeUnsignedVarint(length + 1);
    } else {
      buffer.writeShort(length);
    }
  }
}
