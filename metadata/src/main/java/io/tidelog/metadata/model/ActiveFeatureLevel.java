package io.tidelog.metadata.model;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.settings.ConfigurationException;
import java.nio.ByteBuffer;
import java.util.Map;

/** The cluster's {@link FeatureLevel}. It is one of the entries, which every broker receives. */
public final class ActiveFeatureLevel {
  public static final String ENTRY_KEY = "feature-level";

  private ActiveFeatureLevel() {}

  public static Map<String, byte[]> createEntry(int level) {
    return Map.of(ENTRY_KEY, ByteBuffer.allocate(Integer.BYTES).putInt(level).array());
  }

  public static int getLevel(Map<String, byte[]> entries) {
    byte[] value = entries.get(ENTRY_KEY);
    return value == null ? FeatureLevel.INITIAL : ByteBuffer.wrap(value).getInt();
  }

  /** Throws if this release could misread the state that has {@code entries}. */
  public static void requireSupported(Map<String, byte[]> entries) {
    requireSupported(getLevel(entries));
  }

  public static void requireSupported(int level) {
    if (level > FeatureLevel.getSupportedLevel()) {
      throw new ConfigurationException(
          "The cluster has feature level %d, but this release supports only %d. Install a later release."
              .formatted(level, FeatureLevel.getSupportedLevel()));
    }
  }
}
