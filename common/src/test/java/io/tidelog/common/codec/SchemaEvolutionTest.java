package io.tidelog.common.codec;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.UnknownFieldSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SchemaEvolutionTest {
  enum OldMode {
    FIRST
  }

  enum NewMode {
    FIRST,
    @Since(2)
    SECOND
  }

  record OldItem(long id) {}

  record NewItem(long id, String label) {}

  sealed interface OldMessage {}

  @Tag(7)
  record OldVariant(List<OldItem> items) implements OldMessage {}

  sealed interface NewMessage {}

  @Tag(7)
  record RenamedVariant(
      List<NewItem> items,
      boolean flag,
      double ratio,
      UUID id,
      NewMode mode,
      NewItem nested,
      Set<Long> set,
      Map<String, NewItem> map,
      @Nullable Long optional,
      @Nullable NewMessage next)
      implements NewMessage {}

  @Tag(8)
  @Since(1)
  record AddedVariant() implements NewMessage {}

  record Wrapper(List<NewMessage> messages, NewMode mode) {}

  record OldPayload(OldItem item, ByteBuf data) {}

  record ItemWithData(long id, ByteBuf data) {}

  record NewPayload(ItemWithData item, ByteBuf data) {}

  @Stored("object-metadata")
  record ExtendedMetadata(
      String key, long sizeBytes, String etag, long modifiedTimeMs, List<String> labels) {}

  private static final byte[] VERSION_1_METADATA = {2, 'k', -56, 1, 4, 'e', 't', 1};

  private static <S, T> T convertValue(Class<S> sourceType, S value, Class<T> targetType) {
    return RecordCodec.of(targetType).decodeValue(RecordCodec.of(sourceType).encodeValue(value));
  }

  @Test
  void anOldReaderSkipsAppendedComponents() {
    var item = new NewItem(5, "five");
    var message =
        new RenamedVariant(
            List.of(item),
            true,
            0.5,
            new UUID(1, 2),
            NewMode.SECOND,
            item,
            Set.of(3L),
            Map.of("key", item),
            0L,
            new AddedVariant());
    assertEquals(message, convertValue(NewMessage.class, message, NewMessage.class));
    assertEquals(
        new OldVariant(List.of(new OldItem(5))),
        convertValue(NewMessage.class, message, OldMessage.class));
  }

  @Test
  void aNewReaderFillsAbsentComponentsWithDefaults() {
    assertEquals(
        new RenamedVariant(
            List.of(new NewItem(5, "")),
            false,
            0,
            new UUID(0, 0),
            NewMode.FIRST,
            new NewItem(0, ""),
            Set.of(),
            Map.of(),
            null,
            null),
        convertValue(OldMessage.class, new OldVariant(List.of(new OldItem(5))), NewMessage.class));
  }

  @Test
  void anOldReaderRefusesANewVariantOrConstant() {
    assertThrows(
        UnknownVariantException.class,
        () -> convertValue(NewMessage.class, new AddedVariant(), OldMessage.class));
    assertThrows(
        UnknownVariantException.class,
        () -> convertValue(NewMode.class, NewMode.SECOND, OldMode.class));
  }

  @Test
  void aValueRequiresTheHighestLevelOfItsContent() {
    var codec = RecordCodec.of(Wrapper.class);
    List<NewMessage> added = List.of(new AddedVariant());
    assertEquals(0, codec.getRequiredLevel(new Wrapper(List.of(), NewMode.FIRST)));
    assertEquals(1, codec.getRequiredLevel(new Wrapper(added, NewMode.FIRST)));
    assertEquals(2, codec.getRequiredLevel(new Wrapper(added, NewMode.SECOND)));
  }

  @Test
  void anOldReaderSkipsAnUnknownAttachment() {
    ByteBuf body = Unpooled.buffer();
    var attachments = new ArrayList<ByteBuf>();
    RecordCodec.of(NewPayload.class)
        .encodeValue(
            new NewPayload(new ItemWithData(1, Unpooled.copyLong(9)), Unpooled.copyInt(4)),
            body,
            attachments);
    ByteBuf attachmentBytes = Unpooled.copiedBuffer(attachments.toArray(ByteBuf[]::new));
    assertEquals(
        new OldPayload(new OldItem(1), Unpooled.copyInt(4)),
        RecordCodec.of(OldPayload.class).decodeValue(body, attachmentBytes));
    assertEquals(2, attachmentBytes.refCnt());
  }

  @Test
  void protocolBuffersParsesTheEncoding() throws IOException {
    byte[] encoded = RecordCodec.of(NewItem.class).encodeValue(new NewItem(-1, "label"));
    UnknownFieldSet item = UnknownFieldSet.parseFrom(encoded).getField(1).getGroupList().getFirst();
    assertEquals(List.of(1L), item.getField(1).getVarintList());
    assertEquals("label", item.getField(2).getLengthDelimitedList().getFirst().toStringUtf8());
  }

  @Test
  void readsVersion1IntoARecordWithAppendedComponents() {
    assertEquals(
        new ExtendedMetadata("k", 100, "et", -1, List.of()),
        RecordCodec.of(ExtendedMetadata.class).decodeValue(VERSION_1_METADATA));
  }

  @Test
  void rejectsVersion1WithAWrongLength() {
    for (int length = 0; length < 2 * VERSION_1_METADATA.length; length++) {
      byte[] bytes = Arrays.copyOf(VERSION_1_METADATA, length);
      if (length != VERSION_1_METADATA.length) {
        assertThrows(
            CodecException.class, () -> RecordCodec.of(ExtendedMetadata.class).decodeValue(bytes));
      }
    }
  }

  @Test
  void rejectsAVersion1ProducerCountBeforeAllocatingForIt() {
    var migration = new Version1Migration(Version1Migration.readListing());
    // endOffset, timeSeconds, maxExpiredProducerId, entryCount=2^27 and an empty array.
    byte[] state = {0, 0, 0, -128, -128, -128, -128, 1, 0};

    var error =
        assertThrows(
            CodecException.class, () -> migration.transcodeValue("partition-state", state));

    assertEquals("entryCount=134217728 does not fit into sizeBytes=0", error.getMessage());
  }

  @Test
  void noVersion1VariantBeginsLikeACurrentValue() {
    Schema.parseListing(Version1Migration.readListing()).declarationsByName().values().stream()
        .filter(declaration -> declaration.kind() == Schema.Kind.VARIANTS)
        .flatMap(declaration -> declaration.members().stream())
        .map(variant -> variant.type().name())
        .forEach(
            name ->
                assertNotEquals(
                    Version1Migration.CURRENT_FIRST_BYTE, name.hashCode() >>> 24, name));
  }
}
