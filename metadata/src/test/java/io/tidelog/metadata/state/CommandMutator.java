package io.tidelog.metadata.state;

import io.tidelog.metadata.protocol.Command;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Creates well-typed commands that no correct node would send. */
public final class CommandMutator {
  private static final long[] EXTREME_VALUES = {
    -1, Integer.MIN_VALUE, Integer.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE
  };
  private static final List<String> STRINGS =
      List.of("", "1", "topic-1", "retention.ms", "cleanup.policy", "compact", "feature.level");

  private final RandomGenerator random;

  public CommandMutator(RandomGenerator random) {
    this.random = random;
  }

  /** Returns a command of any type, or throws if a constructor refuses the random components. */
  public Command createCommand() throws ReflectiveOperationException {
    return (Command) createValue(Command.class);
  }

  /** Replaces one component, at any depth. Throws like {@link #createCommand}. */
  public Command mutateCommand(Command command) throws ReflectiveOperationException {
    return (Command) mutateValue(command, Command.class);
  }

  private Object mutateValue(Object value, Type type) throws ReflectiveOperationException {
    if (value instanceof List<?> list && !list.isEmpty() && random.nextInt(4) > 0) {
      List<Object> copy = new ArrayList<>(list);
      // The other elements stay valid, and a repeated one may conflict with itself.
      Object element = list.get(random.nextInt(list.size()));
      copy.add(random.nextBoolean() ? element : mutateValue(element, getTypeArgument(type, 0)));
      return copy;
    }
    if (!(value instanceof Record) || value.getClass().getRecordComponents().length == 0) {
      return createValue(type);
    }
    RecordComponent[] components = value.getClass().getRecordComponents();
    Object[] arguments = new Object[components.length];
    int mutatedIndex = random.nextInt(components.length);
    for (int index = 0; index < components.length; index++) {
      arguments[index] = components[index].getAccessor().invoke(value);
      if (index == mutatedIndex) {
        arguments[index] = mutateValue(arguments[index], components[index].getGenericType());
      }
    }
    return createRecord(value.getClass(), arguments);
  }

  private Object createValue(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      Map<Object, Object> entries = new LinkedHashMap<>();
      boolean isMap = generic.getRawType() == Map.class;
      for (int count = random.nextInt(3); count > 0; count--) {
        entries.put(
            createValue(getTypeArgument(type, 0)),
            isMap ? createValue(getTypeArgument(type, 1)) : "");
      }
      return isMap
          ? entries
          : generic.getRawType() == Set.class ? entries.keySet() : List.copyOf(entries.keySet());
    }
    Class<?> valueClass = (Class<?>) type;
    if (valueClass.isEnum()) {
      return chooseElement(List.of(valueClass.getEnumConstants()));
    } else if (valueClass.isSealed()) {
      return createValue(chooseElement(List.of(valueClass.getPermittedSubclasses())));
    } else if (valueClass.isRecord()) {
      List<Object> arguments = new ArrayList<>();
      for (RecordComponent component : valueClass.getRecordComponents()) {
        arguments.add(createValue(component.getGenericType()));
      }
      return createRecord(valueClass, arguments.toArray());
    } else if (valueClass.isArray()) {
      return Array.newInstance(valueClass.getComponentType(), random.nextInt(20));
    }
    long number =
        random.nextInt(6) == 0
            ? EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)]
            : random.nextInt(1 << random.nextInt(7));
    return switch (valueClass.getSimpleName()) {
      case "long", "Long" -> number;
      case "int", "Integer" -> (int) number;
      case "short" -> (short) number;
      case "byte" -> (byte) number;
      case "double" -> (double) number;
      case "boolean" -> random.nextBoolean();
      case "String" -> chooseElement(STRINGS);
      case "UUID" -> new UUID(0, number);
      default -> throw new AssertionError("Unsupported component type=" + type);
    };
  }

  private <T> T chooseElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static Type getTypeArgument(Type type, int index) {
    return ((ParameterizedType) type).getActualTypeArguments()[index];
  }

  private static Object createRecord(Class<?> type, Object[] arguments)
      throws ReflectiveOperationException {
    return type.getDeclaredConstructor(
            Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new))
        .newInstance(arguments);
  }
}
