package io.tidelog.broker.control;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.InvalidRegularExpression;

/** Compiles the RE2 patterns that clients send. */
public final class ClientPatterns {
  private static final int MAX_LENGTH = 4096;
  private static final double MAX_EXPANDED_LENGTH = 1_000_000;
  private static final int MAX_INSTRUCTION_COUNT = 10_000;
  private static final long MAX_STEPS_PER_MATCH = 10_000_000;
  private static final long MAX_STEPS_PER_SUBSCRIPTION = 1_000_000_000;
  private static final long MAX_MATCH_TIME_MS = 2000;

  /** RE2/J loops forever when it folds the case of U+1C80 to U+1C88. */
  private static final java.util.regex.Pattern CASE_FOLDING =
      java.util.regex.Pattern.compile("\\(\\?[msU]*i");

  private static final java.util.regex.Pattern NON_ASCII =
      java.util.regex.Pattern.compile("\\P{ASCII}|\\\\[xpP]");
  private static final java.util.regex.Pattern REPETITION =
      java.util.regex.Pattern.compile("\\{(?:\\d*,)?(\\d+),?}");

  private ClientPatterns() {}

  /**
   * Throws {@link InvalidRegularExpression} if the pattern is malformed or too large. RE2/J expands
   * counted repetitions without a limit, and the product of their counts bounds that expansion.
   */
  @CanIgnoreReturnValue
  public static Pattern compilePattern(String pattern) {
    if (pattern.length() > MAX_LENGTH) {
      throw new InvalidRegularExpression(
          "The pattern has " + pattern.length() + " characters; the limit is " + MAX_LENGTH);
    }
    double expandedLength =
        REPETITION
            .matcher(pattern)
            .results()
            .mapToDouble(match -> Math.max(1, Double.parseDouble(match.group(1))))
            .reduce(pattern.length(), (a, b) -> a * b);
    if (expandedLength > MAX_EXPANDED_LENGTH) {
      throw new InvalidRegularExpression(
          "The pattern's length times its repetition counts exceeds " + (long) MAX_EXPANDED_LENGTH);
    }
    if (CASE_FOLDING.matcher(pattern).find() && NON_ASCII.matcher(pattern).find()) {
      throw new InvalidRegularExpression(
          "A pattern with the flag i may have only ASCII characters, and no \\x or \\p escape");
    }
    try {
      Pattern compiled = Pattern.compile(pattern);
      if (compiled.programSize() > MAX_INSTRUCTION_COUNT) {
        throw new InvalidRegularExpression(
            "The pattern compiles to %d instructions; the limit is %d"
                .formatted(compiled.programSize(), MAX_INSTRUCTION_COUNT));
      }
      return compiled;
    } catch (PatternSyntaxException e) {
      throw new InvalidRegularExpression(
          "The pattern is not a valid regular expression: " + e.getDescription());
    }
  }

  /**
   * Returns a matcher for the names of one request. It throws {@link InvalidRegularExpression} once
   * matching exceeds its time limit. Not thread-safe.
   */
  public static Predicate<String> createMatcher(String pattern) {
    Pattern compiled = compilePattern(pattern);
    return new Predicate<>() {
      private long elapsedNs;

      @Override
      public boolean test(String name) {
        if ((long) compiled.programSize() * name.length() > MAX_STEPS_PER_MATCH
            || elapsedNs > TimeUnit.MILLISECONDS.toNanos(MAX_MATCH_TIME_MS)) {
          throw new InvalidRegularExpression(
              "Matching the pattern takes too long; use a simpler one");
        }
        long startTimeNs = System.nanoTime();
        boolean matches = compiled.matches(name);
        elapsedNs += System.nanoTime() - startTimeNs;
        return matches;
      }
    };
  }

  /** Throws {@link InvalidRegularExpression} unless the coordinator may match these names. */
  public static void verifySubscription(String pattern, Collection<String> topicNames) {
    if (compilePattern(pattern).programSize() * topicNames.stream().mapToLong(String::length).sum()
        > MAX_STEPS_PER_SUBSCRIPTION) {
      throw new InvalidRegularExpression(
          "The pattern is too large to match against " + topicNames.size() + " topics");
    }
  }
}
