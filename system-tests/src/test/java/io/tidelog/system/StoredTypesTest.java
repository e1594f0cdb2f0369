package io.tidelog.system;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * RecordCodec derives the stored encodings from declarations. This compares each of them with a
 * listing, and so covers the types and values that StoredClusterTest's fixtures do not contain.
 */
class StoredTypesTest {
  private static final Path LISTING_FILE = Path.of("src/test/resources/stored-types.txt");
  private static final List<String> ROOT_TYPE_NAMES =
      List.of(
          "io.tidelog.broker.transaction.TransactionRecord",
          "io.tidelog.cloud.volume.service.VolumeState",
          "io.tidelog.emulator.object.ObjectFile$Metadata",
          "io.tidelog.metadata.history.HistorySnapshot",
          "io.tidelog.metadata.protocol.Command",
          "io.tidelog.metadata.state.Snapshots$Header",
          "io.tidelog.metadata.state.Snapshots$TopicRows",
          "io.tidelog.storage.log.StateRecord",
          "io.tidelog.storage.state.PartitionState$Snapshot");

  private final Map<Class<?>, String> declarationsByType = new LinkedHashMap<>();

  @Test
  void theDeclarationsMatchTheListing() throws ClassNotFoundException, IOException {
    for (String name : ROOT_TYPE_NAMES) {
      visitClass(Class.forName(name));
    }
    List<String> actual = declarationsByType.values().stream().sorted().toList();
    List<String> expected = Files.readAllLines(LISTING_FILE);
    assertEquals(
        expected.stream().filter(line -> !actual.contains(line)).collect(joining("\n")),
        actual.stream().filter(line -> !expected.contains(line)).collect(joining("\n")),
        "A stored type differs from "
            + LISTING_FILE
            + ". Edit that file only for a change that docs/formats.md lists as compatible");
  }

  /** Adds the declarations of {@code type} and of the types that it uses, and returns its name. */
  private String visitClass(Class<?> type) {
    String name = type.getTypeName().substring(type.getTypeName().lastIndexOf('.') + 1);
    if (type.getName().startsWith("io.tidelog.")
        && declarationsByType.putIfAbsent(type, "") == null) {
      declarationsByType.put(type, name + describeMembers(type));
    }
    return name;
  }

  private String describeMembers(Class<?> type) {
    if (type.isRecord()) {
      return Arrays.stream(type.getRecordComponents())
          .map(component -> visitType(component.getAnnotatedType()) + " " + component.getName())
          .collect(joining(", ", "(", ")"));
    }
    if (type.isEnum()) {
      return " " + Arrays.toString(type.getEnumConstants());
    }
    return Stream.of(type.getPermittedSubclasses())
        .map(this::visitClass)
        .sorted()
        .collect(joining(" | ", " = ", ""));
  }

  private String visitType(AnnotatedType type) {
    String name =
        type instanceof AnnotatedParameterizedType genericType
            ? visitClass((Class<?>) ((ParameterizedType) type.getType()).getRawType())
                + Arrays.stream(genericType.getAnnotatedActualTypeArguments())
                    .map(this::visitType)
                    .collect(joining(", ", "<", ">"))
            : visitClass((Class<?>) type.getType());
    return type.isAnnotationPresent(Nullable.class) ? name + "?" : name;
  }
}
