package io.tidelog.cloud.volume;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A block device that several hosts share, as one host sees it. A read returns every write that
 * completed, on any host, before the read was submitted.
 *
 * <p>Thread-safe. Futures complete on any thread, in any order, or never if the device stalls; they
 * fail with {@link VolumeException}. No operation is retried.
 */
public interface BlockVolume extends AutoCloseable {
  /** The alignment of every position and length. */
  int BLOCK_SIZE_BYTES = 4096;

  /** The largest read or write. */
  int MAX_IO_SIZE_BYTES = 16 << 20;

  /** The result of {@link #reserveVolume}. */
  enum ReservationOutcome {
    RESERVED,
    /** A higher epoch has reserved the volume. */
    SUPERSEDED
  }

  /** Throws a REJECTED VolumeException unless a read or write may have this range. */
  static void verifyRange(long position, int sizeBytes, long capacityBytes) {
    boolean aligned = (position | sizeBytes) % BLOCK_SIZE_BYTES == 0;
    if (!aligned
        || position < 0
        || sizeBytes <= 0
        || sizeBytes > MAX_IO_SIZE_BYTES
        || position > capacityBytes - sizeBytes) {
      throw new VolumeException(
          Kind.REJECTED,
          "position=%d, sizeBytes=%d is unaligned, too large or outside capacityBytes=%d"
              .formatted(position, sizeBytes, capacityBytes));
    }
  }

  /** Durably writes the readable bytes of {@code data}, and releases it once it is unused. */
  CompletableFuture<Void> writeBlocks(long position, ByteBuf data);

  /**
   * Reads {@code sizeBytes}. The caller releases the result. A read of one block, such as a {@link
   * FenceBlock}, is not queued behind larger reads.
   */
  CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes);

  /**
   * Makes the storage reject the writes of the previous holder. {@code epoch} is positive and
   * belongs to one process. After a failure, the call may be repeated.
   *
   * <p>This is only the first defense: an admitted write may still complete, and a reservation may
   * be lost. A volume that was never reserved accepts the writes of all attached hosts.
   */
  CompletableFuture<ReservationOutcome> reserveVolume(long epoch);

  /**
   * Starts the volume's only writer. It calls this before its first write, and then reads the fence
   * block, because a stream detects only later fences. After a failure, the call may be repeated.
   *
   * <p>The result is empty if the storage has no streams or the volume is already in use. The
   * writer then orders its writes and fence reads itself.
   */
  default CompletableFuture<Optional<CommitStream>> openCommitStream() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Returns whether the storage may have lost completed writes: it has restarted, possibly with an
   * old disk, since the volume's creation and {@link #openCommitStream}. A false result covers only
   * the reads that completed before this call. Storage that replicates never reverts.
   */
  default CompletableFuture<Boolean> mayHaveReverted() {
    return CompletableFuture.completedFuture(false);
  }

  /** Stops submitting I/O, without waiting for the operations in flight. */
  @Override
  void close();
}
