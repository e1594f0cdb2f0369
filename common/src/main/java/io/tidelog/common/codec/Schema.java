package io.tidelog.common.codec;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The stored types of one release, parsed from a listing with one declaration per line:
///
///     FORMATS formats command:Command
///     VARIANTS Command 102:OpenWal
///     RECORD OpenWal walEpoch:long labels:Nullable<Map<String,long>>
///     ENUM Phase ACTIVE:void FENCED:void
public record Schema(Map<String, Declaration> declarationsByName) {
  /** The first word of a declaration. */
  public enum Kind {
    FORMATS,
    VARIANTS,
    RECORD,
    ENUM
  }

  /** A scalar, a declared type, or one of Nullable, List, Set and Map with its arguments. */
  public record TypeReference(String name, List<TypeReference> arguments) {}

  /** A format, a variant (whose name is its tag), a component or an enum constant. */
  public record Member(String name, TypeReference type) {}

  /** One line of the listing. */
  public record Declaration(Kind kind, List<Member> members) {}

  public static Schema parseListing(String listing) {
    var declarations = new HashMap<String, Declaration>();
    for (String line : listing.lines().toList()) {
      String[] words = line.split(" ", -1);
      declarations.put(
          words[1],
          new Declaration(
              Kind.valueOf(words[0]),
              Arrays.stream(words).skip(2).map(Schema::parseMember).toList()));
    }
    return new Schema(declarations);
  }

  /** Returns the root types, each named by its {@link Stored} annotation. */
  public List<Member> getFormats() {
    return declarationsByName.values().stream()
        .filter(declaration -> declaration.kind() == Kind.FORMATS)
        .flatMap(declaration -> declaration.members().stream())
        .toList();
  }

  /** Returns null unless {@code type} is a record, an enum or a sealed interface. */
  public @Nullable Declaration findDeclaration(TypeReference type) {
    return declarationsByName.get(type.name());
  }

  private static Member parseMember(String text) {
    Iterator<String> tokens = List.of(text.split("[:<,>]+", 0)).iterator();
    return new Member(tokens.next(), parseType(tokens));
  }

  private static TypeReference parseType(Iterator<String> tokens) {
    String name = tokens.next();
    return new TypeReference(
        name,
        switch (name) {
          case "Nullable", "List", "Set" -> List.of(parseType(tokens));
          case "Map" -> List.of(parseType(tokens), parseType(tokens));
          default -> List.of();
        });
  }
}
