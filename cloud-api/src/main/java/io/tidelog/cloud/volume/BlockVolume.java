package io.tidelog.cloud.volume;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/**
 * A multi-attach block device with NVMe reservations of type Write Exclusive, as one host sees it.
 * Thread-safe. Futures complete on any thread, in any order, or never if the device stalls; they
 * fail with {@link VolumeException}. No operation is retried.
 */
public interface BlockVolume extends AutoCloseable {
  /** The alignment of every position and length. */
  int BLOCK_SIZE_BYTES = 4096;

  /** The largest read or write. */
  int MAX_IO_SIZE_BYTES = 16 << 20;

  /** Durably writes the readable bytes of {@code data}, and releases it once it is unused. */
  CompletableFuture<Void> writeBlocks(long position, ByteBuf data);

  /** Reads {@code sizeBytes}. The caller releases the result. */
  CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes);

  /** Registers this host with {@code key}. Conflicts if it is registered with another key. */
  CompletableFuture<Void> registerKey(long key);

  /** Replaces this host's key. The reservation is unchanged. */
  CompletableFuture<Void> replaceKey(long currentKey, long newKey);

  /** Takes the reservation if there is none, or if this host holds it. */
  CompletableFuture<Void> acquireReservation(long key);

  /** Unregisters {@code victimKey} and takes its reservation, with abort where supported. */
  CompletableFuture<Void> preemptReservation(long key, long victimKey);

  CompletableFuture<ReservationReport> reportReservation();

  /** Stops submitting I/O and releases the device lock. */
  @Override
  void close();
}
