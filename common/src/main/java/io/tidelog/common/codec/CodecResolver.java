package io.tidelog.common.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the codec of one root type, and of every type that it refers to, by reflection. */
final class CodecResolver {
  private final Map<Class<?>, ValueCodec> codecsByRecord = new HashMap<>();

  ValueCodec resolveClass(Class<?> type) {
    if (type.isRecord()) {
      return resolveRecord(type);
    }
    if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      return ValueCodec.of(
          Enum.class,
          (encoder, constant) -> encoder.writeLong(constant.ordinal()),
          decoder -> constants[decoder.readInt(0, constants.length - 1)]);
    }
    if (type.isSealed()) {
      return resolveSealedType(type);
    }
    return ScalarCodec.findCodec(type)
        .orElseThrow(() -> new IllegalArgumentException("No encoding for " + type));
  }

  private ValueCodec resolveRecord(Class<?> type) {
    ValueCodec existingCodec = codecsByRecord.get(type);
    if (existingCodec != null) {
      return existingCodec;
    }
    try {
      var codec = new ComponentsCodec(type);
      codecsByRecord.put(type, codec);
      codec.resolveComponents(this::resolveComponent);
      return codec;
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("No encoding for " + type, e);
    }
  }

  private ValueCodec resolveSealedType(Class<?> type) {
    var tagsByVariant = new HashMap<Class<?>, Integer>();
    var codecsByTag = new HashMap<Integer, ValueCodec>();
    for (Class<?> variant : listVariants(type).distinct().toList()) {
      int tag = variant.getName().substring(variant.getName().lastIndexOf('.') + 1).hashCode();
      tagsByVariant.put(variant, tag);
      if (codecsByTag.put(tag, resolveClass(variant)) != null) {
        throw new IllegalArgumentException("Rename " + variant + ": its tag is not unique");
      }
    }
    return ValueCodec.of(
        type,
        (encoder, value) -> {
          int tag =
              requireNonNull(
                  tagsByVariant.get(
                      value instanceof Enum<?> constant
                          ? constant.getDeclaringClass()
                          : value.getClass()));
          encoder.output().writeInt(tag);
          requireNonNull(codecsByTag.get(tag)).writeValue(encoder, value);
        },
        decoder -> {
          int tag = decoder.getInput().readInt();
          ValueCodec codec = codecsByTag.get(tag);
          if (codec == null) {
            throw new CodecException(type.getSimpleName() + " has no variant with tag=" + tag);
          }
          return requireNonNull(codec.readValue(decoder));
        });
  }

  private static Stream<Class<?>> listVariants(Class<?> type) {
    return type.isSealed() && !type.isEnum()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(CodecResolver::listVariants)
        : Stream.of(type);
  }

  private ValueCodec resolveComponent(AnnotatedType type) {
    ValueCodec codec = resolveType(type);
    return type.isAnnotationPresent(Nullable.class) ? new NullableCodec(codec) : codec;
  }

  private ValueCodec resolveType(AnnotatedType type) {
    if (type.getType() instanceof Class<?> plainClass) {
      return resolveClass(plainClass);
    }
    if (!(type instanceof AnnotatedParameterizedType genericType)) {
      throw new IllegalArgumentException("No encoding for " + type);
    }
    var rawClass = (Class<?>) ((ParameterizedType) type.getType()).getRawType();
    AnnotatedType[] arguments = genericType.getAnnotatedActualTypeArguments();
    if (rawClass == List.class) {
      return createCollectionCodec(resolveComponent(arguments[0]), Collections::unmodifiableList);
    }
    if (rawClass == Set.class) {
      return createCollectionCodec(
          resolveComponent(arguments[0]),
          elements -> Collections.unmodifiableSet(new LinkedHashSet<>(elements)));
    }
    if (rawClass == Map.class) {
      return createMapCodec(resolveComponent(arguments[0]), resolveComponent(arguments[1]));
    }
    return resolveClass(rawClass);
  }

  private static ValueCodec createCollectionCodec(
      ValueCodec elementCodec, Function<List<@Nullable Object>, Object> collectionFactory) {
    return ValueCodec.of(
        Collection.class,
        (encoder, elements) -> {
          encoder.writeLong(elements.size());
          for (Object element : elements) {
            elementCodec.writeValue(encoder, element);
          }
        },
        decoder -> {
          var elements = new ArrayList<@Nullable Object>();
          for (int count = decoder.readCount(); count > 0; count--) {
            elements.add(elementCodec.readValue(decoder));
          }
          return collectionFactory.apply(elements);
        });
  }

  private static ValueCodec createMapCodec(ValueCodec keyCodec, ValueCodec valueCodec) {
    return ValueCodec.of(
        Map.class,
        (encoder, map) -> {
          encoder.writeLong(map.size());
          for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
            keyCodec.writeValue(encoder, entry.getKey());
            valueCodec.writeValue(encoder, entry.getValue());
          }
        },
        decoder -> {
          var map = new LinkedHashMap<@Nullable Object, @Nullable Object>();
          for (int count = decoder.readCount(); count > 0; count--) {
            map.put(keyCodec.readValue(decoder), valueCodec.readValue(decoder));
          }
          return Collections.unmodifiableMap(map);
        });
  }

  private record NullableCodec(ValueCodec presentCodec) implements ValueCodec {
    @Override
    public void writeValue(Encoder encoder, @Nullable Object value) {
      encoder.writeLong(value == null ? 0 : 1);
      if (value != null) {
        presentCodec.writeValue(encoder, value);
      }
    }

    @Override
    public @Nullable Object readValue(Decoder decoder) {
      return decoder.readBoolean() ? presentCodec.readValue(decoder) : null;
    }
  }
}
