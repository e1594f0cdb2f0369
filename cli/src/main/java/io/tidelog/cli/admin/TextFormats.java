package io.tidelog.cli.admin;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Formats values for a terminal. */
public final class TextFormats {
  private static final List<String> BYTE_UNITS = List.of("KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

  /**
   * The method name, exception class, system call, SDK state and socket address around a reason.
   */
  private static final Pattern INTERNAL_DETAILS =
      Pattern.compile(
          " \\((Service: S3|SDK Attempt).*|LIST prefix=\\S* failed: |Call of \\S+ at \\S+ failed: |(\\w+\\.)+\\w+Exception: |\\w+\\(\\.\\.\\) failed[^:]*: |: \\S*/\\S+:\\d+$");

  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\t]]");

  private TextFormats() {}

  /**
   * Replaces the characters with which a client's text could forge a line or control a terminal.
   */
  public static String escapeControls(String line) {
    return CONTROL_CHARACTER
        .matcher(line)
        .replaceAll(match -> "\\\\u%04x".formatted(match.group().codePointAt(0)));
  }

  /** Returns why a request failed, in an operator's terms. */
  public static String formatCause(Throwable error) {
    return formatCause(String.valueOf(error.getMessage()));
  }

  static String formatCause(String message) {
    return INTERNAL_DETAILS.matcher(message).replaceAll("").replaceAll("timeoutMs=(\\d+)", "$1 ms");
  }

  public static String formatBytes(long sizeBytes) {
    if (sizeBytes < 1024) {
      return sizeBytes + " B";
    }
    int exponent = (63 - Long.numberOfLeadingZeros(sizeBytes)) / 10;
    return String.format(
        Locale.ROOT, "%.1f %s", sizeBytes / Math.pow(1024, exponent), BYTE_UNITS.get(exponent - 1));
  }

  /** Returns a row for {@link #formatTable}, with a dash for each null value. */
  public static List<String> formatRow(@Nullable Object... values) {
    return Arrays.stream(values).map(value -> Objects.toString(value, "-")).toList();
  }

  /** Aligns {@code rows}, which have equal lengths, in columns. */
  public static String formatTable(List<List<String>> rows) {
    String rowFormat =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(
                column ->
                    "%-"
                        + rows.stream()
                            .mapToInt(row -> row.get(column).length())
                            .max()
                            .orElseThrow()
                        + "s")
            .collect(Collectors.joining("  "));
    return rows.stream()
        .map(row -> String.format(rowFormat, row.toArray()).stripTrailing() + "\n")
        .collect(Collectors.joining());
  }
}
