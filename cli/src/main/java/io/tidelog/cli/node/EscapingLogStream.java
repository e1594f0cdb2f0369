package io.tidelog.cli.node;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Escapes control characters, so that a client's name for a group or a topic can neither forge a
 * log line nor control a terminal, whichever library logs it. The logger prints each message, and
 * each line of a stack trace, with one call of {@code println}.
 */
final class EscapingLogStream extends PrintStream {
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\t]]");

  EscapingLogStream(OutputStream output) {
    super(output, true, StandardCharsets.UTF_8);
  }

  @Override
  public void println(@Nullable String line) {
    super.println(
        CONTROL_CHARACTER
            .matcher(String.valueOf(line))
            .replaceAll(match -> "\\\\u%04x".formatted(match.group().codePointAt(0))));
  }

  @Override
  public void println(@Nullable Object line) {
    println(String.valueOf(line));
  }
}
