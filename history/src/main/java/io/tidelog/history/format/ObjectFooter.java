package io.tidelog.history.format;

import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.VarintReader;
import io.tidelog.metadata.history.VarintWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The last block of an object, which lists the others. It is followed by its own size and a magic
 * number, 4 bytes each. Readers locate blocks through the index; tools use the footer.
 *
 * @param entriesByPartitionId extents in a data object, page references in an index object
 */
public record ObjectFooter(Kind kind, Map<Long, List<IndexEntry>> entriesByPartitionId) {
  /** What an object holds. The ordinal is stored. */
  public enum Kind {
    DATA,
    STAGED_DATA,
    LEAF_PAGES,
    /** The root pages of a shard, and then its usage table. */
    ROOT_PAGES,
    /** The root page of one partition, which key compaction wrote. */
    PARTITION_ROOT
  }

  public static final int SUFFIX_SIZE_BYTES = 8;
  private static final int MAGIC = 0x544C4F42; // "TLOB"

  public byte[] encodeFooter() {
    var writer = new VarintWriter();
    writer.writeUnsigned(kind.ordinal());
    entriesByPartitionId.forEach(
        (partitionId, entries) -> {
          writer.writeUnsigned(partitionId);
          writer.writeBytes(IndexCodec.encodeEntries(entries));
        });
    return writer.toByteArray();
  }

  /** Decodes a footer's payload, or throws {@link CorruptDataException}. */
  public static ObjectFooter decodeFooter(byte[] payload) {
    var reader = new VarintReader(payload);
    Kind kind = Kind.values()[(int) reader.readUnsigned(Kind.values().length - 1)];
    Map<Long, List<IndexEntry>> entries = new LinkedHashMap<>();
    while (reader.hasRemaining()) {
      entries.put(
          reader.readUnsigned(Long.MAX_VALUE), IndexCodec.decodeEntries(reader.readBytes()));
    }
    return new ObjectFooter(kind, entries);
  }

  static byte[] createSuffix(BlockLocation footer) {
    return ByteBuffer.allocate(SUFFIX_SIZE_BYTES).putInt(footer.sizeBytes()).putInt(MAGIC).array();
  }

  /** Locates the footer from an object's last 8 bytes, or throws {@link CorruptDataException}. */
  public static BlockLocation locateFooter(ObjectId objectId, int objectSizeBytes, long suffix) {
    int sizeBytes = (int) (suffix >>> Integer.SIZE);
    if ((int) suffix != MAGIC
        || sizeBytes <= BlockLocation.TRAILER_SIZE_BYTES
        || sizeBytes > objectSizeBytes - SUFFIX_SIZE_BYTES) {
      throw new CorruptDataException(
          "Invalid suffix=%016x in %s of sizeBytes=%d"
              .formatted(suffix, objectId, objectSizeBytes));
    }
    return new BlockLocation(objectId, objectSizeBytes - SUFFIX_SIZE_BYTES - sizeBytes, sizeBytes);
  }
}
