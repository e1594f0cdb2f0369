package io.tidelog.log;

import static io.tidelog.log.api.AppendCommands.joinInts;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.state.PackedEntries;
import io.tidelog.wal.CorruptWalException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.record.internal.RecordBatch;

/// Encodes and decodes the entries of one [StateRecord.BatchDescriptors]. Not thread-safe.
///
/// An *unpacked* descriptor is a 4-byte size and a [DataEntries] entry, cut after the batch header
/// unless the state needs the records. From feature level 2, the descriptor of a batch that has
/// no such records, large digest or sequence 0 is *packed*: the highest bit of its first byte is set, and it
/// has these words as [PackedEntries], relative to the record's previous packed descriptor:
///
///     word  high 32 bits   low 32 bits
///        0  partitionId
///        1  the digest without its sign bit
///        2  baseOffset
///        3  offsetCount    sizeBytes
///        4  maxTimestamp
///        5  producerId
///        6  producerEpoch  baseSequence
///        7  attributes     leaderEpoch
final class Descriptors {

  /** The size of an unpacked descriptor that has no digest and no records. */
  static final int UNPACKED_SIZE_BYTES =
      Integer.BYTES + DataEntries.HEADER_SIZE_BYTES + RecordBatches.HEADER_SIZE_BYTES;

  /** The highest bit of the size of word 1, which has at most 7 bytes. */
  private static final int PACKED_FLAG = 0x80;

  /** A mirror digest with a hash is larger. */
  private static final long MAX_PACKED_DIGEST = (1L << 56) - 1;

  private final long[] words = new long[PackedEntries.WORDS_PER_ENTRY];
  private final long[] previousWords = new long[PackedEntries.WORDS_PER_ENTRY];
  private byte[] bytes = new byte[4096];
  private int sizeBytes;
  private int unpackedSizeBytes;

  /** Describes the data entry whose batch is at {@code batchIndex}. */
  void addDescriptor(
      ByteBuf segment, int batchIndex, long digest, boolean needsRecords, boolean mayPack) {
    int headerBytes = DataEntries.getHeaderSizeBytes(digest);
    int entryBytes =
        headerBytes
            + (needsRecords
                ? RecordBatches.getSizeBytes(segment, batchIndex)
                : RecordBatches.HEADER_SIZE_BYTES);
    if (mayPack
        && !needsRecords
        && (digest & Long.MAX_VALUE) <= MAX_PACKED_DIGEST
        && RecordBatches.getBaseSequence(segment, batchIndex) != 0) {
      addPackedDescriptor(
          segment.getLong(batchIndex - DataEntries.HEADER_SIZE_BYTES),
          digest,
          RecordBatches.getBaseOffset(segment, batchIndex),
          joinInts(
              RecordBatches.getOffsetCount(segment, batchIndex),
              RecordBatches.getSizeBytes(segment, batchIndex)),
          RecordBatches.getMaxTimestamp(segment, batchIndex),
          RecordBatches.getProducerId(segment, batchIndex),
          joinInts(
              RecordBatches.getProducerEpoch(segment, batchIndex),
              RecordBatches.getBaseSequence(segment, batchIndex)),
          joinInts(
              segment.getShort(batchIndex + RecordBatches.ATTRIBUTES_OFFSET),
              RecordBatches.getLeaderEpoch(segment, batchIndex)));
      return;
    }
    unpackedSizeBytes += Integer.BYTES + entryBytes;
    ensureCapacity(Integer.BYTES + entryBytes);
    ByteBuffer.wrap(bytes).putInt(sizeBytes, entryBytes);
    segment.getBytes(batchIndex - headerBytes, bytes, sizeBytes + Integer.BYTES, entryBytes);
    sizeBytes += Integer.BYTES + entryBytes;
  }

  /** Returns the size that the descriptors would have unpacked, which measures their replay. */
  int getUnpackedSizeBytes() {
    return unpackedSizeBytes;
  }

  /** Returns the entries of a record, and starts the next one. */
  byte[] takeEntries() {
    byte[] entries = Arrays.copyOf(bytes, sizeBytes);
    sizeBytes = 0;
    unpackedSizeBytes = 0;
    Arrays.fill(previousWords, 0);
    return entries;
  }

