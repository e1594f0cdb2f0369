package io.tidelog.tools.checker;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The number of violations of each kind. Of the descriptions that differ only in their numbers, the
 * first few are kept as examples. Thread-safe.
 */
public final class Violations<A extends Enum<A>> {
  private static final int MAX_EXAMPLES_PER_PATTERN = 3;
  private static final int MAX_EXAMPLE_COUNT = 300;
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  private final Map<A, Long> counts = new TreeMap<>();
  private final Map<String, Integer> countsByPattern = new HashMap<>();
  private final List<String> examples = new ArrayList<>();

  @FormatMethod
  public synchronized void addViolation(A anomaly, String format, @Nullable Object... arguments) {
    if (counts.merge(anomaly, 1L, Long::sum) == 1 || examples.size() < MAX_EXAMPLE_COUNT) {
      String example = anomaly + ": " + String.format(Locale.ROOT, format, arguments);
      if (countsByPattern.merge(NUMBER.matcher(example).replaceAll(""), 1, Integer::sum)
          <= MAX_EXAMPLES_PER_PATTERN) {
        examples.add(example);
      }
    }
  }

  public Set<A> getAnomalies() {
    return getCounts().keySet();
  }

  public synchronized Map<A, Long> getCounts() {
    return new TreeMap<>(counts);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }

  @Override
  public synchronized String toString() {
    return counts.isEmpty()
        ? "No violation"
        : "Violations: " + counts + "\n" + String.join("\n", examples);
  }
}
