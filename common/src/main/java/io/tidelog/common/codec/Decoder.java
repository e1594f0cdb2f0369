package io.tidelog.common.codec;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** The input of one decoding, and the limits that apply to it. */
final class Decoder {
  private static final int MAX_NESTING_DEPTH = 64;

  private final ByteBuf input;
  private final ByteBuf attachmentBytes;
  private final List<ByteBuf> attachments = new ArrayList<>();
  private int nestingDepth;

  Decoder(ByteBuf input, ByteBuf attachmentBytes) {
    this.input = input;
    this.attachmentBytes = attachmentBytes;
  }

  ByteBuf getInput() {
    return input;
  }

  long readLong() {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte nextByte = input.readByte();
      bits |= (nextByte & 0x7FL) << shift;
      if (nextByte >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new CodecException("A varint is longer than 10 bytes");
  }

  @CanIgnoreReturnValue
  int readInt(int min, int max) {
    long value = readLong();
    if (value < min || value > max) {
      throw new CodecException("value=" + value + " is outside [" + min + ", " + max + "]");
    }
    return (int) value;
  }

  int readInt() {
    return readInt(Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  boolean readBoolean() {
    return readInt(0, 1) == 1;
  }

  /** Reads an element count, which cannot exceed the number of remaining bytes. */
  int readCount() {
    return readInt(0, input.readableBytes());
  }

  byte[] readBytes() {
    byte[] bytes = new byte[readCount()];
    input.readBytes(bytes);
    return bytes;
  }

  ByteBuf readAttachment() {
    ByteBuf attachment = attachmentBytes.readSlice(readInt(0, attachmentBytes.readableBytes()));
    attachments.add(attachment);
    return attachment;
  }

  void enterRecord() {
    if (++nestingDepth > MAX_NESTING_DEPTH) {
      throw new CodecException("Records are nested deeper than " + MAX_NESTING_DEPTH);
    }
  }

  void exitRecord() {
    nestingDepth--;
  }

  /** Rejects trailing bytes. Attachments are retained only now, so that a failure leaks none. */
  void finishDecoding() {
    int trailingBytes = input.readableBytes() + attachmentBytes.readableBytes();
    if (trailingBytes > 0) {
      throw new CodecException("The input has trailingBytes=" + trailingBytes);
    }
    attachments.forEach(ByteBuf::retain);
  }
}
