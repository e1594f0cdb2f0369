package io.tidelog.cloud.volume;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The writes of a volume's only writer, on storage that orders a write, its marker and the fence
 * check itself. Any other write to the volume ends the stream, and starts only once the stream can
 * no longer change the volume. A restart of the storage or a failed request ends it too, and an
 * ended stream never continues.
 *
 * <p>One thread at a time submits requests. Futures complete on any thread, in any order, or never
 * if the storage stalls or an earlier request has failed.
 */
public interface CommitStream {
  /** The markers are in the volume's first blocks. */
  int MARKER_BLOCK_COUNT = 2;

  /**
   * Writes {@code data}, which may be empty, and releases it once it is unused. The caller must not
   * overwrite a range before the request that wrote it has succeeded.
   *
   * <p>Success means that the data and markers of this and all earlier requests were durable at a
   * moment after this call at which the stream had not ended. A request without data and marker is
   * therefore a fence check. A failure is a RESERVATION_CONFLICT if a reservation or another write
   * has ended the stream.
   *
   * @param markerVariants empty, or one marker as the leading bytes of each marker block. After the
   *     data of this and all earlier requests, the storage writes this marker, or that of a later
   *     request, to the block that it did not write last, starting with block 0
   */
  CompletableFuture<Void> commitWrite(long position, ByteBuf data, List<byte[]> markerVariants);
}
