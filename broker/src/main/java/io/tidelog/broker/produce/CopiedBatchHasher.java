package io.tidelog.broker.produce;

import static io.tidelog.history.api.RecordBatches.HEADER_SIZE_BYTES;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.link.BatchHasher;
import io.tidelog.log.api.BatchDigests;
import java.io.IOException;
import java.io.InputStream;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.xerial.snappy.SnappyError;

/** Hashes the same ranges as {@link BatchValidator}, without its checks. Not thread-safe. */
public final class CopiedBatchHasher implements BatchHasher {
  /** Bounds the time that one batch takes on the log's thread. */
  private static final int MAX_DECOMPRESSED_BYTES = 64 << 20;

  private final RecordCursor cursor = new RecordCursor();
  private final Decompressor decompressor = new Decompressor();

  @Override
  public long computeDigest(ByteBuf buffer, int batchIndex, boolean retained) {
    RecordBatch batch = RecordBatches.wrapBatch(buffer, batchIndex);
    try (InputStream records =
        decompressor.openStream(
            batch.compressionType(),
            buffer.nioBuffer(
                batchIndex + HEADER_SIZE_BYTES, batch.sizeInBytes() - HEADER_SIZE_BYTES))) {
      cursor.resetHash(true);
      cursor.wrapStream(records);
      while (!cursor.isAtEnd()) {
        int bodyBytes = cursor.readVarint();
        long endPosition = cursor.getPosition() + bodyBytes;
        cursor.skipBytes(1);
        var _ = cursor.readVarlong();
        if (endPosition < cursor.getPosition() || endPosition > MAX_DECOMPRESSED_BYTES) {
          return BatchDigests.NONE;
        }
        cursor.beginHashedRange();
        cursor.skipBytes((int) (endPosition - cursor.getPosition()));
        cursor.endHashedRange();
      }
      return BatchDigests.createDigest(cursor.computeHash(), retained);
    } catch (IOException | RuntimeException | SnappyError _) {
      return BatchDigests.NONE;
    }
  }
}