  /**
   * Passes each descriptor as a batch header, or as a whole batch if it has the records. The buffer
   * is valid only during the call. The header of a packed descriptor lacks the checksum and the
   * base timestamp.
   */
  static void visitEntries(StateRecord.BatchDescriptors record, DataEntries.EntryVisitor visitor) {
    int endIndex = record.entries().length;
    byte[] padded = Arrays.copyOf(record.entries(), endIndex + PackedEntries.MAX_ACCESSED_BYTES);
    ByteBuf entries = Unpooled.wrappedBuffer(padded);
    ByteBuf header = Unpooled.wrappedBuffer(new byte[RecordBatches.HEADER_SIZE_BYTES]);
    var words = new long[PackedEntries.WORDS_PER_ENTRY];
    for (int index = 0; index < endIndex; ) {
      int startIndex = index;
      if ((padded[index] & PACKED_FLAG) == 0) {
        long digest = DataEntries.getDigest(entries, index + Integer.BYTES);
        int batchIndex = index + Integer.BYTES + DataEntries.getHeaderSizeBytes(digest);
        checkDescriptor(isValidUnpacked(entries, index, batchIndex, endIndex), record, index);
        int nextIndex = index + Integer.BYTES + entries.getInt(index);
        if (nextIndex - batchIndex > RecordBatches.HEADER_SIZE_BYTES) {
          DataEntries.verifyBatch(entries, batchIndex);
        }
        visitor.visitEntry(DataEntries.getKey(entries, batchIndex), entries, batchIndex, digest);
        index = nextIndex;
        continue;
      }
      padded[index] &= ~PACKED_FLAG;
      checkDescriptor(PackedEntries.hasValidSizes(padded, index), record, index);
      index = PackedEntries.unpackEntry(padded, index, words);
      checkDescriptor(
          index <= endIndex && (int) words[3] >= RecordBatches.HEADER_SIZE_BYTES,
          record,
          startIndex);
      restoreHeader(words, header);
      visitor.visitEntry(
          new TailKey(words[0], (int) words[7]),
          header,
          0,
          words[1] == 0 ? BatchDigests.NONE : words[1] | Long.MIN_VALUE);
    }
  }

  /** Takes the words of the table above, for a batch that may be packed. */
  void addPackedDescriptor(
      long partitionId,
      long digest,
      long baseOffset,
      long sizes,
      long maxTimestamp,
      long producerId,
      long epochAndSequence,
      long attributesAndLeaderEpoch) {
    unpackedSizeBytes +=
        Integer.BYTES + DataEntries.getHeaderSizeBytes(digest) + RecordBatches.HEADER_SIZE_BYTES;
    words[0] = partitionId;
    words[1] = digest & Long.MAX_VALUE;
    words[2] = baseOffset;
    words[3] = sizes;
    words[4] = maxTimestamp;
    words[5] = producerId;
    words[6] = epochAndSequence;
    words[7] = attributesAndLeaderEpoch;
    ensureCapacity(PackedEntries.MAX_ACCESSED_BYTES);
    int startIndex = sizeBytes;
    sizeBytes = PackedEntries.packEntry(words, previousWords, bytes, startIndex);
    bytes[startIndex] |= (byte) PACKED_FLAG;
  }

  private static void restoreHeader(long[] words, ByteBuf header) {
    int offsetCount = (int) (words[3] >>> Integer.SIZE);
    RecordBatches.assignOffset(header, 0, words[2], (int) words[7]);
    header
        .setInt(RecordBatches.LENGTH_OFFSET, (int) words[3] - RecordBatches.LEADER_EPOCH_OFFSET)
        .setByte(RecordBatches.MAGIC_OFFSET, RecordBatch.MAGIC_VALUE_V2)
        .setShort(RecordBatches.ATTRIBUTES_OFFSET, (int) (words[7] >>> Integer.SIZE))
        .setInt(RecordBatches.LAST_OFFSET_DELTA_OFFSET, offsetCount - 1)
        .setLong(RecordBatches.MAX_TIMESTAMP_OFFSET, words[4])
        .setLong(RecordBatches.PRODUCER_ID_OFFSET, words[5])
        .setShort(RecordBatches.PRODUCER_EPOCH_OFFSET, (int) (words[6] >>> Integer.SIZE))
        .setInt(RecordBatches.BASE_SEQUENCE_OFFSET, (int) words[6])
        .setInt(RecordBatches.RECORD_COUNT_OFFSET, offsetCount);
  }

  private void ensureCapacity(int additionalBytes) {
    if (bytes.length - sizeBytes < additionalBytes) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * sizeBytes, sizeBytes + additionalBytes));
    }
  }

  /** An unpacked descriptor has either its batch's header or the whole batch. */
  private static boolean isValidUnpacked(ByteBuf entries, int index, int batchIndex, int endIndex) {
    int remainingBytes = endIndex - batchIndex;
    if (remainingBytes < RecordBatches.HEADER_SIZE_BYTES) {
      return false;
    }
    int storedBytes = entries.getInt(index) - (batchIndex - index - Integer.BYTES);
    int batchSizeBytes = RecordBatches.getSizeBytes(entries, batchIndex);
    return batchSizeBytes >= RecordBatches.HEADER_SIZE_BYTES
        && storedBytes <= remainingBytes
        && (storedBytes == RecordBatches.HEADER_SIZE_BYTES || storedBytes == batchSizeBytes)
        && entries.getByte(batchIndex + RecordBatches.MAGIC_OFFSET) == RecordBatch.MAGIC_VALUE_V2;
  }

  private static void checkDescriptor(
      boolean valid, StateRecord.BatchDescriptors record, int index) {
    if (!valid) {
      throw new CorruptWalException(
          "The batch descriptor at index=%d of the record with scanPosition=%d has an invalid size or magic byte",
          index, record.scanPosition());
    }
  }
}
