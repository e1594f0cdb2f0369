package io.tidelog.tools.checker;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The number of violations of each kind, with the first few as examples. Not thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 10;

  private final Map<Anomaly, Integer> counts = new EnumMap<>(Anomaly.class);
  private final List<String> examples = new ArrayList<>();

  @FormatMethod
  void addViolation(Anomaly anomaly, String format, @Nullable Object... arguments) {
    if (counts.merge(anomaly, 1, Integer::sum) <= MAX_EXAMPLE_COUNT) {
      examples.add(anomaly + ": " + String.format(Locale.ROOT, format, arguments));
    }
  }

  public Set<Anomaly> getAnomalies() {
    return Collections.unmodifiableSet(counts.keySet());
  }

  @Override
  public String toString() {
    return counts.isEmpty()
        ? "No violation"
        : "Violations: " + counts + "\n" + String.join("\n", examples);
  }
}
