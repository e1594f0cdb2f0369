package io.tidelog.link.control;

import java.util.Collection;
import java.util.stream.Collectors;

/** Formats parts of the messages for operators. */
final class Phrases {
  private Phrases() {}

  static String formatCount(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  /** Lists the first few of {@code items}, for a message about any number of them. */
  static String abbreviateList(Collection<?> items) {
    int maxCount = 5;
    return items.stream()
            .map(Object::toString)
            .sorted()
            .limit(maxCount)
            .collect(Collectors.joining(", "))
        + (items.size() > maxCount ? " and " + (items.size() - maxCount) + " more" : "");
  }
}
