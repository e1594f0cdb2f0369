package io.tidelog.system;

import io.tidelog.common.codec.Schema;
import io.tidelog.common.codec.Schema.Declaration;
import io.tidelog.common.codec.Schema.Member;
import io.tidelog.common.codec.Schema.TypeReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the changes after which the current types would misread what a release stored. */
final class SchemaComparison {
  private final Schema releasedSchema;
  private final Schema currentSchema;
  private final Set<List<TypeReference>> comparedPairs = new HashSet<>();
  private final List<String> problems = new ArrayList<>();

  SchemaComparison(Schema releasedSchema, Schema currentSchema) {
    this.releasedSchema = releasedSchema;
    this.currentSchema = currentSchema;
  }

  List<String> findIncompatibilities() {
    compareMembers("format", releasedSchema.getFormats(), currentSchema.getFormats(), false);
    return problems;
  }

  /** A name at another index is a reordering, and a name that is gone is a renaming. */
  private void compareMembers(
      String parentPath, List<Member> released, List<Member> current, boolean positional) {
    List<String> currentNames = current.stream().map(Member::name).toList();
    for (int index = 0; index < released.size(); index++) {
      Member member = released.get(index);
      String path = parentPath + "." + member.name();
      int nameIndex = currentNames.indexOf(member.name());
      int currentIndex = positional ? index : nameIndex;
      if (currentIndex < 0 || currentIndex >= current.size()) {
        problems.add(path + " was removed");
      } else if (nameIndex >= 0 && nameIndex != currentIndex) {
        problems.add("%s moved from index %d to %d".formatted(path, index, nameIndex));
      } else {
        compareTypes(path, member.type(), current.get(currentIndex).type());
      }
    }
  }

  private void compareTypes(String path, TypeReference released, TypeReference current) {
    Declaration before = releasedSchema.findDeclaration(released);
    Declaration after = currentSchema.findDeclaration(current);
    if (before == null && after == null && released.name().equals(current.name())) {
      for (int index = 0; index < released.arguments().size(); index++) {
        compareTypes(path, released.arguments().get(index), current.arguments().get(index));
      }
    } else if (before == null || after == null || before.kind() != after.kind()) {
      problems.add("%s changed from %s to %s".formatted(path, released.name(), current.name()));
    } else if (comparedPairs.add(List.of(released, current))) {
      compareMembers(
          released.name(),
          before.members(),
          after.members(),
          before.kind() != Schema.Kind.VARIANTS);
    }
  }
}
