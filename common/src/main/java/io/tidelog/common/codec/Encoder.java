package io.tidelog.common.codec;

import io.netty.buffer.ByteBuf;
import java.util.List;

/** The output of one encoding. Integers are zigzag varints. */
record Encoder(ByteBuf output, List<ByteBuf> attachments) {
  void writeLong(long value) {
    long remainingBits = (value << 1) ^ (value >> 63);
    while ((remainingBits & ~0x7FL) != 0) {
      output.writeByte((int) remainingBits | 0x80);
      remainingBits >>>= 7;
    }
    output.writeByte((int) remainingBits);
  }

  void writeBytes(byte[] bytes) {
    writeLong(bytes.length);
    output.writeBytes(bytes);
  }

  void writeAttachment(ByteBuf attachment) {
    writeLong(attachment.readableBytes());
    attachments.add(attachment);
  }
}
