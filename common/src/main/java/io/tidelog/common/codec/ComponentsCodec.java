package io.tidelog.common.codec;

import java.io.IOException;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a record as a group in which the component at index N is field N + 1. */
final class ComponentsCodec implements ValueCodec {
  /**
   * @param omittedValue zero or false for a primitive component, whose field is then left out
   */
  private record Component(Field field, FieldType type, @Nullable Object omittedValue) {}

  private final Class<?> type;
  private final int requiredLevel;
  private final Constructor<?> constructor;
  private final List<Component> components = new ArrayList<>();

  ComponentsCodec(Class<?> type) throws ReflectiveOperationException {
    this.type = type;
    requiredLevel = FeatureLevel.getRequiredLevel(type);
    constructor =
        type.getDeclaredConstructor(
            Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
    constructor.setAccessible(true);
  }

  /** Completes the construction. A separate step, since a component may refer to this record. */
  void resolveComponents(Function<AnnotatedType, FieldType> resolver)
      throws ReflectiveOperationException {
    for (RecordComponent component : type.getRecordComponents()) {
      Field field = type.getDeclaredField(component.getName());
      field.setAccessible(true);
      FieldType fieldType = resolver.apply(component.getAnnotatedType());
      components.add(
          new Component(
              field,
              fieldType,
              component.getType().isPrimitive() ? fieldType.codec().createDefault() : null));
    }
  }

  @Override
  public void writeValue(Encoder encoder, Object value) throws IOException {
    encoder.requireLevel(requiredLevel);
    for (int index = 0; index < components.size(); index++) {
      Component component = components.get(index);
      try {
        Object componentValue = component.field().get(value);
        if (componentValue == null) {
          component.type().checkNullable();
        } else if (!componentValue.equals(component.omittedValue())) {
          encoder.writeField(index + 1, component.type().codec(), componentValue);
        }
      } catch (IllegalAccessException | CodecException e) {
        throw new CodecException(
            "%s.%s: %s"
                .formatted(type.getSimpleName(), component.field().getName(), e.getMessage()),
            e);
      }
    }
  }

  @Override
  public Object readValue(Decoder decoder) throws IOException {
    @Nullable Object[] arguments = new Object[components.size()];
    int fieldNumber;
    while ((fieldNumber = decoder.readFieldNumber()) != Decoder.NO_FIELD) {
      int index = fieldNumber - 1;
      if (index >= arguments.length) {
        decoder.skipField();
      } else if (arguments[index] != null) {
        throw new CodecException(type.getSimpleName() + " repeats fieldNumber=" + fieldNumber);
      } else {
        arguments[index] = decoder.readField(components.get(index).type().codec());
      }
    }
    return createRecord(arguments);
  }

  @Override
  public Object createDefault() {
    return createRecord(new Object[components.size()]);
  }

  private Object createRecord(@Nullable Object[] arguments) {
    for (int index = 0; index < arguments.length; index++) {
      FieldType fieldType = components.get(index).type();
      if (arguments[index] == null && !fieldType.nullable()) {
        arguments[index] = fieldType.codec().createDefault();
      }
    }
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new CodecException("Invalid " + type.getSimpleName() + ": " + e.getCause(), e);
    }
  }
}
