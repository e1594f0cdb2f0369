package io.tidelog.common.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The types without nested values. One class instead of a lambda each, which starts faster. */
enum ScalarCodec implements ValueCodec {
  VOID(Void.class),
  BOOLEAN(Boolean.class),
  BYTE(Byte.class),
  SHORT(Short.class),
  CHARACTER(Character.class),
  INT(Integer.class),
  LONG(Long.class),
  FLOAT(Float.class),
  DOUBLE(Double.class),
  STRING(String.class),
  IDENTIFIER(UUID.class),
  BYTE_ARRAY(byte[].class),
  INT_ARRAY(int[].class),
  LONG_ARRAY(long[].class),
  ATTACHMENT(ByteBuf.class);

  private final Class<?> type;

  ScalarCodec(Class<?> type) {
    this.type = type;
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
  public void writeValue(Encoder encoder, @Nullable Object value) {
    if (value == null) {
      if (this != VOID) {
        throw CodecException.ofUndeclaredNull(type);
      }
      encoder.writeLong(0);
      return;
    }
    switch (this) {
      case VOID -> throw new CodecException("A Void must be null");
      case BOOLEAN -> encoder.writeLong((Boolean) value ? 1 : 0);
      case BYTE, SHORT, INT, LONG -> encoder.writeLong(((Number) value).longValue());
      case CHARACTER -> encoder.writeLong((Character) value);
      case FLOAT -> encoder.output().writeFloat((Float) value);
      case DOUBLE -> encoder.output().writeDouble((Double) value);
      case STRING -> encoder.writeBytes(((String) value).getBytes(UTF_8));
      case IDENTIFIER -> {
        var id = (UUID) value;
        encoder
            .output()
            .writeLong(id.getMostSignificantBits())
            .writeLong(id.getLeastSignificantBits());
      }
      case BYTE_ARRAY -> encoder.writeBytes((byte[]) value);
      case INT_ARRAY -> {
        int[] elements = (int[]) value;
        encoder.writeLong(elements.length);
        for (int element : elements) {
          encoder.writeLong(element);
        }
      }
      case LONG_ARRAY -> {
        long[] elements = (long[]) value;
        encoder.writeLong(elements.length);
        for (long element : elements) {
          encoder.writeLong(element);
        }
      }
      case ATTACHMENT -> encoder.writeAttachment((ByteBuf) value);
    }
  }

  @Override
  public @Nullable Object readValue(Decoder decoder) {
    return switch (this) {
      case VOID -> {
        decoder.readInt(0, 0);
        yield null;
      }
      case BOOLEAN -> decoder.readBoolean();
      case BYTE -> (byte) decoder.readInt(Byte.MIN_VALUE, Byte.MAX_VALUE);
      case SHORT -> (short) decoder.readInt(Short.MIN_VALUE, Short.MAX_VALUE);
      case CHARACTER -> (char) decoder.readInt(Character.MIN_VALUE, Character.MAX_VALUE);
      case INT -> decoder.readInt();
      case LONG -> decoder.readLong();
      case FLOAT -> decoder.getInput().readFloat();
      case DOUBLE -> decoder.getInput().readDouble();
      case STRING -> new String(decoder.readBytes(), UTF_8);
      case IDENTIFIER -> new UUID(decoder.getInput().readLong(), decoder.getInput().readLong());
      case BYTE_ARRAY -> decoder.readBytes();
      case INT_ARRAY -> {
        int[] elements = new int[decoder.readCount()];
        Arrays.setAll(elements, _ -> decoder.readInt());
        yield elements;
      }
      case LONG_ARRAY -> {
        long[] elements = new long[decoder.readCount()];
        Arrays.setAll(elements, _ -> decoder.readLong());
        yield elements;
      }
      case ATTACHMENT -> decoder.readAttachment();
    };
  }
}
