package io.tidelog.broker.admin;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/**
 * The effective value of one setting.
 *
 * @param synonyms every definition of the value, starting with the one that applies
 */
record ConfigDescription(
    String name,
    @Nullable String value,
    boolean readOnly,
    ConfigDef.@Nullable ConfigKey definition,
    List<Source> synonyms) {
  /** One definition of a value, possibly under another name and in another unit. */
  record Source(String name, @Nullable String value, ConfigSource type) {}

  static ConfigDescription describeDefault(
      String name,
      @Nullable String value,
      boolean readOnly,
      ConfigDef.@Nullable ConfigKey definition) {
    return new ConfigDescription(
        name,
        value,
        readOnly,
        definition,
        List.of(new Source(name, value, ConfigSource.DEFAULT_CONFIG)));
  }

  static ConfigDescription describeValue(
      String name, @Nullable String value, boolean readOnly, ConfigSource source) {
    return new ConfigDescription(
        name, value, readOnly, null, List.of(new Source(name, value, source)));
  }

  ConfigSource getSource() {
    return synonyms.getFirst().type();
  }

  /** Applies the value that {@code overrides} has for this setting, if it is not listed yet. */
  ConfigDescription withOverride(Map<String, String> overrides, ConfigSource source) {
    var override = new Source(name, overrides.get(name), source);
    return override.value == null || synonyms.contains(override)
        ? this
        : new ConfigDescription(
            name,
            override.value,
            readOnly,
            definition,
            Stream.concat(Stream.of(override), synonyms.stream()).toList());
  }
}
