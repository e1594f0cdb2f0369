package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * The received bytes of one connection. Sockets are read into a buffer that the event loop shares,
 * where complete requests are processed in place. Only what remains is copied to the connection's
 * pending input, which grows with the bytes that arrive and not with the size that a request
 * announces. Confined to the connection's event loop.
 */
@SuppressWarnings("ReferenceEquality") // Buffers are compared by identity, not by content.
final class RequestInput {
  /** A pending input up to this size needs no permission, so that small requests always proceed. */
  static final int SMALL_BUFFER_BYTES = 16 << 10;

  private static final int GROWTH_FACTOR = 4;

  /** Room for the bytes that TLS delivers together with the end of a request. */
  private static final int TRAILING_BYTES = 512 << 10;

  private final ByteBufAllocator allocator;
  private MemoryBudget memory;
  private @Nullable ByteBuf pendingInput;
  private int accountedBytes;
  private boolean grownWithoutPermission;

  /** Whether the next request has been granted memory beyond {@link #SMALL_BUFFER_BYTES}. */
  private boolean memoryGranted;

  RequestInput(MemoryBudget memory, ByteBufAllocator allocator) {

    this.memory = memory;
    this.allocator = allocator;
  }

  /** Charges the pending input to {@code budget} instead of the current one. */
  void setMemory(MemoryBudget budget) {
    if (budget != memory) {
      memory.addInputUsage(-accountedBytes);
      memory.endOvercommit(this);
      memory = budget;
      memory.addInputUsage(accountedBytes);
    }
  }

  /** Returns the usage of {@code budget} without this input. */
  long getOtherUsedBytes(MemoryBudget budget) {
    return budget.getUsedBytes() - (budget == memory ? accountedBytes : 0);
  }

  /** Returns whether a large pending input holds memory that other connections lack. */
  boolean isHoldingScarceMemory() {
    return hasLargeInput() && memory.isExhausted();
  }

  /** Ends the grant of a request that has started, so that the next one does not inherit it. */
  void endGrant() {
    if (memoryGranted) {
      memoryGranted = false;
      memory.endOvercommit(this);
    }
  }

  /**
   * Returns a retained buffer to which the socket's next bytes are to be appended.
   *
   * @param limited whether to read no more of a new request than needs no permission
   */
  ByteBuf retainReadBuffer(SharedBuffers shared, boolean limited) {
    if (pendingInput != null && pendingInput.isWritable()) {
      return pendingInput.retain();
    }
    return limited
        ? allocator.directBuffer(SMALL_BUFFER_BYTES)
        : shared.retainReadBuffer(allocator);
  }

  /**
   * Returns the buffer that holds all unprocessed bytes, which end with those of {@code received}.
   */
  ByteBuf addReceived(ByteBuf received) {
    if (pendingInput == null) {
      return received;
    }
    if (received != pendingInput) {
      if (pendingInput instanceof ReservedBuffer
          && pendingInput.maxWritableBytes() >= received.readableBytes()) {
        grownWithoutPermission |= pendingInput.writableBytes() < received.readableBytes();
      } else if (pendingInput.writableBytes() < received.readableBytes()) {
        // These bytes have already been read, by TLS or after the client's FIN.
        // A Produce request may retain the old buffer, so its bytes must stay where they are.
        int sizeBytes = pendingInput.readableBytes() + received.readableBytes();
        grownWithoutPermission |= sizeBytes > pendingInput.capacity();
        ByteBuf replacement =
            allocator
                .ioBuffer(allocator.calculateNewCapacity(sizeBytes, Integer.MAX_VALUE))
                .writeBytes(pendingInput);
        pendingInput.release();
        pendingInput = replacement;
      }

      pendingInput.writeBytes(received);
      updateUsage();
    }
    return pendingInput;
  }

  boolean hasPendingInput() {
    return pendingInput != null;
  }

  boolean hasLargeInput() {
    return accountedBytes > SMALL_BUFFER_BYTES;
  }

  ByteBuf getPendingInput() {
    return pendingInput == null ? Unpooled.EMPTY_BUFFER : pendingInput;
  }

  /**
   * Keeps the unprocessed bytes of {@code source}.
   *
   * @param requiredBytes how many bytes the next request needs in total, as far as is known
   * @param startable whether that request could start if it were complete. Otherwise it gets no
   *     memory, unless it already has a grant
   * @return whether there is room to read more of an incomplete request
   */
  boolean bufferUnreadBytes(ByteBuf source, int requiredBytes, boolean startable) {
    int remainingBytes = source.readableBytes();
    if (remainingBytes == 0) {
      releasePendingInput();
      return true;
    }
    if (!startable && !memoryGranted) {
      if (source != pendingInput
          || source.capacity() > Math.max(SMALL_BUFFER_BYTES, 2L * remainingBytes)) {
        replacePendingInput(allocator.ioBuffer(remainingBytes).writeBytes(source));
      }
      return false;
    }
    boolean incomplete = remainingBytes < requiredBytes;
    boolean needsReservation =
        incomplete && isLarge(remainingBytes, requiredBytes) && !(source instanceof ReservedBuffer);
    if (source == pendingInput && (!incomplete || source.isWritable()) && !needsReservation) {
      if (incomplete && grownWithoutPermission) {
        grownWithoutPermission = !requestGrant(0);
      }
      return incomplete && !grownWithoutPermission;
    }
    int capacity = remainingBytes;
    if (incomplete) {
      int grownCapacity =
          Math.max(
              SMALL_BUFFER_BYTES,
              (int) Math.min(requiredBytes, (long) remainingBytes * GROWTH_FACTOR));
      if (grownCapacity == SMALL_BUFFER_BYTES || requestGrant(grownCapacity - accountedBytes)) {
        capacity = grownCapacity;
      } else if (source == pendingInput) {
        return false;
      }
    }
    ByteBuf replacement = retainWithCapacity(source, capacity, requiredBytes);
    replacePendingInput(replacement);
    return replacement.isWritable();
  }

  void releasePendingInput() {
    if (pendingInput != null) {
      pendingInput.release();
      pendingInput = null;
      grownWithoutPermission = false;
      updateUsage();
      endGrant();
    }
  }

  private boolean requestGrant(int sizeBytes) {
    boolean allowed = memory.allowAllocation(this, sizeBytes);
    memoryGranted |= allowed;
    return allowed;
  }

  private void replacePendingInput(ByteBuf replacement) {
    if (pendingInput != null) {
      pendingInput.release();
    }
    pendingInput = replacement;
    grownWithoutPermission = false;
    updateUsage();
  }

  /** Returns a buffer with the readable bytes of {@code source}, and room for {@code capacity}. */
  private ByteBuf retainWithCapacity(ByteBuf source, int capacity, int requiredBytes) {
    if (!isLarge(capacity, requiredBytes)) {
      return allocator.ioBuffer(capacity).writeBytes(source);
    }
    if (source instanceof ReservedBuffer && source.readerIndex() == 0) {
      return source.capacity(capacity).retain();
    }
    return ReservedBuffer.allocateBuffer(
            capacity, Math.max(capacity, requiredBytes + TRAILING_BYTES))
        .writeBytes(source);
  }

  /** An announced size alone reserves no addresses. */
  private static boolean isLarge(int bufferedBytes, int requiredBytes) {
    return requiredBytes > Connection.MAX_INLINE_REQUEST_BYTES && bufferedBytes >= TRAILING_BYTES;
  }

  private void updateUsage() {
    int capacity = pendingInput == null ? 0 : pendingInput.capacity();
    memory.addInputUsage(capacity - accountedBytes);
    accountedBytes = capacity;
  }
}
