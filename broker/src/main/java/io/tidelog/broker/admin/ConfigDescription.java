package io.tidelog.broker.admin;

import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/** The effective value of one setting, and where it comes from. */
record ConfigDescription(
    String name,
    @Nullable String value,
    ConfigSource source,
    boolean readOnly,
    ConfigDef.@Nullable ConfigKey definition) {
  /** Describes a setting of Kafka's {@code definition} that {@code overrides} may replace. */
  static ConfigDescription resolveValue(
      ConfigDef.ConfigKey definition,
      @Nullable String defaultValue,
      Map<String, String> overrides,
      ConfigSource overrideSource) {
    String override = overrides.get(definition.name);
    return new ConfigDescription(
        definition.name,
        override == null ? defaultValue : override,
        override == null ? ConfigSource.DEFAULT_CONFIG : overrideSource,
        false,
        definition);
  }
}
