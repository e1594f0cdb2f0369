package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.github.luben.zstd.ZstdOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.metadata.history.Shards;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index update that removes deleted records from the first extent of each partition. */
class ExtentTrimTest {
  private final HistoryFixture fixture =
      new HistoryFixture(1, 1, Map.of("history.erase.deadline.ms", "600000"));

  @Test
  void writesTheTrimmedExtentsOfManyPartitionsInObjectsOfBoundedSize() {
    List<PartitionModel> models = createShardPartitions(200, Map.of());
    models.forEach(model -> fixture.appendBatches(model, 7, 200));
    fixture.uploadFlush();
    fixture.scheduler.runFor(60_000);
    List<String> uploadedKeys = fixture.store.getKeys();

    models.forEach(model -> fixture.controller.advanceLogStartOffset(model.partitionId, 1));
    fixture.scheduler.runFor(60_000);

    var sizes =
        fixture.listKeys(ObjectFooter.Kind.DATA).stream()
            .filter(key -> !uploadedKeys.contains(key))
            .mapToInt(key -> fixture.store.getContent(key).length)
            .summaryStatistics();
    assertTrue(sizes.getSum() > 300_000 && sizes.getMax() < 32_768, sizes.toString());
    models.forEach(model -> assertEquals(1, getErasedOffset(model)));
    models.forEach(fixture::verifyPartition);
    fixture.verifyBucket();
  }

  /** Only the first frame's window is known, so a batch with a larger one later is not trimmed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresOtherTopicsBesideABatchWithALargeZstdWindow(boolean startsWithSmallFrame)
      throws IOException {
    PartitionModel trimmed = createShardPartitions(2, Map.of()).getFirst();
    PartitionModel expiring = createShardPartitions(2, Map.of("retention.ms", "30000")).getFirst();
    trimmed.batches.add(createRepetitiveBatch(startsWithSmallFrame));
    trimmed.endOffset = RecordBatches.getEndOffset(trimmed.batches.getFirst(), 0);
    fixture.appendBatches(expiring, 20, 200);
    fixture.uploadFlush();

    fixture.controller.advanceLogStartOffset(trimmed.partitionId, 1);
    fixture.scheduler.runFor(50_000);

    assertEquals(20, fixture.getPartition(expiring).logStartOffset());
    assertEquals(startsWithSmallFrame ? 0 : 1, getErasedOffset(trimmed));
    trimmed.deletedOffset = 1;
    fixture.verifyPartition(trimmed);
  }

  /** Returns 4 MiB that repeat at a distance above the 2 MiB of zstd's default window. */
  private ByteBuf createRepetitiveBatch(boolean startsWithSmallFrame) throws IOException {
    SimpleRecord record = fixture.createRecord(4 << 20);
    ByteBuf plain =
        Unpooled.wrappedBuffer(
            MemoryRecords.withRecords(
                    0,
                    Compression.NONE,
                    0,
                    IntStream.range(0, 12).mapToObj(_ -> record).toArray(SimpleRecord[]::new))
                .buffer());
    ByteBuf batch = Unpooled.buffer().writeBytes(plain, RecordBatches.HEADER_SIZE_BYTES);
    if (startsWithSmallFrame) {
      try (var frame = new ZstdOutputStream(new ByteBufOutputStream(batch))) {
        plain.readBytes(frame, 1);
      }
    }
    try (var frame = new ZstdOutputStream(new ByteBufOutputStream(batch))) {
      frame.setLong(23).write(ByteBufUtil.getBytes(plain));
    }
    batch
        .setInt(RecordBatches.LENGTH_OFFSET, batch.readableBytes() - 12)
        .setShort(RecordBatches.ATTRIBUTES_OFFSET, Compression.zstd().build().type().id);
    var checksum = new CRC32C();
    checksum.update(batch.nioBuffer().position(RecordBatches.ATTRIBUTES_OFFSET));
    return batch.setInt(RecordBatches.CHECKSUM_OFFSET, (int) checksum.getValue());
  }

  private long getErasedOffset(PartitionModel model) {
    return fixture.controller.createSnapshot().partitions().stream()
        .filter(history -> history.partitionId() == model.partitionId)
        .findFirst()
        .orElseThrow()
        .root()
        .erasedOffset();
  }

  /** Creates a topic with about {@code partitionCount} partitions in shard 0, and returns those. */
  private List<PartitionModel> createShardPartitions(
      int partitionCount, Map<String, String> configs) {
    return fixture.createTopic(partitionCount * Shards.MIN_COUNT, configs).stream()
        .filter(model -> Shards.getShard(model.partitionId, Shards.MIN_COUNT) == 0)
        .toList();
  }
}
