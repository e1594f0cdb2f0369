package io.tidelog.common.codec;

import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its components in order; a record without any takes one zero byte. */
final class ComponentsCodec implements ValueCodec {
  private record Component(Field field, ValueCodec codec) {}

  private final Class<?> type;
  private final Constructor<?> constructor;
  private final List<Component> components = new ArrayList<>();

  ComponentsCodec(Class<?> type) throws ReflectiveOperationException {
    this.type = type;
    constructor =
        type.getDeclaredConstructor(
            Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
    constructor.setAccessible(true);
  }

  /** Completes the construction. A separate step, since a component may refer to this record. */
  void resolveComponents(Function<AnnotatedType, ValueCodec> resolver)
      throws ReflectiveOperationException {
    for (RecordComponent component : type.getRecordComponents()) {
      Field field = type.getDeclaredField(component.getName());
      field.setAccessible(true);
      components.add(new Component(field, resolver.apply(component.getAnnotatedType())));
    }
  }

  @Override
  public void writeValue(Encoder encoder, @Nullable Object value) {
    if (value == null) {
      throw CodecException.ofUndeclaredNull(type);
    }
    if (components.isEmpty()) {
      encoder.writeLong(0);
    }
    for (Component component : components) {
      try {
        component.codec().writeValue(encoder, component.field().get(value));
      } catch (IllegalAccessException | CodecException e) {
        throw new CodecException(
            "%s.%s: %s"
                .formatted(type.getSimpleName(), component.field().getName(), e.getMessage()),
            e);
      }
    }
  }

  @Override
  public Object readValue(Decoder decoder) {
    if (components.isEmpty()) {
      decoder.readInt(0, 0);
    }
    decoder.enterRecord();
    @Nullable Object[] arguments = new Object[components.size()];
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] = components.get(index).codec().readValue(decoder);
    }
    decoder.exitRecord();
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new CodecException("Invalid " + type.getSimpleName() + ": " + e.getCause(), e);
    }
  }
}
