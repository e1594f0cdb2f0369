package io.tidelog.history.format;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A finished object, whose bytes are generated from its payloads for each attempt to write it. */
public final class ObjectContent {
  /** A null {@code location} marks stored bytes that are copied without a new trailer. */
  record Block(@Nullable BlockLocation location, BlockPayload payload) {}

  private final UsageEntry usage;
  private final ObjectFooter.Kind kind;
  private final byte[] header;
  private final List<Block> blocks;
  private final byte[] suffix;

  ObjectContent(
      UsageEntry usage, ObjectFooter.Kind kind, byte[] header, List<Block> blocks, byte[] suffix) {
    this.header = header;
    this.usage = usage;
    this.kind = kind;
    this.blocks = blocks;
    this.suffix = suffix;
  }

  /** Returns the object's id and size, with every block but the footer counted as live. */
  public UsageEntry getUsage() {
    return usage;
  }

  public HistoryCommand.NewObject describeObject() {
    return new HistoryCommand.NewObject(
        usage.objectId(),
        Math.toIntExact(usage.sizeBytes()),
        kind == ObjectFooter.Kind.STAGED_DATA,
        Math.toIntExact(usage.liveBytes()));
  }

  /** Returns the size of the compressed blocks, which are on the heap. */
  public long computeCompressedBytes() {
    return blocks.stream()
        .map(Block::payload)
        .filter(payload -> payload.getDataSizeBytes() != payload.getSizeBytes())
        .mapToLong(BlockPayload::getSizeBytes)
        .sum();
  }

  public Body openBody() {
    return openBody(() -> Long.MAX_VALUE);
  }

  /** See {@link ObjectStore.ObjectBody#getMaxBytesPerSecond} for {@code rateLimit}. */
  public Body openBody(LongSupplier rateLimit) {
    return new Body(rateLimit);
  }

  /**
   * The body of one PUT. A PUT that timed out may still be sending when its payloads' memory is
   * reused, and would then replace the object with other bytes under valid checksums. So each
   * attempt ends with {@link #revokeAccess}, after which its streams fail.
   */
  public final class Body implements ObjectStore.ObjectBody {
    @GuardedBy("this")
    private boolean revoked;

    private final LongSupplier rateLimit;

    private volatile Runnable readListener = () -> {};

    private Body(LongSupplier rateLimit) {
      this.rateLimit = rateLimit;
    }

    @Override
    public long getMaxBytesPerSecond() {
      return rateLimit.getAsLong();
    }

    @Override
    public long getSizeBytes() {
      return usage.sizeBytes();
    }

    /** {@code listener} runs before each read from one of the streams. */
    public void setReadListener(Runnable listener) {
      readListener = listener;
    }

    public ObjectFooter.Kind getKind() {
      return kind;
    }

    @Override
    public InputStream openStream() {
      var encoder = new BlockEncoder();
      return new InputStream() {
        @Override
        public int read() throws IOException {
          byte[] single = new byte[1];
          return read(single, 0, 1) < 0 ? -1 : single[0] & 0xFF;
        }

        @Override
        public int read(byte[] target, int targetIndex, int length) throws IOException {
          readListener.run();
          synchronized (Body.this) {
            if (revoked) {
              throw new IOException("The PUT of " + usage.objectId() + " has ended");
            }
            int count = encoder.copyNext(target, targetIndex, length);
            return count == 0 && length > 0 ? -1 : count;
          }
        }
      };
    }

    public synchronized void revokeAccess() {
      revoked = true;
    }
  }

  /** Produces the header, each payload and its trailer, and then the suffix. */
  private final class BlockEncoder {
    private int nextBlockIndex;
    private BlockPayload.Cursor cursor = BlockPayload.wrapBytes(header).openCursor();
    private int remainingBytes = header.length;

    /** The checksum of the payload being read, or null while a trailer or the suffix is. */
    private @Nullable CRC32C checksum;

    int copyNext(byte[] target, int targetIndex, int length) {
      int copied = 0;
      while (copied < length && (remainingBytes > 0 || openNextPart())) {
        int count = Math.min(length - copied, remainingBytes);
        cursor.copyNext(target, targetIndex + copied, count);
        if (checksum != null) {
          checksum.update(target, targetIndex + copied, count);
        }
        remainingBytes -= count;
        copied += count;
      }
      return copied;
    }

    private boolean openNextPart() {
      if (nextBlockIndex > blocks.size()) {
        return false;
      }
      BlockPayload part;
      if (checksum != null) {
        part =
            BlockPayload.wrapBytes(
                Blocks.createTrailer(blocks.get(nextBlockIndex - 1).payload(), checksum));
        checksum = null;
      } else if (nextBlockIndex < blocks.size()) {
        Block block = blocks.get(nextBlockIndex++);
        part = block.payload();
        checksum = block.location() == null ? null : Blocks.startChecksum(block.location());
      } else {
        nextBlockIndex++;
        part = BlockPayload.wrapBytes(suffix);
      }
      cursor = part.openCursor();
      remainingBytes = part.getSizeBytes();
      return true;
    }
  }
}
