package io.tidelog.common.codec;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Encodes a sealed interface as a group with one field, numbered by the variant's {@link Tag}. */
final class VariantCodec implements ValueCodec {
  private static final int MAX_TAG = (1 << 29) - 1;

  private record Variant(Class<?> type, int tag, ValueCodec codec) {}

  private final Class<?> type;
  private final Map<Class<?>, Variant> variantsByClass = new HashMap<>();
  private final Map<Integer, Variant> variantsByTag = new HashMap<>();

  VariantCodec(Class<?> type, Function<Class<?>, ValueCodec> resolver) {
    this.type = type;
    for (Class<?> variantClass : listVariants(type).distinct().toList()) {
      Tag tag = variantClass.getAnnotation(Tag.class);
      if (tag == null || tag.value() < 1 || tag.value() > MAX_TAG) {
        throw new IllegalArgumentException(variantClass + " needs a @Tag in [1, " + MAX_TAG + "]");
      }
      var variant = new Variant(variantClass, tag.value(), resolver.apply(variantClass));
      variantsByClass.put(variantClass, variant);
      Variant duplicate = variantsByTag.put(variant.tag(), variant);
      if (duplicate != null) {
        throw new IllegalArgumentException(
            "%s and %s both have @Tag(%d)".formatted(duplicate.type(), variantClass, tag.value()));
      }
    }
  }

  private static Stream<Class<?>> listVariants(Class<?> type) {
    return type.isSealed() && !type.isEnum()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(VariantCodec::listVariants)
        : Stream.of(type);
  }

  @Override
  public void writeValue(Encoder encoder, Object value) throws IOException {
    Variant variant =
        requireNonNull(
            variantsByClass.get(
                value instanceof Enum<?> constant
                    ? constant.getDeclaringClass()
                    : value.getClass()));
    encoder.writeField(variant.tag(), variant.codec(), value);
  }

  @Override
  public Object readValue(Decoder decoder) throws IOException {
    int tag = decoder.readFieldNumber();
    if (tag == Decoder.NO_FIELD) {
      return createDefault();
    }
    Variant variant = variantsByTag.get(tag);
    if (variant == null) {
      throw new UnknownVariantException(type, tag);
    }
    Object value = decoder.readField(variant.codec());
    if (decoder.readFieldNumber() != Decoder.NO_FIELD) {
      throw new CodecException("A " + type.getSimpleName() + " has more than one variant");
    }
    return value;
  }

  @Override
  public Object createDefault() {
    throw new CodecException("A " + type.getSimpleName() + " is absent but not declared @Nullable");
  }
}
