package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;

/**
 * The off-heap memory of the segments that flushes read from volumes. The next flush reuses it,
 * which saves the page faults of new memory. Thread-safe.
 */
final class UploadBufferPool {
  private static final long MAX_IDLE_NS = TimeUnit.SECONDS.toNanos(1);

  private record IdleBuffer(ByteBuf buffer, long releaseTimeNs) {}

  private final LogDependencies dependencies;
  private final ConcurrentLinkedDeque<IdleBuffer> idleBuffers = new ConcurrentLinkedDeque<>();

  UploadBufferPool(LogDependencies dependencies) {
    this.dependencies = dependencies;
  }

  /** Returns a buffer whose last release returns its memory. Call it on a worker. */
  ByteBuf acquireBuffer(int sizeBytes) {
    IdleBuffer idle;
    while ((idle = idleBuffers.pollLast()) != null && idle.buffer().capacity() != sizeBytes) {
      idle.buffer().release();
    }
    ByteBuf memory = idle == null ? Unpooled.directBuffer(sizeBytes, sizeBytes) : idle.buffer();
    return SharedBuffers.shareMemory(
        memory, () -> idleBuffers.addLast(new IdleBuffer(memory, getTimeNs())));
  }

  /** Has a worker free the memory that no flush has reused. */
  void freeIdleBuffers() {
    IdleBuffer idle;
    while ((idle = idleBuffers.pollFirst()) != null) {
      if (getTimeNs() - idle.releaseTimeNs() < MAX_IDLE_NS) {
        idleBuffers.addFirst(idle);
        return;
      }
      dependencies.worker().execute(idle.buffer()::release);
    }
  }

  void freeAllBuffers() {
    IdleBuffer idle;
    while ((idle = idleBuffers.pollFirst()) != null) {
      idle.buffer().release();
    }
  }

  private long getTimeNs() {
    return dependencies.scheduler().getTimeNs();
  }
}
