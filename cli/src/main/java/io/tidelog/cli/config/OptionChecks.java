package io.tidelog.cli.config;

import io.tidelog.common.settings.ConfigurationException;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates command-line options. A failed check throws ConfigurationException. */
public final class OptionChecks {
  private OptionChecks() {}

  public static void checkOption(boolean condition, String message) {
    if (!condition) {
      throw new ConfigurationException(message);
    }
  }

  /** The limits are inclusive. A null {@code value} is an omitted option, and is valid. */
  public static void checkRange(String option, @Nullable Number value, double min, double max) {
    if (value != null && !(value.doubleValue() >= min && value.doubleValue() <= max)) {
      throw new ConfigurationException(
          "Invalid %s %s: expected %s to %s."
              .formatted(option, value, formatLimit(min), formatLimit(max)));
    }
  }

  public static void checkProcessesExist(String option, List<Long> pids) {
    for (long pid : pids) {
      checkOption(
          ProcessHandle.of(pid).isPresent(),
          "Invalid %s: no process has pid %d.".formatted(option, pid));
    }
  }

  private static String formatLimit(double limit) {
    return BigDecimal.valueOf(limit).stripTrailingZeros().toPlainString();
  }
}
