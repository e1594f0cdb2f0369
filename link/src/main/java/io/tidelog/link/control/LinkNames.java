package io.tidelog.link.control;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.Topic;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Checks the names and patterns that an operator gives. Throws {@link LinkException}. */
public final class LinkNames {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");

  private LinkNames() {}

  public static void validateName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw LinkException.createRefusal(
          "Invalid link name '%s': expected up to 100 letters, digits, dots, dashes and underscores."
              .formatted(name));
    }
  }

  /** Returns whether the link would copy a topic of this name if the source had one. */
  public static boolean mayCreateTopic(Link link, String topicName) {
    return !link.isPromoted()
        && !Topic.isInternalName(topicName)
        && compilePattern(link.options().topicPattern()).test(topicName);
  }

  /** Returns a test of whole topic names. */
  @CanIgnoreReturnValue
  public static Predicate<String> compilePattern(String pattern) {
    try {
      return Pattern.compile(pattern).asMatchPredicate();
    } catch (PatternSyntaxException e) {
      throw LinkException.createRefusal(
          "Invalid topic pattern '%s': %s. Expected a regular expression, such as 'orders.*'."
              .formatted(pattern, e.getDescription()));
    }
  }
}
