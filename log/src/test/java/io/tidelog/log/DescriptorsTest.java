package io.tidelog.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class DescriptorsTest {
  private static final int BATCH_INDEX = DataEntries.MAX_HEADER_SIZE_BYTES;

  private final Random random = new Random(1);
  private final Descriptors descriptors = new Descriptors();
  private final List<String> expectedEntries = new ArrayList<>();

  @Test
  void restoresWhatReplayReadsFromPackedAndUnpackedDescriptors() {
    for (int recordIndex = 0; recordIndex < 20; recordIndex++) {
      expectedEntries.clear();
      for (int index = 0; index < 200; index++) {
        addBatch(
            random.nextBoolean() ? -1 : random.nextLong() >>> random.nextInt(1, 64),
            random.nextInt(4) == 0 ? 0 : random.nextInt(Integer.MAX_VALUE - 8),
            random.nextBoolean()
                ? BatchDigests.NONE
                : BatchDigests.createDigest(random.nextInt(), random.nextBoolean()),
            random.nextInt(8) == 0,
            random.nextInt(8) > 0);
      }
      assertEquals(expectedEntries, decodeEntries(descriptors.takeEntries()));
    }
  }

  @Test
  void packsOnlyWhenTheFeatureLevelAllowsIt() {
    for (boolean mayPack : new boolean[] {false, true}) {
      for (int index = 0; index < 100; index++) {
        addBatch(random.nextInt(8), 1 + random.nextInt(100_000), BatchDigests.NONE, false, mayPack);
      }
      assertEquals(7300, descriptors.getUnpackedSizeBytes());
      int sizeBytes = descriptors.takeEntries().length;
      assertTrue(mayPack ? sizeBytes < 3000 : sizeBytes == 7300, "sizeBytes=" + sizeBytes);
    }
  }

  @Test
  void reportsEveryTruncatedDescriptor() {
    for (boolean mayPack : new boolean[] {false, true}) {
      addBatch(7, 1, BatchDigests.NONE, false, mayPack);
      byte[] entries = descriptors.takeEntries();
      for (int sizeBytes = 1; sizeBytes < entries.length; sizeBytes++) {
        byte[] truncated = Arrays.copyOf(entries, sizeBytes);
        assertThrows(CorruptWalException.class, () -> decodeEntries(truncated));
      }
    }
  }

  private void addBatch(
      long producerId, int sequence, long digest, boolean needsRecords, boolean mayPack) {
    var records = new SimpleRecord[random.nextInt(1, 4)];
    Arrays.setAll(records, _ -> new SimpleRecord(random.nextInt(1000), new byte[100]));
    MemoryRecords batch =
        producerId < 0
            ? MemoryRecords.withRecords(Compression.NONE, records)
            : MemoryRecords.withTransactionalRecords(
                Compression.NONE, producerId, (short) random.nextInt(3), sequence, records);
    var key = new TailKey(random.nextInt(1 << 24), random.nextInt(5));
    ByteBuf segment = Unpooled.buffer(1024);
    DataEntries.writeEntry(
        segment,
        BATCH_INDEX - DataEntries.getHeaderSizeBytes(digest),
        digest,
        key.partitionId(),
        Unpooled.wrappedBuffer(batch.buffer()),
        0,
        batch.sizeInBytes());
    RecordBatches.assignOffset(segment, BATCH_INDEX, random.nextInt(1 << 24), key.leaderEpoch());
    descriptors.addDescriptor(segment, BATCH_INDEX, digest, needsRecords, mayPack);
    expectedEntries.add(formatEntry(key, segment, BATCH_INDEX, digest));
  }

  private static List<String> decodeEntries(byte[] entries) {
    List<String> decoded = new ArrayList<>();
    Descriptors.visitEntries(
        new StateRecord.BatchDescriptors(0, 0, entries, 0),
        (key, buffer, index, digest) -> decoded.add(formatEntry(key, buffer, index, digest)));
    return decoded;
  }

  /** Only the replay of sequence 0 reads the checksum and the base timestamp. */
  private static String formatEntry(TailKey key, ByteBuf buffer, int index, long digest) {
    ByteBuf header = buffer.copy(index, RecordBatches.HEADER_SIZE_BYTES);
    if (RecordBatches.getBaseSequence(header, 0) != 0) {
      header.setInt(RecordBatches.CHECKSUM_OFFSET, 0);
      header.setLong(RecordBatches.BASE_TIMESTAMP_OFFSET, 0);
    }
    return key + " " + digest + " " + ByteBufUtil.hexDump(header);
  }
}
