package io.tidelog.common.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import org.agrona.collections.LongArrayList;

/** The types without nested values. One class instead of a lambda each, which starts faster. */
enum ScalarCodec implements ValueCodec {
  BOOLEAN(Boolean.class, WIRETYPE_VARINT),
  BYTE(Byte.class, WIRETYPE_VARINT),
  SHORT(Short.class, WIRETYPE_VARINT),
  CHARACTER(Character.class, WIRETYPE_VARINT),
  INT(Integer.class, WIRETYPE_VARINT),
  LONG(Long.class, WIRETYPE_VARINT),
  FLOAT(Float.class, WIRETYPE_FIXED32),
  DOUBLE(Double.class, WIRETYPE_FIXED64),
  STRING(String.class, WIRETYPE_LENGTH_DELIMITED),
  IDENTIFIER(UUID.class, WIRETYPE_LENGTH_DELIMITED),
  BYTE_ARRAY(byte[].class, WIRETYPE_LENGTH_DELIMITED),
  INT_ARRAY(int[].class, WIRETYPE_LENGTH_DELIMITED),
  LONG_ARRAY(long[].class, WIRETYPE_LENGTH_DELIMITED),
  ATTACHMENT(ByteBuf.class, WIRETYPE_VARINT);

  static final int UUID_SIZE_BYTES = 16;

  private final Class<?> type;
  private final int wireType;

  ScalarCodec(Class<?> type, int wireType) {
    this.type = type;
    this.wireType = wireType;
  }

  static Optional<ValueCodec> findCodec(Class<?> type) {
    Class<?> boxedType = MethodType.methodType(type).wrap().returnType();
    for (ScalarCodec codec : values()) {
      if (codec.type == boxedType) {
        return Optional.of(codec);
      }
    }
    return Optional.empty();
  }

  @Override
  public int getWireType() {
    return wireType;
  }

  @Override
  public void writeValue(Encoder encoder, Object value) throws IOException {
    CodedOutputStream output = encoder.getOutput();
    switch (this) {
      case BOOLEAN -> output.writeBoolNoTag((Boolean) value);
      case BYTE, SHORT, INT, LONG -> output.writeSInt64NoTag(((Number) value).longValue());
      case CHARACTER -> output.writeSInt64NoTag((Character) value);
      case FLOAT -> output.writeFloatNoTag((Float) value);
      case DOUBLE -> output.writeDoubleNoTag((Double) value);
      case STRING -> output.writeByteArrayNoTag(((String) value).getBytes(UTF_8));
      case IDENTIFIER -> {
        var id = (UUID) value;
        output.writeUInt32NoTag(UUID_SIZE_BYTES);
        // A UUID is big-endian, and a fixed64 is little-endian.
        output.writeFixed64NoTag(Long.reverseBytes(id.getMostSignificantBits()));
        output.writeFixed64NoTag(Long.reverseBytes(id.getLeastSignificantBits()));
      }
      case BYTE_ARRAY -> output.writeByteArrayNoTag((byte[]) value);
      case INT_ARRAY -> writePacked(output, Arrays.stream((int[]) value).asLongStream().toArray());
      case LONG_ARRAY -> writePacked(output, (long[]) value);
      case ATTACHMENT -> encoder.writeAttachment((ByteBuf) value);
    }
  }

  @Override
  public Object readValue(Decoder decoder) throws IOException {
    CodedInputStream input = decoder.getInput();
    return switch (this) {
      case BOOLEAN -> input.readBool();
      case BYTE -> (byte) decoder.readInt(Byte.MIN_VALUE, Byte.MAX_VALUE);
      case SHORT -> (short) decoder.readInt(Short.MIN_VALUE, Short.MAX_VALUE);
      case CHARACTER -> (char) decoder.readInt(Character.MIN_VALUE, Character.MAX_VALUE);
      case INT -> decoder.readInt(Integer.MIN_VALUE, Integer.MAX_VALUE);
      case LONG -> input.readSInt64();
      case FLOAT -> input.readFloat();
      case DOUBLE -> input.readDouble();
      case STRING -> input.readString();
      case IDENTIFIER -> {
        int sizeBytes = input.readUInt32();
        if (sizeBytes != UUID_SIZE_BYTES) {
          throw new CodecException("A UUID has sizeBytes=" + sizeBytes);
        }
        yield new UUID(
            Long.reverseBytes(input.readFixed64()), Long.reverseBytes(input.readFixed64()));
      }
      case BYTE_ARRAY -> input.readByteArray();
      case INT_ARRAY -> Arrays.stream(readPacked(input)).mapToInt(Math::toIntExact).toArray();
      case LONG_ARRAY -> readPacked(input);
      case ATTACHMENT -> decoder.readAttachment();
    };
  }

  @Override
  public Object createDefault() {
    return switch (this) {
      case BOOLEAN -> false;
      case BYTE -> (byte) 0;
      case SHORT -> (short) 0;
      case CHARACTER -> (char) 0;
      case INT -> 0;
      case LONG -> 0L;
      case FLOAT -> 0f;
      case DOUBLE -> 0d;
      case STRING -> "";
      case IDENTIFIER -> new UUID(0, 0);
      case BYTE_ARRAY -> new byte[0];
      case INT_ARRAY -> new int[0];
      case LONG_ARRAY -> new long[0];
      case ATTACHMENT -> Unpooled.EMPTY_BUFFER;
    };
  }

  private static void writePacked(CodedOutputStream output, long[] elements) throws IOException {
    int sizeBytes = 0;
    for (long element : elements) {
      sizeBytes += CodedOutputStream.computeSInt64SizeNoTag(element);
    }
    output.writeUInt32NoTag(sizeBytes);
    for (long element : elements) {
      output.writeSInt64NoTag(element);
    }
  }

  private static long[] readPacked(CodedInputStream input) throws IOException {
    int outerLimit = input.pushLimit(input.readUInt32());
    var elements = new LongArrayList();
    while (!input.isAtEnd()) {
      elements.addLong(input.readSInt64());
    }
    input.popLimit(outerLimit);
    return elements.toLongArray();
  }
}
