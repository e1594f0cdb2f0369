package io.tidelog.history.inspect;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.history.format.Blocks;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectLayout;
import io.tidelog.history.format.UsageTable;
import io.tidelog.history.io.BlockReader;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks of one object, each checked against its checksum and the footer.
 *
 * @param usageEntryCount the number of objects in the usage table of a root object, and otherwise 0
 * @param problems one for each damaged block
 */
public record ObjectInspection(ObjectFooter footer, long usageEntryCount, List<String> problems) {
  /**
   * Inspects a whole object.
   *
   * @throws CorruptDataException if its footer is unreadable
   */
  public static ObjectInspection inspectObject(ObjectId objectId, ByteBuf content) {
    int sizeBytes = content.readableBytes();
    if (sizeBytes < ObjectFooter.SUFFIX_SIZE_BYTES) {
      throw new CorruptDataException(objectId + " has only sizeBytes=" + sizeBytes);
    }
    ObjectLayout layout = ObjectLayout.decodeHeader(content.nioBuffer().slice());
    BlockLocation footerLocation =
        ObjectFooter.locateFooter(
            objectId,
            layout.computeEndPosition(sizeBytes),
            content.getLong(content.writerIndex() - ObjectFooter.SUFFIX_SIZE_BYTES));
    ObjectFooter footer =
        ObjectFooter.decodeFooter(
            ByteBufUtil.getBytes(readPayload(content, layout, footerLocation)));
    List<String> problems = new ArrayList<>();
    int endPosition = 0;
    for (var partition : footer.entriesByPartitionId().entrySet()) {
      for (IndexEntry entry : partition.getValue()) {
        endPosition = Math.max(endPosition, entry.location().getEndPosition());
        try {
          validateEntry(entry, readPayload(content, layout, entry.location()));
        } catch (CorruptDataException e) {
          problems.add(
              "partitionId=%d, offsets=[%d, %d): %s"
                  .formatted(
                      partition.getKey(), entry.startOffset(), entry.endOffset(), e.getMessage()));
        }
      }
    }
    long usageEntryCount = 0;
    if (footer.kind() == ObjectFooter.Kind.ROOT_PAGES) {
      for (ObjectLayout.Hole hole : layout.holes()) {
        endPosition = Math.max(endPosition, hole.position() + hole.sizeBytes());
      }
      var location =
          new BlockLocation(objectId, endPosition, footerLocation.position() - endPosition);
      try {
        for (UsageTable.Row _ :
            new UsageTable(ByteBufUtil.getBytes(readPayload(content, layout, location)))) {
          usageEntryCount++;
        }
      } catch (CorruptDataException e) {
        problems.add("Usage table: " + e.getMessage());
      }
    }
    return new ObjectInspection(footer, usageEntryCount, problems);
  }

  private static void validateEntry(IndexEntry entry, ByteBuf payload) {
    switch (entry) {
      case Extent extent -> ExtentValidator.validateBatches(extent, payload);
      case PageReference page ->
          page.validateEntries(IndexCodec.decodeEntries(ByteBufUtil.getBytes(payload)));
    }
  }

  private static ByteBuf readPayload(ByteBuf content, ObjectLayout layout, BlockLocation location) {
    int position = layout.translatePosition(location.position());
    if (position < 0
        || location.getPayloadSizeBytes() < 0
        || location.sizeBytes() > content.readableBytes() - position) {
      throw new CorruptDataException(location + " is outside sizeBytes=" + content.readableBytes());
    }
    return Unpooled.wrappedBuffer(
        BlockReader.consumeBytes(
            Blocks.decodeBlock(content, content.readerIndex() + position, location)));
  }
}
