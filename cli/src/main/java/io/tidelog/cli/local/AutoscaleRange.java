package io.tidelog.cli.local;

import io.tidelog.cli.config.Role;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.metadata.model.ClusterSettings;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The limits within which a local cluster follows its load. Both are 0 if it does not. */
public record AutoscaleRange(int minBrokerCount, int maxBrokerCount) {
  private static final AutoscaleRange OFF = new AutoscaleRange(0, 0);
  private static final Pattern RANGE = Pattern.compile("(\\d{1,4}):(\\d{1,4})");

  /** Parses {@code MIN:MAX} or {@code off}. */
  public static AutoscaleRange parseRange(String text) {
    if (text.equals("off")) {
      return OFF;
    }
    Matcher matcher = RANGE.matcher(text);
    int limit = PortLayout.getMaxNodeCount(Role.BROKER);
    if (matcher.matches()) {
      int min = Integer.parseInt(matcher.group(1));
      int max = Integer.parseInt(matcher.group(2));
      if (1 <= min && min <= max && max <= limit) {
        return new AutoscaleRange(min, max);
      }
    }
    throw new ConfigurationException(
        "Invalid --autoscale "
            + text
            + ": expected MIN:MAX with 1 <= MIN <= MAX <= "
            + limit
            + ", or off.");
  }

  /** Returns the broker count of a new cluster. */
  public int selectInitialCount(@Nullable Integer requestedCount, int defaultCount) {
    if (equals(OFF)) {
      return Objects.requireNonNullElse(requestedCount, defaultCount);
    }
    if (requestedCount != null
        && (requestedCount < minBrokerCount || requestedCount > maxBrokerCount)) {
      throw new ConfigurationException(
          "--brokers %d is outside --autoscale %d:%d."
              .formatted(requestedCount, minBrokerCount, maxBrokerCount));
    }
    return Objects.requireNonNullElse(requestedCount, minBrokerCount);
  }

  /** Returns the settings that give these limits to the controller. */
  public Map<String, String> toSettings() {
    return Map.of(
        ClusterSettings.AUTOSCALE_MIN_BROKERS.key(),
        String.valueOf(minBrokerCount),
        ClusterSettings.AUTOSCALE_MAX_BROKERS.key(),
        String.valueOf(maxBrokerCount));
  }
}
