package io.tidelog.broker.network;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollChannelOption;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.log.api.CachedSegment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the ready responses of one connection, so that they leave in one system call. Confined
 * to the connection's event loop.
 */
public final class ResponseOutput {
  /**
   * Bytes that belong before the byte at {@code index} of the writer's buffer.
   *
   * @param segment the owner of {@code bytes}, if they are in the hot cache
   */
  public record Insertion(int index, ByteBuf bytes, @Nullable CachedSegment segment) {}

  /** What the kernel may hold for the large responses that the clients of one loop do not read. */
  private static final int MAX_UNSENT_KERNEL_BYTES = 64 << 20;

  private static final int MIN_UNSENT_LIMIT_BYTES = 32 << 10;
  private static final int LARGE_RESPONSE_BYTES = 512 << 10;

  private final Channel channel;
  private final ByteBufAllocator allocator;
  private final MemoryBudget memory;
  private final Connection connection;
  private final Set<CachedSegment> pinnedSegments = new HashSet<>();
  private @Nullable ByteBuf buffer;
  private @Nullable ChannelFuture lastWrite;
  private long queuedBytes;

  /** The part of queuedBytes that is in the hot cache, and takes no memory of its own. */
  private long queuedCacheBytes;

  private boolean draining;
  private long drainStartNs;
  private int unsentLimitBytes;

  ResponseOutput(Connection connection, Channel channel, MemoryBudget memory) {
    this.connection = connection;
    allocator = channel.alloc();
    this.channel = channel;
    this.memory = memory;
  }

  /** Returns a writer at the end of the collected responses. The buffer grows as needed. */
  public WireWriter getWriter(boolean flexible) {
    SharedBuffers shared = connection.getLoop().getSharedBuffers();
    if (buffer == null) {
      buffer = shared.takeWriteBuffer(allocator);
    }
    shared.writer.wrapBuffer(buffer, flexible);
    return shared.writer;
  }

  /**
   * Completes the collected responses with {@code insertions}, which are in index order, without a
   * copy. Retains their bytes until they are sent.
   */
  public void insertBytes(List<Insertion> insertions) {
    ByteBuf collected = detachBuffer();
    for (Insertion insertion : insertions) {
      queueWrite(collected.readRetainedSlice(insertion.index() - collected.readerIndex()));
      queueWrite(insertion.bytes().retain());
      // TLS copies the bytes when they are flushed.
      if (insertion.segment() != null && !connection.isEncrypted()) {
        pinnedSegments.add(insertion.segment());
        queuedCacheBytes += insertion.bytes().capacity();
      }
    }
    queueWrite(collected);
  }

  /** Appends a complete response without a copy, and takes ownership of it. */
  public void addResponse(ByteBuf response) {
    queueBuffer();
    queueWrite(response);
  }

  /** Returns whether the socket has not yet accepted all bytes of the last flush. */
  boolean isDraining() {
    return draining;
  }

  /** Returns whether unsent bytes hold memory that others lack. */
  boolean isHoldingScarceMemory() {
    return memory.isExhausted()
        || pinnedSegments.stream().anyMatch(CachedSegment::isReleaseRequested);
  }

  long getDrainStartNs() {
    return drainStartNs;
  }

  /** Returns the size of what it flushed. */
  long flushResponses() {
    long sentBytes = queuedBytes + (buffer == null ? 0 : buffer.readableBytes());
    if (sentBytes > LARGE_RESPONSE_BYTES) {
      limitUnsentBytes();
    }
    DirectSocket socket = connection.getReader().getSocket();
    if (buffer != null && socket != null && lastWrite == null) {
      try {
        socket.sendBytes(buffer);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    queueBuffer();
    ChannelFuture write = lastWrite;
    if (write == null) {
      return sentBytes;
    }
    long sizeBytes = queuedBytes - queuedCacheBytes;
    queuedCacheBytes = 0;
    lastWrite = null;
    queuedBytes = 0;
    channel.flush();
    if (write.isDone()) {
      pinnedSegments.clear();
    } else {
      draining = true;
      drainStartNs = connection.getTimeNs();
      memory.addUsage(sizeBytes);
      write.addListener(
          _ -> {
            draining = false;
            pinnedSegments.clear();
            memory.addUsage(-sizeBytes);
            connection.wakeUp();
          });
    }
    return sentBytes;
  }

  /** Drops the responses that have not been flushed, the last of which may be incomplete. */
  void discardResponses() {
    if (buffer != null) {
      connection.getLoop().getSharedBuffers().recycleWriteBuffer(buffer);
      buffer = null;
    }
  }

  /** Without a limit, the kernel copies up to 4 MB for each client that does not read. */
  private void limitUnsentBytes() {
    int limitBytes =
        Math.max(
            MIN_UNSENT_LIMIT_BYTES,
            Integer.highestOneBit(
                MAX_UNSENT_KERNEL_BYTES / Math.max(1, connection.getLoop().getConnectionCount())));
    if (limitBytes != unsentLimitBytes && channel.isOpen()) {
      unsentLimitBytes = limitBytes;
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) limitBytes);
    }
  }

  private void queueBuffer() {
    if (buffer != null && buffer.isReadable()) {
      queueWrite(detachBuffer());
    } else {
      discardResponses();
    }
  }

  /** Returns the unsent bytes, in a buffer that is not much larger than they are. */
  private ByteBuf detachBuffer() {
    ByteBuf collected = requireNonNull(buffer);
    if (collected.readableBytes() > collected.capacity() / 2) {
      buffer = null;
      return collected;
    }
    ByteBuf copy = allocator.directBuffer(collected.readableBytes()).writeBytes(collected);
    discardResponses();
    return copy;
  }

  private void queueWrite(ByteBuf bytes) {
    queuedBytes += bytes.capacity();
    lastWrite = channel.write(bytes);
  }
}
