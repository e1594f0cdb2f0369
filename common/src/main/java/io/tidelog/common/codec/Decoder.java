package io.tidelog.common.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The input of one decoding, and the limits that apply to it. */
final class Decoder {
  /** The result of {@link #readFieldNumber} at the end of a group or of the input. */
  static final int NO_FIELD = 0;

  private static final int MAX_NESTING_DEPTH = 64;

  private final CodedInputStream input;
  private final ByteBuf attachmentBytes;
  private final List<ByteBuf> attachments = new ArrayList<>();
  private int nestingDepth;

  Decoder(CodedInputStream input, ByteBuf attachmentBytes) {
    this.input = input;
    this.attachmentBytes = attachmentBytes;
  }

  CodedInputStream getInput() {
    return input;
  }

  /** Advances to the next field, which the caller then reads or skips. */
  int readFieldNumber() throws IOException {
    int tag = input.readTag();
    return WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_END_GROUP
        ? NO_FIELD
        : WireFormat.getTagFieldNumber(tag);
  }

  Object readField(ValueCodec codec) throws IOException {
    int tag = input.getLastTag();
    int wireType = WireFormat.getTagWireType(tag);
    if (wireType != codec.getWireType()) {
      throw new CodecException(
          "fieldNumber=%d has wireType=%d, expected %d"
              .formatted(WireFormat.getTagFieldNumber(tag), wireType, codec.getWireType()));
    }
    if (wireType != WireFormat.WIRETYPE_START_GROUP) {
      return codec.readValue(this);
    }
    if (++nestingDepth > MAX_NESTING_DEPTH) {
      throw new CodecException("Records are nested deeper than " + MAX_NESTING_DEPTH);
    }
    Object value = codec.readValue(this);
    input.checkLastTagWas(tag - wireType + WireFormat.WIRETYPE_END_GROUP);
    nestingDepth--;
    return value;
  }

  void skipField() throws IOException {
    input.skipField(input.getLastTag());
  }

  int readInt(int min, int max) throws IOException {
    long value = input.readSInt64();
    if (value < min || value > max) {
      throw new CodecException("value=" + value + " is outside [" + min + ", " + max + "]");
    }
    return (int) value;
  }

  ByteBuf readAttachment() throws IOException {
    long bits = input.readUInt64();
    long position = bits >>> Integer.SIZE;
    long sizeBytes = Integer.toUnsignedLong((int) bits);
    if (position + sizeBytes > attachmentBytes.readableBytes()) {
      throw new CodecException(
          "An attachment at position=%d with sizeBytes=%d exceeds the frame"
              .formatted(position, sizeBytes));
    }
    ByteBuf attachment =
        attachmentBytes.slice(attachmentBytes.readerIndex() + (int) position, (int) sizeBytes);
    attachments.add(attachment);
    return attachment;
  }

  /** Rejects trailing bytes. Attachments are retained only now, so that a failure leaks none. */
  void finishDecoding() throws IOException {
    if (!input.isAtEnd()) {
      throw new CodecException("The input continues after position=" + input.getTotalBytesRead());
    }
    attachments.forEach(ByteBuf::retain);
  }
}
