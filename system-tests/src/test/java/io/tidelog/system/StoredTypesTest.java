package io.tidelog.system;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Schema;
import io.tidelog.common.codec.Stored;
import io.tidelog.common.codec.Tag;
import io.tidelog.common.codec.Version1Migration;
import java.io.File;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * RecordCodec derives the stored encodings from declarations. This compares them with each
 * release's listing, and so covers the types and values that the fixtures do not contain.
 */
class StoredTypesTest {
  private static final Path LISTING_DIRECTORY = Path.of("src/test/resources");

  private final Map<Class<?>, String> declarationsByType = new HashMap<>();

  /** Also adds the listing that the system property {@code fixture.name} names. */
  @Test
  void theDeclarationsAreCompatibleWithEveryRelease() throws Exception {
    String current = createListing();
    var listings = new ArrayList<>(List.of(Version1Migration.readListing()));
    try (var files = Files.newDirectoryStream(LISTING_DIRECTORY, "*.schema")) {
      for (Path file : files) {
        listings.add(Files.readString(file));
      }
    }
    for (String released : listings) {
      assertEquals(List.of(), compareListings(released, current), "See docs/internals/formats.md");
    }
    String fixtureName = System.getProperty("fixture.name");
    if (fixtureName != null) {
      Files.writeString(LISTING_DIRECTORY.resolve(fixtureName + ".schema"), current);
    }
  }

  @Test
  void everyVariantOfAnEncodedInterfaceHasItsOwnTag() throws Exception {
    for (Class<?> type : listProjectClasses()) {
      if (type.isSealed() && listVariants(type).anyMatch(v -> v.isAnnotationPresent(Tag.class))) {
        assertEquals(
            listVariants(type).count(),
            listVariants(type)
                .flatMap(variant -> Stream.ofNullable(variant.getAnnotation(Tag.class)))
                .distinct()
                .count(),
            type.getName());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "second:long, second:long third:String, 0",
    "first:long, renamed:long, 0",
    "1:Pair, 1:Pair 2:Mode, 0",
    "OFF:void, OFF:void AUTOMATIC:void, 0",
    "first:long second:long, second:long first:long, 2",
    "first:long second:long, first:long, 1",
    "second:long, second:String, 1",
    "List<Mode>, Nullable<List<Mode>>, 1",
    "1:Pair, 2:Pair, 1",
    "ON:void OFF:void, OFF:void ON:void, 2",
    "example:Root, other:Root, 1"
  })
  void classifiesAChange(String original, String replacement, int expectedProblemCount) {
    String listing =
        """
        FORMATS formats example:Root
        VARIANTS Root 1:Pair
        RECORD Pair modes:List<Mode> first:long second:long
        ENUM Mode ON:void OFF:void
        """;
    List<String> problems = compareListings(listing, listing.replace(original, replacement));
    assertEquals(expectedProblemCount, problems.size(), problems::toString);
  }

  private static List<String> compareListings(String released, String current) {
    return new SchemaComparison(Schema.parseListing(released), Schema.parseListing(current))
        .findIncompatibilities();
  }

  private static List<Class<?>> listProjectClasses() throws IOException, ClassNotFoundException {
    List<Class<?>> classes = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, 0)) {
      for (String fileName : listFileNames(Path.of(entry))) {
        if (fileName.startsWith("io/tidelog/") && fileName.endsWith(".class")) {
          String name = fileName.substring(0, fileName.lastIndexOf('.')).replace('/', '.');
          classes.add(Class.forName(name, false, StoredTypesTest.class.getClassLoader()));
        }
      }
    }
    return classes;
  }

  /** Lists a class path entry, unless it holds test classes. */
  private static List<String> listFileNames(Path entry) throws IOException {
    if (entry.endsWith("classes") && Files.isDirectory(entry)) {
      try (Stream<Path> files = Files.walk(entry)) {
        return files.map(file -> entry.relativize(file).toString()).toList();
      }
    }
    if (!entry.toString().endsWith(".jar") || entry.toString().endsWith("-tests.jar")) {
      return List.of();
    }
    try (var jar = new JarFile(entry.toFile())) {
      return jar.stream().map(JarEntry::getName).toList();
    }
  }

  private String createListing() throws IOException, ClassNotFoundException {
    Map<String, String> rootNamesByFormat = new TreeMap<>();
    for (Class<?> type : listProjectClasses()) {
      Stored format = type.getAnnotation(Stored.class);
      if (format != null) {
        var _ = RecordCodec.of(type);
        assertNull(rootNamesByFormat.put(format.value(), visitClass(type)), format.value());
      }
    }
    return rootNamesByFormat.entrySet().stream()
            .map(entry -> entry.getKey() + ":" + entry.getValue())
            .collect(joining(" ", "FORMATS formats ", "\n"))
        + declarationsByType.values().stream().sorted().collect(joining("\n", "", "\n"));
  }

  /** Adds the declarations of {@code type} and of the types that it uses, and returns its name. */
  private String visitClass(Class<?> type) {
    if (!type.getName().startsWith("io.tidelog.")) {
      return MethodType.methodType(type).unwrap().returnType().getSimpleName();
    }
    if (declarationsByType.putIfAbsent(type, "") == null) {
      String kind = type.isRecord() ? "RECORD" : type.isEnum() ? "ENUM" : "VARIANTS";
      declarationsByType.put(
          type,
          Stream.concat(Stream.of(kind, type.getName()), describeMembers(type))
              .collect(joining(" ")));
    }
    return type.getName();
  }

  private Stream<String> describeMembers(Class<?> type) {
    if (type.isRecord()) {
      return Arrays.stream(type.getRecordComponents())
          .map(component -> component.getName() + ":" + visitType(component.getAnnotatedType()));
    }
    if (type.isEnum()) {
      return Arrays.stream(type.getEnumConstants())
          .map(constant -> ((Enum<?>) constant).name() + ":void");
    }
    return listVariants(type)
        .map(variant -> variant.getAnnotation(Tag.class).value() + ":" + visitClass(variant))
        .sorted();
  }

  private static Stream<Class<?>> listVariants(Class<?> type) {
    return type.isInterface() && type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses())
            .flatMap(StoredTypesTest::listVariants)
            .distinct()
        : Stream.of(type);
  }

  private String visitType(AnnotatedType type) {
    String name =
        type instanceof AnnotatedParameterizedType genericType
            ? visitClass((Class<?>) ((ParameterizedType) type.getType()).getRawType())
                + Arrays.stream(genericType.getAnnotatedActualTypeArguments())
                    .map(this::visitType)
                    .collect(joining(",", "<", ">"))
            : visitClass((Class<?>) type.getType());
    return type.isAnnotationPresent(Nullable.class) ? "Nullable<" + name + ">" : name;
  }
}
