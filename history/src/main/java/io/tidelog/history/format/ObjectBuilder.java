package io.tidelog.history.format;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.UsageEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lays out the blocks of one object without copying their plain payloads. Not thread-safe. */
public final class ObjectBuilder {
  private final ObjectId objectId;
  private final ObjectFooter.Kind kind;
  private final List<ObjectContent.Block> blocks = new ArrayList<>();
  private final Map<Long, List<IndexEntry>> entriesByPartitionId = new LinkedHashMap<>();
  private final List<ObjectLayout.Hole> holes = new ArrayList<>();
  private final ExtentCompressor compressor;
  private int sizeBytes;

  /** Creates a builder that stores each payload as it is. */
  public ObjectBuilder(ObjectId objectId, ObjectFooter.Kind kind) {
    this(objectId, kind, new ExtentCompressor(0));
  }

  public ObjectBuilder(ObjectId objectId, ObjectFooter.Kind kind, ExtentCompressor compressor) {
    this.compressor = compressor;
    this.objectId = objectId;
    this.kind = kind;
  }

  /** Returns the size of the blocks so far. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Omits the positions up to {@code position}, so that a rewritten object's blocks keep their
   * locations.
   */
  public void skipTo(int position) {
    if (position > sizeBytes) {
      holes.add(new ObjectLayout.Hole(sizeBytes, position - sizeBytes));
      sizeBytes = position;
    }
  }

  /** Appends an extent, which must follow the partition's earlier ones in this object. */
  @CanIgnoreReturnValue
  public Extent addExtent(PendingExtent pending) {
    var extent =
        new Extent(
            addBlock(compressor.compressPayload(pending.payload())),
            pending.startOffset(),
            pending.endOffset(),
            pending.maxTimestamp(),
            pending.abortedTransactions(),
            pending.payload().getDataSizeBytes());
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

  /** Appends bytes of the object's previous content, whatever blocks they belong to. */
  public void addStoredBytes(byte[] bytes) {
    sizeBytes = Math.addExact(sizeBytes, bytes.length);
    blocks.add(new ObjectContent.Block(null, BlockPayload.wrapBytes(bytes)));
  }

  /** Appends the footer. Throws if a partition's entries were added out of order. */
  public ObjectContent finishObject() {
    int liveBytes = sizeBytes;
    BlockLocation footer =
        addBlock(
            BlockPayload.wrapBytes(new ObjectFooter(kind, entriesByPartitionId).encodeFooter()));
    int storedBytes =
        sizeBytes
            + ObjectFooter.SUFFIX_SIZE_BYTES
            - new ObjectLayout(0, holes).computeEndPosition(0);
    return new ObjectContent(
        new UsageEntry(objectId, storedBytes, liveBytes, 0),
        kind,
        new ObjectLayout(storedBytes, holes).encodeHeader(),
        blocks,
        ObjectFooter.createSuffix(footer));
  }

  /** Lists a block in the footer, after the partition's earlier ones. */
  public void listEntry(long partitionId, IndexEntry entry) {
    entriesByPartitionId.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(entry);
  }
}
