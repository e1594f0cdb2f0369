package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.wal.CorruptWalException;
import io.tidelog.wal.RingReader;
import java.util.function.ObjLongConsumer;

/**
 * Reassembles the length-prefixed records that span the state ring's frames. It allocates a record
 * only once all its bytes have been read, so a wrong length cannot exhaust the heap. Not
 * thread-safe.
 */
final class StateRecordReader implements RingReader.FrameVisitor {
  private final CompositeByteBuf unreadBytes = Unpooled.compositeBuffer(Integer.MAX_VALUE);
  private final long maxSizeBytes;
  private final ObjLongConsumer<StateRecord> onRecord;

  /** {@code onRecord} also receives the position of the frame in which the record ends. */
  StateRecordReader(long maxSizeBytes, ObjLongConsumer<StateRecord> onRecord) {
    this.maxSizeBytes = maxSizeBytes;
    this.onRecord = onRecord;
  }

  @Override
  public void visitFrame(long position, ByteBuf buffer, int payloadIndex, int payloadSizeBytes) {
    unreadBytes.addComponent(true, buffer.retainedSlice(payloadIndex, payloadSizeBytes));
    while (unreadBytes.isReadable(Integer.BYTES)) {
      int sizeBytes = unreadBytes.getInt(unreadBytes.readerIndex());
      if (sizeBytes <= 0 || sizeBytes > maxSizeBytes) {
        throw new CorruptWalException(
            "State record of sizeBytes=%d in the frame at position=%d", sizeBytes, position);
      }
      if (sizeBytes > unreadBytes.readableBytes() - Integer.BYTES) {
        break;
      }
      byte[] record = new byte[sizeBytes];
      unreadBytes.skipBytes(Integer.BYTES).readBytes(record);
      onRecord.accept(StateRecord.CODEC.decodeValue(record), position);
    }
    unreadBytes.discardReadComponents();
  }
}
