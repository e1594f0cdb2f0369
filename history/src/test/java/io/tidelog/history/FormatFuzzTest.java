package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.format.UsageTable;
import io.tidelog.history.inspect.ObjectInspection;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.UsageEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Seeded mutations of the objects that a cluster wrote, before and behind their checksums. */
class FormatFuzzTest {
  private static final int ITERATION_COUNT = 20_000;

  private final HistoryFixture fixture = createPopulatedFixture();

  @ParameterizedTest
  @EnumSource(names = {"DATA", "STAGED_DATA", "LEAF_PAGES", "ROOT_PAGES"})
  void detectsEveryMutationOfAnObject(ObjectFooter.Kind kind) {
    List<String> keys = fixture.listKeys(kind);
    var random = new SplittableRandom(kind.ordinal());
    for (int iteration = 0; iteration < ITERATION_COUNT / 4; iteration++) {
      String key = keys.get(random.nextInt(keys.size()));
      byte[] original = fixture.store.getContent(key);
      byte[] mutated = mutateBytes(original, random);
      assertEquals(
          Arrays.equals(original, mutated),
          isIntact(ObjectKeys.parseKey(key), mutated),
          "iteration=" + iteration + ", key=" + key);
    }
  }

  @Test
  void rejectsAnObjectUnderAnotherKey() {
    String key = fixture.listKeys(ObjectFooter.Kind.DATA).getFirst();
    ObjectId objectId = ObjectKeys.parseKey(key);
    assertTrue(isIntact(objectId, fixture.store.getContent(key)));
    assertFalse(
        isIntact(
            new ObjectId(objectId.writerEpoch(), objectId.sequence() + 1),
            fixture.store.getContent(key)));
  }

  @Test
  void decodesAMutatedPageToOrderedEntriesOrRejectsIt() {
    List<byte[]> pages =
        Stream.of(ObjectFooter.Kind.ROOT_PAGES, ObjectFooter.Kind.LEAF_PAGES)
            .flatMap(kind -> fixture.listKeys(kind).stream())
            .flatMap(
                key ->
                    fixture.readFooter(key).entriesByPartitionId().values().stream()
                        .flatMap(List::stream)
                        .map(page -> copyPayload(page.location())))
            .toList();
    fuzzDecoder(
        pages,
        payload -> {
          List<IndexEntry> entries = IndexCodec.decodeEntries(payload);
          // Encoding throws if an entry is empty or out of order.
          assertEquals(entries, IndexCodec.decodeEntries(IndexCodec.encodeEntries(entries)));
          entries.forEach(FormatFuzzTest::assertValidRange);
        });
  }

  @Test
  void decodesAMutatedFooterToValidRangesOrRejectsIt() {
    List<byte[]> footers =
        fixture.store.getKeys().stream()
            .map(
                key -> {
                  byte[] content = fixture.store.getContent(key);
                  long suffix =
                      ByteBuffer.wrap(content)
                          .getLong(content.length - ObjectFooter.SUFFIX_SIZE_BYTES);
                  return copyPayload(
                      ObjectFooter.locateFooter(ObjectKeys.parseKey(key), content.length, suffix));
                })
            .toList();
    fuzzDecoder(
        footers,
        payload ->
            ObjectFooter.decodeFooter(payload)
                .entriesByPartitionId()
                .values()
                .forEach(entries -> entries.forEach(FormatFuzzTest::assertValidRange)));
  }

  @Test
  void decodesAMutatedUsageTableToValidEntriesOrRejectsIt() {
    List<byte[]> usageTables =
        fixture.controller.createSnapshot().shards().stream()
            .map(ShardHeader::usageTable)
            .filter(Objects::nonNull)
            .map(this::copyPayload)
            .filter(payload -> payload.length > 0)
            .toList();
    fuzzDecoder(
        usageTables,
        payload -> {
          ObjectId previousId = new ObjectId(0, 0);
          for (UsageTable.Row row : new UsageTable(payload)) {
            UsageEntry entry = row.usage();
            assertTrue(entry.objectId().compareTo(previousId) >= 0, entry.toString());
            assertTrue(
                entry.liveBytes() >= 0 && entry.liveBytes() <= entry.sizeBytes(), entry.toString());
            previousId = entry.objectId();
          }
        });
  }

  /** Requires that {@code decoder} accepts some mutations and throws only CorruptDataException. */
  private static void fuzzDecoder(List<byte[]> payloads, Consumer<byte[]> decoder) {
    var random = new SplittableRandom(1);
    int rejectedCount = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] mutated = mutateBytes(payloads.get(random.nextInt(payloads.size())), random);
      try {
        decoder.accept(mutated);
      } catch (CorruptDataException _) {
        rejectedCount++;
      } catch (RuntimeException e) {
        throw new AssertionError("payload=" + HexFormat.of().formatHex(mutated), e);
      }
    }
    assertTrue(
        rejectedCount > 0 && rejectedCount < ITERATION_COUNT, "rejectedCount=" + rejectedCount);
  }

  private static byte[] mutateBytes(byte[] original, SplittableRandom random) {
    byte[] bytes = original.clone();
    // Half of the mutations hit the last bytes, which are the footer of an object.
    int index =
        bytes.length
            - 1
            - random.nextInt(random.nextBoolean() ? bytes.length : Math.min(bytes.length, 64));
    switch (random.nextInt(5)) {
      case 0 -> bytes[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      case 1 -> bytes[index] = (byte) random.nextInt();
      case 2 ->
          Arrays.fill(bytes, index, Math.min(bytes.length, index + random.nextInt(12)), (byte) -1);
      case 3 -> bytes = Arrays.copyOf(bytes, index);
      default -> {
        byte[] inserted = new byte[1 + random.nextInt(10)];
        random.nextBytes(inserted);
        bytes =
            ByteBuffer.allocate(bytes.length + inserted.length)
                .put(bytes, 0, index)
                .put(inserted)
                .put(bytes, index, bytes.length - index)
                .array();
      }
    }
    return bytes;
  }

  private static boolean isIntact(ObjectId objectId, byte[] content) {
    try {
      return ObjectInspection.inspectObject(objectId, Unpooled.wrappedBuffer(content))
          .problems()
          .isEmpty();
    } catch (CorruptDataException _) {
      return false;
    }
  }

  private static void assertValidRange(IndexEntry entry) {
    BlockLocation location = entry.location();
    assertTrue(
        entry.startOffset() >= 0
            && entry.endOffset() > entry.startOffset()
            && location.position() >= 0
            && location.getPayloadSizeBytes() >= 0
            && location.getEndPosition() > location.position(),
        entry::toString);
  }

  private byte[] copyPayload(BlockLocation location) {
    return Arrays.copyOfRange(
        fixture.store.getContent(ObjectKeys.formatKey("test-cluster", location.objectId())),
        location.position(),
        location.position() + location.getPayloadSizeBytes());
  }

  private static HistoryFixture createPopulatedFixture() {
    var fixture = new HistoryFixture(1, 1, Map.of());
    List<PartitionModel> models = fixture.createTopic(20, Map.of());
    for (int round = 0; round < 4; round++) {
      for (PartitionModel model : models) {
        model.appendTransactional(round, fixture.createRecord(10));
        fixture.appendBatches(model, 30, 200);
        model.appendMarker(round, false, fixture.scheduler.getWallTimeMs());
      }
      fixture.uploadFlush();
      fixture.scheduler.runFor(30_000);
    }
    models.forEach(model -> fixture.appendBatches(model, 1, 10));
    fixture.uploadFlush();
    return fixture;
  }
}
