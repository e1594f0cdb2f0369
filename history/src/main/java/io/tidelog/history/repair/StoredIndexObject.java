package io.tidelog.history.repair;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.object.ObjectListings;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.history.format.Blocks;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectLayout;
import io.tidelog.history.inspect.ObjectInspection;
import io.tidelog.history.io.BlockReader;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.ObjectId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The whole content of an index object, any part of which may be damaged. Immutable. */
final class StoredIndexObject {
  private final byte[] content;
  private final ObjectLayout layout;
  private final Map<Long, List<IndexEntry>> pagesByPartitionId;

  StoredIndexObject(ObjectId objectId, byte[] content) {
    this.content = content;
    layout = decodeLayout(content);
    pagesByPartitionId = decodeFooter(objectId, content);
  }

  /**
   * Returns empty if a listing omits {@code key}. Reads the content twice, because damaged ranges
   * have no checksum that could reveal damage in transit.
   */
  static CompletableFuture<Optional<StoredIndexObject>> loadObject(
      ObjectStore store, String key, ObjectId objectId) {
    return ObjectListings.listPage(store, key, null)
        .thenCompose(
            page -> {
              if (page.objects().isEmpty() || !page.objects().getFirst().key().equals(key)) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              int sizeBytes = Math.toIntExact(page.objects().getFirst().sizeBytes());
              return readContent(store, key, sizeBytes)
                  .thenCombine(
                      readContent(store, key, sizeBytes),
                      (first, second) -> {
                        if (!Arrays.equals(first, second)) {
                          throw new CorruptDataException("Two reads returned different bytes");
                        }
                        return Optional.of(new StoredIndexObject(objectId, first));
                      });
            });
  }

  /** Returns the payload of a plain block, or throws {@link CorruptDataException}. */
  byte[] readPayload(BlockLocation location) {
    int index = layout.translatePosition(location.position());
    if (index < 0 || location.sizeBytes() > content.length - index) {
      throw new CorruptDataException("The object lacks " + location);
    }
    return ByteBufUtil.getBytes(
        Blocks.verifyBlock(Unpooled.wrappedBuffer(content), index, location));
  }

  boolean hasIntactBlock(BlockLocation location) {
    try {
      var _ = readPayload(location);
      return true;
    } catch (CorruptDataException e) {
      return false;
    }
  }

  /**
   * Copies the bytes from the end of {@code builder} to {@code endPosition}, with their footer
   * entries.
   */
  void copyRange(ObjectBuilder builder, int endPosition) {
    int startPosition = builder.getSizeBytes();
    pagesByPartitionId.forEach(
        (partitionId, pages) ->
            pages.stream()
                .filter(
                    page ->
                        page.location().position() >= startPosition
                            && page.location().getEndPosition() <= endPosition)
                .forEach(page -> builder.listEntry(partitionId, page)));
    int limitPosition = Math.min(endPosition, layout.computeEndPosition(content.length));
    int position = startPosition;
    for (ObjectLayout.Hole hole : layout.holes()) {
      copyBytes(builder, position, Math.min(limitPosition, hole.position()));
      position = Math.max(position, hole.position() + hole.sizeBytes());
    }
    copyBytes(builder, position, limitPosition);
  }

  /** Copies a range without a hole, as far as a truncated object has it. */
  private void copyBytes(ObjectBuilder builder, int startPosition, int endPosition) {
    int index = layout.translatePosition(startPosition);
    int sizeBytes = Math.min(endPosition - startPosition, content.length - index);
    if (sizeBytes > 0) {
      builder.skipTo(startPosition);
      builder.addStoredBytes(Arrays.copyOfRange(content, index, index + sizeBytes));
    }
  }

  private static CompletableFuture<byte[]> readContent(
      ObjectStore store, String key, int sizeBytes) {
    return sizeBytes == 0
        ? CompletableFuture.completedFuture(new byte[0])
        : store.readRange(key, 0, sizeBytes).thenApply(BlockReader::consumeBytes);
  }

  private static ObjectLayout decodeLayout(byte[] content) {
    try {
      return ObjectLayout.decodeHeader(ByteBuffer.wrap(content));
    } catch (CorruptDataException e) {
      return ObjectLayout.DENSE;
    }
  }

  private static Map<Long, List<IndexEntry>> decodeFooter(ObjectId objectId, byte[] content) {
    try {
      return ObjectInspection.inspectObject(objectId, Unpooled.wrappedBuffer(content))
          .footer()
          .entriesByPartitionId();
    } catch (CorruptDataException e) {
      return Map.of();
    }
  }
}
