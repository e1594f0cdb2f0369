package io.tidelog.history.format;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;

/** The content of a block, which is copied from its source only while the object is being sent. */
public interface BlockPayload {
  /** Reads a payload from its start. */
  interface Cursor {
    /** Copies the next {@code length} bytes, which must exist. */
    void copyNext(byte[] target, int targetIndex, int length);
  }

  int getSizeBytes();

  /** Returns the size after decompression, which differs only if the payload is a zstd frame. */
  default int getDataSizeBytes() {
    return getSizeBytes();
  }

  Cursor openCursor();

  /** Returns this payload as the stored form of {@code dataSizeBytes}. */
  default BlockPayload withDataSize(int dataSizeBytes) {
    BlockPayload stored = this;
    return new BlockPayload() {
      @Override
      public int getSizeBytes() {
        return stored.getSizeBytes();
      }

      @Override
      public int getDataSizeBytes() {
        return dataSizeBytes;
      }

      @Override
      public Cursor openCursor() {
        return stored.openCursor();
      }
    };
  }

  static BlockPayload wrapBytes(byte[] bytes) {
    return new BlockPayload() {
      @Override
      public int getSizeBytes() {
        return bytes.length;
      }

      @Override
      public Cursor openCursor() {
        return ByteBuffer.wrap(bytes)::get;
      }
    };
  }

  /** Returns the readable bytes of {@code buffers}, which the caller keeps and releases. */
  static BlockPayload concatenateBuffers(List<ByteBuf> buffers) {
    int sizeBytes = buffers.stream().mapToInt(ByteBuf::readableBytes).sum();
    return new BlockPayload() {
      @Override
      public int getSizeBytes() {
        return sizeBytes;
      }

      @Override
      public Cursor openCursor() {
        Deque<ByteBuf> remaining =
            buffers.stream()
                .map(ByteBuf::duplicate)
                .collect(Collectors.toCollection(ArrayDeque::new));
        return (target, targetIndex, length) -> {
          for (int copied = 0; copied < length; ) {
            ByteBuf buffer = remaining.getFirst();
            int count = Math.min(length - copied, buffer.readableBytes());
            buffer.readBytes(target, targetIndex + copied, count);
            copied += count;
            if (!buffer.isReadable()) {
              remaining.removeFirst();
            }
          }
        };
      }
    };
  }
}
