package io.tidelog.history.format;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.LedgerEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lays out the blocks of one object without copying their payloads. Not thread-safe. */
public final class ObjectBuilder {
  private final ObjectId objectId;
  private final ObjectFooter.Kind kind;
  private final List<ObjectContent.Block> blocks = new ArrayList<>();
  private final Map<Long, List<IndexEntry>> entriesByPartitionId = new LinkedHashMap<>();
  private int sizeBytes;

  public ObjectBuilder(ObjectId objectId, ObjectFooter.Kind kind) {
    this.objectId = objectId;
    this.kind = kind;
  }

  /** Returns the size of the blocks so far. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Appends an extent, which must follow the partition's earlier ones in this object. */
  @CanIgnoreReturnValue
  public Extent addExtent(PendingExtent pending) {
    var extent =
        new Extent(
            addBlock(pending.payload()),
            pending.startOffset(),
            pending.endOffset(),
            pending.maxTimestamp(),
            pending.abortedTransactions());
    listEntry(pending.partitionId(), extent);
    return extent;
  }

  /** Appends an index page, which must follow the partition's earlier ones in this object. */
  public PageReference addPage(long partitionId, List<? extends IndexEntry> entries) {
    var page =
        PageReference.summarizeEntries(
            addBlock(BlockPayload.wrapBytes(IndexCodec.encodeEntries(entries))), entries);
    listEntry(partitionId, page);
    return page;
  }

  /** Appends a block that the footer does not list. */
  @CanIgnoreReturnValue
  public BlockLocation addBlock(BlockPayload payload) {
    var location =
        new BlockLocation(
            objectId, sizeBytes, payload.getSizeBytes() + BlockLocation.TRAILER_SIZE_BYTES);
    sizeBytes = Math.addExact(sizeBytes, location.sizeBytes());
    blocks.add(new ObjectContent.Block(location, payload));
    return location;
  }

  /** Appends the footer. Throws if a partition's entries were added out of order. */
  public ObjectContent finishObject() {
    int liveBytes = sizeBytes;
    BlockLocation footer =
        addBlock(
            BlockPayload.wrapBytes(new ObjectFooter(kind, entriesByPartitionId).encodeFooter()));
    return new ObjectContent(
        new LedgerEntry(objectId, sizeBytes + (long) ObjectFooter.SUFFIX_SIZE_BYTES, liveBytes),
        kind,
        blocks,
        ObjectFooter.createSuffix(footer));
  }

  private void listEntry(long partitionId, IndexEntry entry) {
    entriesByPartitionId.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(entry);
  }
}
