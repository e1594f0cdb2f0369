package io.tidelog.cli.node;

import io.tidelog.cli.admin.TextFormats;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Escapes control characters, so that a client's name for a group or a topic can neither forge a
 * log line nor control a terminal, whichever library logs it. The logger prints each message, and
 * each line of a stack trace, with one call of {@code println}.
 */
final class EscapingLogStream extends PrintStream {

  EscapingLogStream(OutputStream output) {
    super(output, true, StandardCharsets.UTF_8);
  }

  @Override
  public void println(@Nullable String line) {
    super.println(TextFormats.escapeControls(String.valueOf(line)));
  }

  @Override
  public void println(@Nullable Object line) {
    println(String.valueOf(line));
  }
}
