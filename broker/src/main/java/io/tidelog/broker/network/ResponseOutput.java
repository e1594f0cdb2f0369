package io.tidelog.broker.network;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.log.api.CachedSegment;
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

  private final Channel channel;
  private final MemoryBudget memory;
  private final boolean encrypted;
  private final Runnable onDrained;
  private final WireWriter writer = new WireWriter();
  private final Set<CachedSegment> pinnedSegments = new HashSet<>();
  private @Nullable ByteBuf buffer;
  private @Nullable ChannelFuture lastWrite;
  private long queuedBytes;

  /** The part of queuedBytes that is in the hot cache, and takes no memory of its own. */
  private long queuedCacheBytes;

  private boolean draining;
  private long drainStartNs;

  ResponseOutput(Channel channel, MemoryBudget memory, boolean encrypted, Runnable onDrained) {
    this.encrypted = encrypted;
    this.channel = channel;
    this.memory = memory;
    this.onDrained = onDrained;
  }

  /** Returns a writer at the end of the collected responses. The buffer grows as needed. */
  public WireWriter getWriter(boolean flexible, int expectedSizeBytes) {
    if (buffer == null) {
      buffer = channel.alloc().ioBuffer(expectedSizeBytes);
    }
    writer.wrapBuffer(buffer, flexible);
    return writer;
  }

  /**
   * Completes the collected responses with {@code insertions}, which are in index order, without a
   * copy. Retains their bytes until they are sent.
   */
  public void insertBytes(List<Insertion> insertions) {
    ByteBuf collected = requireNonNull(buffer);
    for (Insertion insertion : insertions) {
      queueWrite(collected.readRetainedSlice(insertion.index() - collected.readerIndex()));
      queueWrite(insertion.bytes().retain());
      // TLS copies the bytes when they are flushed.
      if (insertion.segment() != null && !encrypted) {
        pinnedSegments.add(insertion.segment());
        queuedCacheBytes += insertion.bytes().capacity();
      }
    }
    queueBuffer();
  }

  /** Appends a complete response without a copy, and takes ownership of it. */
  void addResponse(ByteBuf response) {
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
    queueBuffer();
    ChannelFuture write = lastWrite;
    if (write == null) {
      return 0;
    }
    long sentBytes = queuedBytes;
    long sizeBytes = queuedBytes - queuedCacheBytes;
    queuedCacheBytes = 0;
    lastWrite = null;
    queuedBytes = 0;
    channel.flush();
    if (write.isDone()) {
      pinnedSegments.clear();
    } else {
      draining = true;
      drainStartNs = System.nanoTime();
      memory.addUsage(sizeBytes);
      write.addListener(
          _ -> {
            draining = false;
            pinnedSegments.clear();
            memory.addUsage(-sizeBytes);
            onDrained.run();
          });
    }
    return sentBytes;
  }

  /** Drops the responses that have not been flushed, the last of which may be incomplete. */
  void discardResponses() {
    if (buffer != null) {
      buffer.release();
      buffer = null;
    }
  }

  private void queueBuffer() {
    ByteBuf collected = buffer;
    if (collected != null && collected.isReadable()) {
      buffer = null;
      queueWrite(collected);
    } else {
      discardResponses();
    }
  }

  private void queueWrite(ByteBuf bytes) {
    queuedBytes += bytes.capacity();
    lastWrite = channel.write(bytes);
  }
}
