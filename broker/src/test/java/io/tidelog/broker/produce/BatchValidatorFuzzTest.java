package io.tidelog.broker.produce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.broker.partition.BatchConfig;
import io.tidelog.history.api.RecordBatches;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Mutates batches of every codec, before or after compression, and repairs their checksums. The
 * validator must reject a batch or accept one that Kafka's consumer reads, in bounded memory.
 */
class BatchValidatorFuzzTest {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int BATCH_COUNT = Integer.getInteger("fuzz.count", 10_000);
  private static final long MAX_ALLOCATED_BYTES = 16 << 20;
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final BatchConfig CONFIG = BatchConfig.parseConfig(Map.of());

  private final BatchValidator validator = new BatchValidator();

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void acceptsOnlyBatchesThatConsumersCanRead(CompressionType codec) throws IOException {
    var random = new SplittableRandom(SEED + codec.id);
    int acceptedCount = 0;
    for (int index = 0; index < BATCH_COUNT; index++) {
      String description = "fuzz.seed=" + SEED + ", index=" + index;
      byte[] plain = createPlainBatch(random);
      assertTrue(isAccepted(sealBatch(compressBatch(plain, codec)), description), description);
      ByteBuf batch =
          sealBatch(
              random.nextBoolean()
                  ? compressBatch(mutateBytes(plain, random), codec)
                  : mutateBytes(compressBatch(plain, codec), random));
      if (isAccepted(batch, description)) {
        acceptedCount++;
        Assertions.assertDoesNotThrow(() -> readAsConsumer(batch), description);
      }
    }
    assertTrue(acceptedCount > 0 && acceptedCount < BATCH_COUNT, "acceptedCount=" + acceptedCount);
  }

  @Test
  void clearsTheDeleteHorizonOfAClient() {
    byte[] plain = createPlainBatch(new SplittableRandom(SEED));
    ByteBuf expected = sealBatch(plain.clone());
    plain[RecordBatches.ATTRIBUTES_OFFSET + 1] |= RecordBatches.DELETE_HORIZON_FLAG;
    ByteBuf batch = sealBatch(plain);

    assertTrue(isAccepted(batch, "a batch with a delete horizon"));

    assertEquals(expected, batch);
  }

  private boolean isAccepted(ByteBuf batch, String description) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    validator.beginRequest(
        ProduceRequest.MAX_VERSION, ClientProfile.UNKNOWN, NOW_MS, 0, 1 << 20, 64 << 20);
    try {
      validator.validateBatch(batch, 0, batch.readableBytes(), CONFIG);
      return true;
    } catch (BatchRejectedException e) {
      assertFalse(
          e.getError() == Errors.NONE || e.getError() == Errors.UNKNOWN_SERVER_ERROR, description);
      return false;
    } finally {
      assertTrue(
          threads.getCurrentThreadAllocatedBytes() - startBytes < MAX_ALLOCATED_BYTES, description);
    }
  }

  private static void readAsConsumer(ByteBuf bytes) {
    RecordBatch batch = RecordBatches.wrapBatch(bytes, 0);
    batch.ensureValid();
    assertTrue(batch.deleteHorizonMs().isEmpty());
    long expectedOffset = 0;
    for (Record record : batch) {
      assertEquals(expectedOffset++, record.offset());
      assertTrue(record.timestamp() <= batch.maxTimestamp());
    }
    assertEquals(expectedOffset, batch.nextOffset());
  }

  private static byte[] createPlainBatch(SplittableRandom random) {
    var records = new SimpleRecord[random.nextInt(1, 5)];
    for (int index = 0; index < records.length; index++) {
      Header[] headers =
          Stream.generate(() -> new RecordHeader("header", createField(random)))
              .limit(random.nextInt(3))
              .toArray(Header[]::new);
      records[index] =
          new SimpleRecord(
              NOW_MS - random.nextInt(1000), createField(random), createField(random), headers);
    }
    return Utils.toArray(MemoryRecords.withRecords(Compression.NONE, records).buffer());
  }

  /** A few fields are larger than the validator's window over a decompressing stream. */
  private static byte[] createField(SplittableRandom random) {
    if (random.nextInt(5) == 0) {
      return null;
    }
    byte[] field = new byte[random.nextInt(random.nextInt(50) == 0 ? 40_000 : 12)];
    Arrays.fill(field, (byte) random.nextInt());
    return field;
  }

  private static byte[] compressBatch(byte[] plain, CompressionType codec) throws IOException {
    var output = new ByteBufferOutputStream(plain.length);
    output.write(plain, 0, RecordBatches.HEADER_SIZE_BYTES);
    try (OutputStream records =
        Compression.of(codec).build().wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)) {
      records.write(
          plain, RecordBatches.HEADER_SIZE_BYTES, plain.length - RecordBatches.HEADER_SIZE_BYTES);
    }
    byte[] batch = Utils.toArray(output.buffer().flip());
    batch[RecordBatches.ATTRIBUTES_OFFSET + 1] |= codec.id;
    return batch;
  }

  private static byte[] mutateBytes(byte[] batch, SplittableRandom random) {
    byte[] mutated =
        Arrays.copyOf(
            batch,
            random.nextInt(8) == 0
                ? random.nextInt(RecordBatches.HEADER_SIZE_BYTES, batch.length + 8)
                : batch.length);
    for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
      int index =
          random.nextInt(
              RecordBatches.ATTRIBUTES_OFFSET,
              random.nextBoolean() ? mutated.length : Math.min(mutated.length, 100));
      int[] values = {
        0, -1, 0x7f, mutated[index] + 2, mutated[index] ^ (1 << random.nextInt(8)), random.nextInt()
      };
      Arrays.fill(
          mutated,
          index,
          Math.min(mutated.length, index + (random.nextInt(4) == 0 ? 4 : 1)),
          (byte) values[random.nextInt(values.length)]);
    }
    return mutated;
  }

  private static ByteBuf sealBatch(byte[] batch) {
    var checksum = new CRC32C();
    checksum.update(
        batch, RecordBatches.ATTRIBUTES_OFFSET, batch.length - RecordBatches.ATTRIBUTES_OFFSET);
    return Unpooled.wrappedBuffer(batch)
        .setInt(RecordBatches.LENGTH_OFFSET, batch.length - Records.LOG_OVERHEAD)
        .setInt(RecordBatches.CHECKSUM_OFFSET, (int) checksum.getValue());
  }
}
