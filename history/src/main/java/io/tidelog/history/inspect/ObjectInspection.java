package io.tidelog.history.inspect;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidelog.history.format.Blocks;
import io.tidelog.history.format.Ledger;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.LedgerEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks of one object, each checked against its checksum and the footer.
 *
 * @param ledgerEntryCount the number of objects in the ledger of a root object, and otherwise 0
 * @param problems one for each damaged block
 */
public record ObjectInspection(ObjectFooter footer, long ledgerEntryCount, List<String> problems) {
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
    BlockLocation footerLocation =
        ObjectFooter.locateFooter(
            objectId,
            sizeBytes,
            content.getLong(content.writerIndex() - ObjectFooter.SUFFIX_SIZE_BYTES));
    ObjectFooter footer =
        ObjectFooter.decodeFooter(ByteBufUtil.getBytes(readPayload(content, footerLocation)));
    List<String> problems = new ArrayList<>();
    int endPosition = 0;
    for (var partition : footer.entriesByPartitionId().entrySet()) {
      for (IndexEntry entry : partition.getValue()) {
        endPosition = Math.max(endPosition, entry.location().getEndPosition());
        try {
          validateEntry(entry, readPayload(content, entry.location()));
        } catch (CorruptDataException e) {
          problems.add(
              "partitionId=%d, offsets=[%d, %d): %s"
                  .formatted(
                      partition.getKey(), entry.startOffset(), entry.endOffset(), e.getMessage()));
        }
      }
    }
    long ledgerEntryCount = 0;
    if (footer.kind() == ObjectFooter.Kind.ROOT_PAGES) {
      var location =
          new BlockLocation(objectId, endPosition, footerLocation.position() - endPosition);
      try {
        for (LedgerEntry _ : new Ledger(ByteBufUtil.getBytes(readPayload(content, location)))) {
          ledgerEntryCount++;
        }
      } catch (CorruptDataException e) {
        problems.add("Ledger: " + e.getMessage());
      }
    }
    return new ObjectInspection(footer, ledgerEntryCount, problems);
  }

  private static void validateEntry(IndexEntry entry, ByteBuf payload) {
    switch (entry) {
      case Extent extent -> ExtentValidator.validateBatches(extent, payload);
      case PageReference page ->
          page.validateEntries(IndexCodec.decodeEntries(ByteBufUtil.getBytes(payload)));
    }
  }

  private static ByteBuf readPayload(ByteBuf content, BlockLocation location) {
    if (location.getPayloadSizeBytes() < 0 || location.getEndPosition() > content.readableBytes()) {
      throw new CorruptDataException(location + " is outside sizeBytes=" + content.readableBytes());
    }
    return Blocks.verifyBlock(content, content.readerIndex() + location.position(), location);
  }
}
