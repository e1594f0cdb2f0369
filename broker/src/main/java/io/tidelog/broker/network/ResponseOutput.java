package io.tidelog.broker.network;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.tidelog.broker.protocol.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the ready responses of one connection, so that they leave in one system call. Confined
 * to the connection's event loop.
 */
public final class ResponseOutput {
  /** Bytes that belong before the byte at {@code index} of the writer's buffer. */
  public record Insertion(int index, ByteBuf bytes) {}

  private final Channel channel;
  private final MemoryBudget memory;
  private final Runnable onDrained;
  private final WireWriter writer = new WireWriter();
  private @Nullable ByteBuf buffer;
  private @Nullable ChannelFuture lastWrite;
  private long queuedBytes;
  private boolean draining;
  private long drainStartNs;

  ResponseOutput(Channel channel, MemoryBudget memory, Runnable onDrained) {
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
   * copy. Takes ownership of their bytes.
   */
  public void insertBytes(List<Insertion> insertions) {
    ByteBuf collected = requireNonNull(buffer);
    for (Insertion insertion : insertions) {
      queueWrite(collected.readRetainedSlice(insertion.index() - collected.readerIndex()));
      queueWrite(insertion.bytes());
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

  long getDrainStartNs() {
    return drainStartNs;
  }

  void flushResponses() {
    queueBuffer();
    ChannelFuture write = lastWrite;
    if (write == null) {
      return;
    }
    long sizeBytes = queuedBytes;
    lastWrite = null;
    queuedBytes = 0;
    channel.flush();
    if (!write.isDone()) {
      draining = true;
      drainStartNs = System.nanoTime();
      memory.addUsage(sizeBytes);
      write.addListener(
          _ -> {
            draining = false;
            memory.addUsage(-sizeBytes);
            onDrained.run();
          });
    }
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
