package io.tidelog.cli.admin;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tidelog.metadata.model.AuditEvent;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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
          " \\((Service: S3|SDK Attempt).*|LIST prefix=\\S* failed: |Call of \\S+ at \\S+ failed: |(\\w+\\.)+[\\w$]+Exception: |\\w+\\(\\.\\.\\) failed[^:]*: |: \\S*/\\S+:\\d+$");

  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\t]]");

  /** Loads Jackson only when it is used. */
  private static final class JsonOutput {
    static final JsonMapper MAPPER =
        JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();
  }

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

  public static String formatCause(String message) {
    return INTERNAL_DETAILS.matcher(message).replaceAll("").replaceAll("timeoutMs=(\\d+)", "$1 ms");
  }

  public static String formatByteRate(double bytesPerSecond) {
    return bytesPerSecond < 1e6
        ? String.format(Locale.ROOT, "%.1f kB/s", bytesPerSecond / 1e3)
        : String.format(Locale.ROOT, "%.1f MB/s", bytesPerSecond / 1e6);
  }

  /** Returns one line of ASCII, so that a client's text cannot control a terminal. */
  public static String formatJson(Object value) throws JsonProcessingException {
    return JsonOutput.MAPPER.writeValueAsString(value);
  }

  public static String formatTime(long timeMs) {
    return Instant.ofEpochMilli(timeMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  public static String formatEvent(AuditEvent event) {
    return "%s, %s: %s, by %s at %s, %s"
        .formatted(
            event.change().action(),
            event.change().resource(),
            formatValues(event.change()),
            event.actor().principal(),
            event.actor().address(),
            formatTime(event.timeMs()));
  }

  /** Returns the old and the new value of {@code change}, as far as it has them. */
  public static String formatValues(AuditEvent.Change change) {
    return change.oldValue() == null
        ? requireNonNullElse(change.newValue(), "")
        : change.oldValue() + " -> " + requireNonNullElse(change.newValue(), "none");
  }

  public static String formatBytes(long sizeBytes) {
    if (sizeBytes < 1024) {
      return sizeBytes + " B";
    }
    int exponent = (63 - Long.numberOfLeadingZeros(sizeBytes)) / 10;
    return String.format(
        Locale.ROOT, "%.1f %s", sizeBytes / Math.pow(1024, exponent), BYTE_UNITS.get(exponent - 1));
  }

  /**
   * Returns a row for {@link #formatTable}, without control characters, and with a dash for null.
   */
  public static List<String> formatRow(@Nullable Object... values) {
    return Arrays.stream(values)
        .map(value -> escapeControls(Objects.toString(value, "-")))
        .toList();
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
