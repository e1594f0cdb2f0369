package io.tidelog.common.settings;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses an integer setting. Its key says whether it is a size or a duration, and in what unit. */
public final class Quantities {
  private static final Pattern NUMBER_WITH_UNIT =
      Pattern.compile("(\\d{1,19}(?:\\.\\d{1,19})?)\\h*([a-zA-Z]+)");
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of(
          "b", 1L,
          "kb", 1000L,
          "mb", 1_000_000L,
          "gb", 1_000_000_000L,
          "tb", 1_000_000_000_000L,
          "kib", 1L << 10,
          "mib", 1L << 20,
          "gib", 1L << 30,
          "tib", 1L << 40);
  private static final Map<String, Long> MICROSECONDS_BY_UNIT =
      Map.ofEntries(
          Map.entry("us", 1L),
          Map.entry("ms", 1000L),
          Map.entry("s", 1_000_000L),
          Map.entry("seconds", 1_000_000L),
          Map.entry("m", 60_000_000L),
          Map.entry("min", 60_000_000L),
          Map.entry("minutes", 60_000_000L),
          Map.entry("h", 3_600_000_000L),
          Map.entry("hours", 3_600_000_000L),
          Map.entry("d", 86_400_000_000L),
          Map.entry("days", 86_400_000_000L));

  /** Matches the keys of the durations after which records, offsets or producers are deleted. */
  private static final Pattern RETENTION_KEY =
      Pattern.compile("retention|expiration|compaction\\.lag|erase\\.deadline|retry\\.window");

  private Quantities() {}

  /** Returns the value in the unit of {@code key}, or throws IllegalArgumentException. */
  public static long parseQuantity(String key, String text, long min, long max) {
    String keyUnit = key.substring(key.lastIndexOf('.') + 1);
    String expectation = "expected an integer from " + min + " to " + max;
    Map<String, Long> factorsByUnit = Map.of();
    if (MICROSECONDS_BY_UNIT.containsKey(keyUnit)) {
      factorsByUnit = MICROSECONDS_BY_UNIT;
      expectation += ", or such a duration with a unit: us, ms, s, min, h or d";
    } else if (key.contains(".bytes")) {
      factorsByUnit = BYTES_BY_UNIT;
      expectation += ", or such a size with a unit: B, kB, MB, GB, TB, KiB, MiB, GiB or TiB";
    }
    Matcher matcher = NUMBER_WITH_UNIT.matcher(text);
    Long factor =
        matcher.matches() ? factorsByUnit.get(matcher.group(2).toLowerCase(Locale.ROOT)) : null;
    if (factor != null
        && (matcher.group(2).equals("M")
            || (matcher.group(2).equals("m") && key.startsWith("log.")))
        && RETENTION_KEY.matcher(key).find()) {
      throw new IllegalArgumentException(
          "the unit %s can mean minutes or months; use min for minutes, or d for days"
              .formatted(matcher.group(2)));
    }
    long value;
    try {
      value =
          factor == null
              ? Long.parseLong(text)
              : new BigDecimal(matcher.group(1))
                  .multiply(BigDecimal.valueOf(factor))
                  .divide(BigDecimal.valueOf(factorsByUnit.getOrDefault(keyUnit, 1L)))
                  .longValueExact();
    } catch (NumberFormatException | ArithmeticException e) {
      throw new IllegalArgumentException(expectation, e);
    }
    if (value < min || value > max) {
      throw new IllegalArgumentException(expectation);
    }
    return value;
  }
}
