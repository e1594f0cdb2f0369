package io.tidelog.metadata.history;

import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes one partition's entries, in offset order, as varint deltas from the previous entry. Index
 * pages, footers, commands and the controller's state share this encoding
 * (docs/internals/history-format.md). Decoding throws {@link CorruptDataException} on invalid
 * input.
 */
public final class IndexCodec {
  private static final int PAGE_FLAG = 1;
  private static final int ADJACENT_FLAG = 2;
  private static final int GAP_FLAG = 4;
  private static final int ABORTED_FLAG = 8;
  private static final int COMPRESSED_FLAG = 16;
  private static final int ALL_FLAGS = 31;
  private static final Extent ORIGIN =
      new Extent(new BlockLocation(new ObjectId(0, 0), 0, 0), 0, 0, 0, List.of(), 0);

  private IndexCodec() {}

  public static byte[] encodeEntries(List<? extends IndexEntry> entries) {
    var writer = new VarintWriter();
    IndexEntry previous = ORIGIN;
    for (IndexEntry entry : entries) {
      if (entry.startOffset() < previous.endOffset() || entry.endOffset() <= entry.startOffset()) {
        throw new IllegalArgumentException(
            "Entry is empty or out of order: entry=" + entry + ", previous=" + previous);
      }
      writeEntry(writer, entry, previous);
      previous = entry;
    }
    return writer.toByteArray();
  }

  public static List<IndexEntry> decodeEntries(byte[] bytes) {
    return decodeEntries(bytes, IndexEntry.class);
  }

  /** Decodes a list that may not contain page references. */
  public static List<Extent> decodeExtents(byte[] bytes) {
    return decodeEntries(bytes, Extent.class);
  }

  private static <T extends IndexEntry> List<T> decodeEntries(byte[] bytes, Class<T> entryType) {
    var reader = new VarintReader(bytes);
    List<T> entries = new ArrayList<>();
    IndexEntry previous = ORIGIN;
    while (reader.hasRemaining()) {
      previous = readEntry(reader, previous);
      if (!entryType.isInstance(previous)) {
        throw new CorruptDataException("Expected an extent, but found " + previous);
      }
      entries.add(entryType.cast(previous));
    }
    return entries;
  }

  private static void writeEntry(VarintWriter writer, IndexEntry entry, IndexEntry previous) {
    BlockLocation location = entry.location();
    ObjectId previousId = previous.location().objectId();
    boolean adjacent =
        location.objectId().equals(previousId)
            && location.position() == previous.location().getEndPosition();
    long gap = entry.startOffset() - previous.endOffset();
    boolean hasAborted = entry.abortedStartOffset() != Long.MAX_VALUE;
    boolean compressed =
        entry instanceof Extent && entry.dataSizeBytes() != location.getPayloadSizeBytes();
    writer.writeUnsigned(
        (entry instanceof PageReference ? PAGE_FLAG : 0)
            | (compressed ? COMPRESSED_FLAG : 0)
            | (adjacent ? ADJACENT_FLAG : 0)
            | (gap > 0 ? GAP_FLAG : 0)
            | (hasAborted ? ABORTED_FLAG : 0));
    if (!adjacent) {
      writer.writeSigned(location.objectId().writerEpoch() - previousId.writerEpoch());
      writer.writeSigned(location.objectId().sequence() - previousId.sequence());
      writer.writeUnsigned(location.position());
    }
    writer.writeUnsigned(location.getPayloadSizeBytes());
    if (gap > 0) {
      writer.writeUnsigned(gap);
    }
    writer.writeUnsigned(entry.endOffset() - entry.startOffset() - 1);
    writer.writeSigned(entry.maxTimestamp() - previous.maxTimestamp());
    switch (entry) {
      case PageReference page -> {
        writer.writeUnsigned(page.dataSizeBytes());
        if (hasAborted) {
          writer.writeSigned(page.abortedStartOffset() - page.startOffset());
        }
      }
      case Extent extent -> {
        if (compressed) {
          writer.writeUnsigned(extent.dataSizeBytes());
        }
        if (hasAborted) {
          writeAbortedTransactions(writer, extent);
        }
      }
    }
  }

  private static void writeAbortedTransactions(VarintWriter writer, Extent extent) {
    writer.writeUnsigned(extent.abortedTransactions().size());
    for (AbortedTransaction transaction : extent.abortedTransactions()) {
      writer.writeSigned(transaction.producerId());
      writer.writeSigned(transaction.markerOffset() - extent.startOffset());
      writer.writeSigned(transaction.markerOffset() - transaction.firstOffset());
    }
  }

  private static IndexEntry readEntry(VarintReader reader, IndexEntry previous) {
    long flags = reader.readUnsigned(ALL_FLAGS);
    BlockLocation location =
        readLocation(reader, previous.location(), (flags & ADJACENT_FLAG) != 0);
    long startOffset = previous.endOffset();
    if ((flags & GAP_FLAG) != 0) {
      startOffset += reader.readUnsigned(Long.MAX_VALUE - startOffset);
    }
    long endOffset = startOffset + 1 + reader.readUnsigned(Long.MAX_VALUE - startOffset - 1);
    long maxTimestamp = previous.maxTimestamp() + reader.readSigned();
    boolean hasAborted = (flags & ABORTED_FLAG) != 0;
    if ((flags & PAGE_FLAG) == 0) {
      long dataSizeBytes =
          (flags & COMPRESSED_FLAG) != 0 ? reader.readSize() : location.getPayloadSizeBytes();
      return new Extent(
          location,
          startOffset,
          endOffset,
          maxTimestamp,
          hasAborted ? readAbortedTransactions(reader, startOffset) : List.of(),
          dataSizeBytes);
    }
    long dataSizeBytes = reader.readUnsigned(Long.MAX_VALUE);
    return new PageReference(
        location,
        startOffset,
        endOffset,
        maxTimestamp,
        dataSizeBytes,
        hasAborted ? startOffset + reader.readSigned() : Long.MAX_VALUE);
  }

  private static BlockLocation readLocation(
      VarintReader reader, BlockLocation previous, boolean adjacent) {
    ObjectId objectId = previous.objectId();
    int position = previous.getEndPosition();
    if (!adjacent) {
      objectId =
          new ObjectId(
              objectId.writerEpoch() + reader.readSigned(),
              objectId.sequence() + reader.readSigned());
      position = reader.readSize();
    }
    int payloadSizeBytes =
        (int) reader.readUnsigned(Integer.MAX_VALUE - position - BlockLocation.TRAILER_SIZE_BYTES);
    return new BlockLocation(
        objectId, position, payloadSizeBytes + BlockLocation.TRAILER_SIZE_BYTES);
  }

  private static List<AbortedTransaction> readAbortedTransactions(
      VarintReader reader, long startOffset) {
    List<AbortedTransaction> transactions = new ArrayList<>();
    for (int remainingCount = reader.readSize(); remainingCount > 0; remainingCount--) {
      long producerId = reader.readSigned();
      long markerOffset = startOffset + reader.readSigned();
      transactions.add(
          new AbortedTransaction(producerId, markerOffset - reader.readSigned(), markerOffset));
    }
    return transactions;
  }
}
