package io.tidelog.broker.control;

import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.util.Map;

/** For which partitions without a committed offset a group's coordinator commits the end offset. */
public enum StartOffsetMode {
  NONE,
  /** Those without records, where the earliest and the latest offset are equal. */
  EMPTY,
  /** All. A member that would start at the earliest offset skips the existing records. */
  LATEST;

  /** The key of the group config. */
  public static final String CONFIG_KEY = "consumer.start.offsets";

  /** Throws ConfigurationException if {@code groupOverrides} has an invalid mode. */
  public static StartOffsetMode resolveMode(
      Map<String, String> groupOverrides, StartOffsetMode defaultMode) {
    String text = groupOverrides.get(CONFIG_KEY);
    return text == null
        ? defaultMode
        : new Settings(Map.of(CONFIG_KEY, text.trim()))
            .getValue(
                Setting.ofEnum(
                    CONFIG_KEY,
                    NONE,
                    "For which partitions without a committed offset the coordinator commits the end offset."));
  }
}
