package io.tidelog.system.protocol.differential;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Type;

/** Reflection over Kafka's generated message classes. */
final class MessageFields {
  private MessageFields() {}

  /** Returns the protocol's fields of any version, tagged ones included. */
  static List<Field> listFields(Message message) {
    return Arrays.stream(message.getClass().getDeclaredFields())
        .filter(
            field ->
                !Modifier.isStatic(field.getModifiers())
                    && !Modifier.isPrivate(field.getModifiers()))
        .peek(field -> field.setAccessible(true))
        .toList();
  }

  /** Returns the wire type of a field, or null if {@code version} lacks it or it is tagged. */
  static Type findWireType(Field field, short version) {
    Schema schema =
        assertDoesNotThrow(
            () -> (Schema[]) field.getDeclaringClass().getField("SCHEMAS").get(null))[version];
    return Arrays.stream(schema.fields())
        .filter(candidate -> candidate.def.name.replace("_", "").equalsIgnoreCase(field.getName()))
        .map(candidate -> candidate.def.type)
        .findAny()
        .orElse(null);
  }

  /** Returns the element class of a list or of a generated collection. */
  static Class<?> getElementType(Field field) {
    var generic =
        field.getType() == List.class
            ? field.getGenericType()
            : field.getType().getGenericSuperclass();
    return (Class<?>) ((ParameterizedType) generic).getActualTypeArguments()[0];
  }

  static Object getValue(Message message, Field field) {
    return assertDoesNotThrow(() -> field.get(message));
  }

  static void setValue(Message message, Field field, Object value) {
    assertDoesNotThrow(() -> field.set(message, value));
  }

  static Object createCollection(Class<?> type, int capacity) {
    return assertDoesNotThrow(() -> type.getConstructor(int.class).newInstance(capacity));
  }

  static <T> T createInstance(Class<T> type) {
    return assertDoesNotThrow(() -> type.getConstructor().newInstance());
  }
}
