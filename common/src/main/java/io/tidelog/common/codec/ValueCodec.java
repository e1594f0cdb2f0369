package io.tidelog.common.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The encoding of one type. Every value takes at least one byte, which bounds element counts. */
interface ValueCodec {
  void writeValue(Encoder encoder, @Nullable Object value);

  @Nullable Object readValue(Decoder decoder);

  /** Returns a codec for the non-null values of {@code type}. */
  static <T> ValueCodec of(
      Class<T> type, BiConsumer<Encoder, T> writer, Function<Decoder, Object> reader) {
    return new ValueCodec() {
      @Override
      public void writeValue(Encoder encoder, @Nullable Object value) {
        if (value == null) {
          throw CodecException.ofUndeclaredNull(type);
        }
        writer.accept(encoder, type.cast(value));
      }

      @Override
      public Object readValue(Decoder decoder) {
        return reader.apply(decoder);
      }
    };
  }
}
