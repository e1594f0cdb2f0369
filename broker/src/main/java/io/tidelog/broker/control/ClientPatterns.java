package io.tidelog.broker.control;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import org.apache.kafka.common.errors.InvalidRegularExpression;

/** Compiles the RE2 patterns that clients send. */
public final class ClientPatterns {
  private static final int MAX_LENGTH = 4096;
  private static final double MAX_EXPANDED_LENGTH = 1_000_000;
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
    try {
      return Pattern.compile(pattern);
    } catch (PatternSyntaxException e) {
      throw new InvalidRegularExpression(
          "The pattern is not a valid regular expression: " + e.getDescription());
    }
  }
}
