package io.tidelog.common.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  enum Color {
    RED,
    GREEN
  }

  sealed interface Shape<R> {}

  sealed interface Polygon<R> extends Shape<R> {}

  @Tag(1)
  record Square(int width, Color color) implements Polygon<String> {}

  @Tag(2)
  record Point() implements Shape<Long> {}

  @Tag(300)
  record Group(List<Shape<?>> shapes, @Nullable Group parent) implements Shape<Void> {}

  record Scalars(
      boolean flag,
      byte tiny,
      short small,
      char letter,
      int medium,
      long large,
      float ratio,
      double precise,
      String text,
      UUID id,
      @Nullable Long optional) {}

  record Containers(Map<String, List<@Nullable Integer>> map, Set<Long> set) {}

  record Vectors(byte @Nullable [] bytes, int[] ints, long[] longs) {}

  record Payload(String name, ByteBuf data) {}

  record Unsupported(Object value) {}

  private static <T> T roundTrip(Class<T> type, T value) {
    return RecordCodec.of(type).decodeValue(RecordCodec.of(type).encodeValue(value));
  }

  @Property(seed = "1")
  void roundTripsScalars(
      @ForAll int medium, @ForAll long large, @ForAll double precise, @ForAll String text) {
    var value =
        new Scalars(
            medium > 0,
            (byte) medium,
            (short) medium,
            (char) medium,
            medium,
            large,
            (float) precise,
            precise,
            text,
            new UUID(large, medium),
            large > 0 ? large : null);
    assertEquals(value, roundTrip(Scalars.class, value));
  }

  @Test
  void roundTripsNestedAndRecursiveSealedTypes() {
    var group =
        new Group(List.of(new Square(-3, Color.GREEN), new Point()), new Group(List.of(), null));
    assertEquals(group, roundTrip(Shape.class, group));
    assertNull(roundTrip(Void.class, null));
  }

  @Test
  void keepsCollectionOrder() {
    var map = new LinkedHashMap<String, List<Integer>>();
    map.put("z", Arrays.asList(1, null));
    map.put("a", List.of());
    var value = new Containers(map, new LinkedHashSet<>(List.of(9L, 1L, 5L)));
    assertEquals(value.toString(), roundTrip(Containers.class, value).toString());
  }

  @Test
  void encodesArraysAsVarints() {
    var codec = RecordCodec.of(Vectors.class);
    byte[] encoded = codec.encodeValue(new Vectors(null, new int[] {-1, 64}, new long[] {3}));
    assertArrayEquals(new byte[] {0x0B, 0x12, 3, 1, -128, 1, 0x1A, 1, 6, 0x0C}, encoded);
    assertArrayEquals(new int[] {-1, 64}, codec.decodeValue(encoded).ints());
    assertArrayEquals(new long[] {3}, codec.decodeValue(encoded).longs());
  }

  @Test
  void passesByteBufComponentsWithoutCopy() {
    ByteBuf data = Unpooled.wrappedBuffer(new byte[] {1, 2, 3});
    ByteBuf body = Unpooled.buffer();
    var attachments = new ArrayList<ByteBuf>();
    RecordCodec.of(Payload.class).encodeValue(new Payload("p", data), body, attachments);
    assertEquals(List.of(data), attachments);
    assertEquals(data, RecordCodec.of(Payload.class).decodeValue(body, data.duplicate()).data());
    assertEquals(2, data.refCnt());
  }

  @Test
  void rejectsExcessiveCountsNestingAndTrailingBytes() {
    assertThrows(
        CodecException.class,
        () -> RecordCodec.of(long[].class).decodeValue(new byte[] {0x0A, -2, -1, -1, -1, 7}));
    assertThrows(
        CodecException.class,
        () -> RecordCodec.of(Long.class).decodeValue(new byte[] {0x08, 0, 0x08}));
    byte[] nestedGroups = new byte[100_000];
    Arrays.fill(nestedGroups, (byte) 0x13);
    nestedGroups[0] = 0x0B;
    var error =
        assertThrows(
            CodecException.class, () -> RecordCodec.of(Group.class).decodeValue(nestedGroups));
    assertEquals("Records are nested deeper than 64", error.getMessage());
  }

  @Test
  void rejectsEveryTruncation() {
    var codec = RecordCodec.of(Group.class);
    byte[] encoded =
        codec.encodeValue(new Group(List.of(new Square(300, Color.RED), new Point()), null));
    for (int length = 0; length < encoded.length; length++) {
      byte[] prefix = Arrays.copyOf(encoded, length);
      assertThrows(CodecException.class, () -> codec.decodeValue(prefix));
    }
  }

  @Test
  void namesTheComponentThatCannotBeEncoded() {
    var error =
        assertThrows(
            CodecException.class,
            () -> RecordCodec.of(Square.class).encodeValue(new Square(1, null)));
    assertTrue(error.getMessage().startsWith("Square.color"), error.getMessage());
    assertThrows(IllegalArgumentException.class, () -> RecordCodec.of(Unsupported.class));
  }
}
