package io.tidelog.cloud.blocking;

import java.lang.foreign.MemorySegment;

/** Storage with blocking calls, which throw a VolumeException. Thread-safe. */
public interface BlockingDevice extends AutoCloseable {
  long getCapacityBytes();

  /** Writes durably. The position, and the buffer's address and size, are multiples of 4 KiB. */
  void writeBytes(long position, MemorySegment buffer);

  /** Fills {@code buffer}, with the same alignment as {@link #writeBytes}. */
  void readBytes(long position, MemorySegment buffer);

  /** Called once no other call is in flight. */
  @Override
  void close();
}
