package io.tidelog.common.codec;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** The output of one encoding. */
final class Encoder {
  /** Holds a whole volume request, so that a WAL write costs one copy of a few bytes. */
  private static final int BUFFER_SIZE_BYTES = 256;

  private final CodedOutputStream output;
  private final List<ByteBuf> attachments;
  private long attachmentPosition;
  private int requiredLevel = FeatureLevel.INITIAL;

  Encoder(OutputStream stream, List<ByteBuf> attachments) {
    output = CodedOutputStream.newInstance(stream, BUFFER_SIZE_BYTES);
    this.attachments = attachments;
  }

  CodedOutputStream getOutput() {
    return output;
  }

  int getRequiredLevel() {
    return requiredLevel;
  }

  void requireLevel(int level) {
    requiredLevel = Math.max(requiredLevel, level);
  }

  void writeField(int fieldNumber, ValueCodec codec, Object value) throws IOException {
    int wireType = codec.getWireType();
    output.writeTag(fieldNumber, wireType);
    codec.writeValue(this, value);
    if (wireType == WireFormat.WIRETYPE_START_GROUP) {
      output.writeTag(fieldNumber, WireFormat.WIRETYPE_END_GROUP);
    }
  }

  /** Writes the position as well as the size, so that a reader can skip earlier attachments. */
  void writeAttachment(ByteBuf attachment) throws IOException {
    output.writeUInt64NoTag(attachmentPosition << Integer.SIZE | attachment.readableBytes());
    attachmentPosition += attachment.readableBytes();
    attachments.add(attachment);
  }
}
