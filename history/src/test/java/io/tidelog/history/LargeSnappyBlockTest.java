package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.RecordStreams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyOutputStream;

class LargeSnappyBlockTest {
  private static final int BLOCK_BYTES = 5 << 20;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void searchesABlockWithoutAllocatingIt() throws IOException {
    ByteBuffer plain =
        MemoryRecords.withRecords(
                Compression.NONE,
                new SimpleRecord(1000, new byte[32 << 20]),
                new SimpleRecord(2000, new byte[1]))
            .buffer();
    var records = new byte[plain.limit() - RecordBatches.HEADER_SIZE_BYTES];
    plain.get(RecordBatches.HEADER_SIZE_BYTES, records);
    var batch = Unpooled.wrappedBuffer(createBatch(plain, Snappy.compress(records)));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    var found = RecordBatches.findOffset(batch, 0, 1500, 0);

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertTrue(allocatedBytes < 8 << 20, "allocatedBytes=" + allocatedBytes);
    assertEquals(1, found.orElseThrow().offset());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decompressesWhatTheLibraryCompressed(boolean framed) throws IOException {
    var expected = new byte[2 * BLOCK_BYTES + 12_345];
    random.nextBytes(expected);
    for (int index = 1 << 17; index < expected.length - 200; index += random.nextInt(400)) {
      int distance = 1 + random.nextInt(1 << random.nextInt(17));
      for (int remaining = random.nextInt(200); remaining > 0; remaining--, index++) {
        expected[index] = expected[index - distance];
      }
    }
    var stream = new ByteArrayOutputStream();
    try (var output = new SnappyOutputStream(stream, BLOCK_BYTES)) {
      output.write(expected);
    }

    byte[] compressed = framed ? stream.toByteArray() : Snappy.compress(expected);
    assertArrayEquals(expected, readRecords(compressed, 64 << 10));
  }

  @Test
  void readsOneBlockWithDistantCopiesAtATime() throws Exception {
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES + 32).order(ByteOrder.LITTLE_ENDIAN);
    ByteUtils.writeUnsignedVarint(BLOCK_BYTES + 64, block);
    var literal = new byte[BLOCK_BYTES];
    random.nextBytes(literal);
    block.put((byte) 0xfc).putInt(BLOCK_BYTES - 1).put(literal);
    block.put((byte) 0xff).putInt(BLOCK_BYTES);
    byte[] compressed = Arrays.copyOf(block.array(), block.position());
    byte[] expected = Snappy.uncompress(compressed);
    assertThrows(IOException.class, () -> readRecords(compressed, BLOCK_BYTES - 1));

    var secondRead = new FutureTask<>(() -> readRecords(compressed, BLOCK_BYTES));
    try (InputStream first = openStream(compressed, BLOCK_BYTES)) {
      assertArrayEquals(expected, first.readAllBytes());
      Thread.ofPlatform().daemon().start(secondRead);
      assertThrows(TimeoutException.class, () -> secondRead.get(500, TimeUnit.MILLISECONDS));
    }
    assertArrayEquals(expected, secondRead.get(1, TimeUnit.MINUTES));
  }

  /** Truncated blocks and elements, and copies with the distances 0, 2 and 2^32 - 1. */
  @ParameterizedTest
  @ValueSource(strings = {"", "0061", "0861", "f4", "00610100", "00610102", "006103ffffffff"})
  void refusesMalformedElements(String elementsHex) {
    byte[] compressed = HexFormat.of().parseHex("80808004" + elementsHex);
    assertThrows(IOException.class, () -> readRecords(compressed, Integer.MAX_VALUE));
  }

  private static byte[] readRecords(byte[] compressed, int maxWindowBytes) throws IOException {
    try (InputStream input = openStream(compressed, maxWindowBytes)) {
      return input.readAllBytes();
    }
  }

  private static InputStream openStream(byte[] compressed, int maxWindowBytes) throws IOException {
    ByteBuffer batch =
        createBatch(
            MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])).buffer(),
            compressed);
    return RecordStreams.openStream(
        MemoryRecords.readableRecords(batch).batches().iterator().next(),
        batch,
        BufferSupplier.NO_CACHING,
        maxWindowBytes);
  }

  private static ByteBuffer createBatch(ByteBuffer header, byte[] compressed) {
    ByteBuffer batch = ByteBuffer.allocate(RecordBatches.HEADER_SIZE_BYTES + compressed.length);
    return batch
        .put(header.slice(0, RecordBatches.HEADER_SIZE_BYTES))
        .put(compressed)
        .putInt(Records.SIZE_OFFSET, batch.capacity() - Records.LOG_OVERHEAD)
        .putShort(RecordBatches.ATTRIBUTES_OFFSET, CompressionType.SNAPPY.id)
        .flip();
  }
}
