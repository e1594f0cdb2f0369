package io.tidelog.system.security;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Turns a valid request into a well-formed one with extreme counts, lengths, values and
 * repetitions. It edits Kafka's schema structs, since the message classes are slow for such
 * requests.
 */
final class ExtremeRequests {
  private static final int MAX_SIZE_BYTES = 15 << 20;

  /** How the elements of an enlarged array differ. */
  private enum Keys {
    EQUAL,
    CONSECUTIVE,
    COLLIDING
  }

  private record Slot(Struct struct, BoundField field, int depth) {}

  /** A request with its size field, and the changes that produced it. */
  record Frame(byte[] bytes, String description) {}

  private final RandomGenerator random;
  private final List<Slot> slots = new ArrayList<>();

  private ExtremeRequests(RandomGenerator random) {
    this.random = random;
  }

  static Frame createFrame(ApiMessage valid, short version, RandomGenerator random) {
    ApiKeys apiKey = ApiKeys.forId(valid.apiKey());
    Struct request =
        apiKey.messageType.requestSchemas()[version].read(
            MessageUtil.toByteBufferAccessor(valid, version).buffer());
    String changes = new ExtremeRequests(random).mutateRequest(request);
    var header =
        new RequestHeader(
            apiKey, version, random.nextInt(8) == 0 ? "c".repeat(30_000) : "fuzzer", 0);
    ByteBuffer headerBytes =
        MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion()).buffer();
    int sizeBytes = headerBytes.remaining() + request.sizeOf();
    ByteBuffer frame =
        ByteBuffer.allocate(Integer.BYTES + sizeBytes).putInt(sizeBytes).put(headerBytes);
    request.writeTo(frame);
    return new Frame(
        frame.array(), "%s v%d, %d bytes, %s".formatted(apiKey, version, sizeBytes, changes));
  }

  /** Returns one of 2^18 distinct names that have the same hash code. */
  static String createCollidingName(String prefix, int index) {
    var name = new StringBuilder(prefix);
    for (int bit = 0; bit < 18; bit++) {
      name.append((index >> bit) % 2 == 0 ? "Aa" : "BB");
    }
    return name.toString();
  }

  private String mutateRequest(Struct request) {
    collectSlots(request, 0);
    Collections.shuffle(slots, random);
    // Arrays have the most effect. Inner fields change first, so that an outer array repeats them.
    return Stream.concat(
            slots.stream().filter(slot -> slot.field().def.type.isArray()).limit(random.nextInt(3)),
            slots.stream().limit(chooseOne(0, 1, 1, 2)))
        .distinct()
        .sorted(Comparator.comparingInt(Slot::depth).reversed())
        .map(slot -> slot.field().def.name + "=" + mutateSlot(slot))
        .collect(Collectors.joining(" "));
  }

  private void collectSlots(Struct struct, int depth) {
    for (BoundField field : struct.schema().fields()) {
      slots.add(new Slot(struct, field, depth));
      if (field.def.type.isArray() && !hasElements(struct.get(field)) && random.nextBoolean()) {
        struct.set(
            field, new Object[] {createValue(field.def.type.arrayElementType().orElseThrow())});
      }
      Object value = struct.get(field);
      if ((hasElements(value) ? ((Object[]) value)[0] : value) instanceof Struct child) {
        collectSlots(child, depth + 1);
      }
    }
  }

  /** Returns a description of the new value. */
  private String mutateSlot(Slot slot) {
    Type type = slot.field().def.type;
    Object current = slot.struct().get(slot.field());
    if (type.isArray()) {
      Type elementType = type.arrayElementType().orElseThrow();
      Object element = hasElements(current) ? ((Object[]) current)[0] : createValue(elementType);
      Keys keys = chooseOne(Keys.values());
      int count =
          Math.min(
              chooseOne(15, 300, 2000, 10_000, 40_000, 65_536, 250_000),
              Math.max(1, MAX_SIZE_BYTES / elementType.sizeOf(changeKey(element, keys, 250_000))));
      slot.struct()
          .set(
              slot.field(),
              IntStream.range(0, count)
                  .mapToObj(index -> changeKey(element, keys, index))
                  .toArray());
      return count + "x" + keys;
    }
    int length = chooseOne(249, 4000, 32_700);
    Object value =
        switch (current == null ? createValue(type) : current) {
          case String text ->
              text + chooseOne("x", "x", "\n", "(").repeat(Math.max(0, length - text.length()));
          case ByteBuffer _ -> ByteBuffer.allocate(length * 400);
          case MemoryRecords _ -> createBatch(length);
          case Map<?, ?> _ ->
              IntStream.range(100, 100 + length)
                  .boxed()
                  .collect(
                      Collectors.toMap(
                          tag -> tag,
                          tag -> new RawTaggedField(tag, new byte[1]),
                          (first, _) -> first,
                          TreeMap::new));
          case Boolean flag -> !flag;
          case Byte _ ->
              chooseOne(Byte.MIN_VALUE, Byte.MAX_VALUE, (byte) 1, (byte) 4, (byte) 8, (byte) 32);
          case Short _ -> chooseOne(Short.MIN_VALUE, Short.MAX_VALUE);
          case Integer _ ->
              type.equals(Type.UINT16)
                  ? 65_535
                  : chooseOne(Integer.MIN_VALUE, Integer.MAX_VALUE, 1 << 20);
          case Long _ -> chooseOne(Long.MIN_VALUE, Long.MAX_VALUE);
          case Double _ -> chooseOne(Double.NaN, Double.MAX_VALUE, Double.MIN_VALUE);
          case Object other -> other;
        };
    slot.struct().set(slot.field(), value);
    return value instanceof Number || value instanceof Boolean ? value.toString() : "size" + length;
  }

  private MemoryRecords createBatch(int recordCount) {
    var headers = new Header[chooseOne(0, 20)];
    Arrays.fill(headers, new RecordHeader("h", new byte[0]));
    var records = new SimpleRecord[recordCount];
    Arrays.fill(
        records,
        new SimpleRecord(
            System.currentTimeMillis(), new byte[1], new byte[chooseOne(0, 400)], headers));
    return MemoryRecords.withRecords(
        Compression.of(chooseOne(CompressionType.values())).build(), records);
  }

  /** Changes a scalar, or the first name, number or id of a struct. */
  private static Object changeKey(Object element, Keys keys, int index) {
    if (keys == Keys.EQUAL) {
      return element;
    }
    boolean colliding = keys == Keys.COLLIDING;
    return switch (element) {
      case String name -> colliding ? createCollidingName(name, index) : name + index;
      case Integer _ -> colliding ? index * 12_287 : index;
      case Long _ -> colliding ? index * 0x100000001L : index;
      case Uuid _ -> new Uuid(colliding ? index : 7, index);
      case Struct struct -> {
        var copy = new Struct(struct.schema());
        boolean changed = false;
        for (BoundField field : struct.schema().fields()) {
          Object value = struct.get(field);
          boolean isKey =
              !changed
                  && (value instanceof String
                      || value instanceof Integer
                      || value instanceof Long
                      || value instanceof Uuid);
          copy.set(field, isKey ? changeKey(value, keys, index) : value);
          changed |= isKey;
        }
        yield copy;
      }
      default -> element;
    };
  }

  /** Returns the smallest value of {@code type} that is not null. */
  private static Object createValue(Type type) {
    if (type instanceof Schema schema) {
      var struct = new Struct(schema);
      for (BoundField field : schema.fields()) {
        struct.set(field, createValue(field.def.type));
      }
      return struct;
    }
    if (type.isArray()) {
      return new Object[0];
    }
    // A compact length of 1 means empty.
    return type.read(
        ByteBuffer.allocate(16).put(0, (byte) (type.toString().startsWith("COMPACT") ? 1 : 0)));
  }

  private static boolean hasElements(Object value) {
    return value instanceof Object[] elements && elements.length > 0;
  }

  @SafeVarargs
  private <T> T chooseOne(T... options) {
    return options[random.nextInt(options.length)];
  }
}
