package io.tidelog.common.codec;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the codec of one root type, and of every type that it refers to, by reflection. */
final class CodecResolver {
  private final Map<Class<?>, ValueCodec> codecsByRecord = new HashMap<>();

  ValueCodec resolveClass(Class<?> type) {
    if (type.isRecord()) {
      return resolveRecord(type);
    }
    if (type.isEnum()) {
      return new EnumCodec(type);
    }
    if (type.isSealed()) {
      return new VariantCodec(type, this::resolveClass);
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

  private FieldType resolveComponent(AnnotatedType type) {
    return new FieldType(resolveType(type), type.isAnnotationPresent(Nullable.class));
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
    if (rawClass == List.class || rawClass == Set.class) {
      return new CollectionCodec(resolveComponent(arguments[0]), rawClass == Set.class);
    }
    if (rawClass == Map.class) {
      return new MapCodec(resolveComponent(arguments[0]), resolveComponent(arguments[1]));
    }
    return resolveClass(rawClass);
  }
}
