package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Quantities;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.record.TimestampType;

/** The cluster's topic defaults in a broker's settings, under Kafka's names. */
public final class TopicDefaultSettings {
  public static final Setting<String> LOG_RETENTION_MS = defineSetting("log.retention.ms");
  public static final Setting<String> LOG_RETENTION_MINUTES =
      defineSetting("log.retention.minutes");
  public static final Setting<String> LOG_RETENTION_HOURS = defineSetting("log.retention.hours");
  public static final Setting<String> LOG_RETENTION_BYTES = defineSetting("log.retention.bytes");
  public static final Setting<String> LOG_CLEANUP_POLICY = defineSetting("log.cleanup.policy");
  public static final Setting<String> LOG_CLEANER_DELETE_RETENTION_MS =
      defineSetting("log.cleaner.delete.retention.ms");
  public static final Setting<String> LOG_CLEANER_MIN_COMPACTION_LAG_MS =
      defineSetting("log.cleaner.min.compaction.lag.ms");
  public static final Setting<String> LOG_CLEANER_MAX_COMPACTION_LAG_MS =
      defineSetting("log.cleaner.max.compaction.lag.ms");
  public static final Setting<String> LOG_CLEANER_MIN_CLEANABLE_RATIO =
      defineSetting("log.cleaner.min.cleanable.ratio");
  public static final Setting<String> LOG_SEGMENT_BYTES = defineSetting("log.segment.bytes");
  public static final Setting<String> LOG_ROLL_MS = defineSetting("log.roll.ms");
  public static final Setting<String> LOG_ROLL_HOURS = defineSetting("log.roll.hours");
  public static final Setting<String> MESSAGE_MAX_BYTES = defineSetting("message.max.bytes");
  public static final Setting<String> COMPRESSION_TYPE = defineSetting("compression.type");
  public static final Setting<String> LOG_MESSAGE_TIMESTAMP_TYPE =
      defineSetting("log.message.timestamp.type");
  public static final Setting<String> LOG_MESSAGE_TIMESTAMP_BEFORE_MAX_MS =
      defineSetting("log.message.timestamp.before.max.ms");
  public static final Setting<String> LOG_MESSAGE_TIMESTAMP_AFTER_MAX_MS =
      defineSetting("log.message.timestamp.after.max.ms");
  public static final Setting<String> MIN_INSYNC_REPLICAS = defineSetting("min.insync.replicas");

  private static final List<Setting<String>> SETTINGS =
      List.of(
          LOG_RETENTION_MS,
          LOG_RETENTION_MINUTES,
          LOG_RETENTION_HOURS,
          LOG_RETENTION_BYTES,
          LOG_CLEANUP_POLICY,
          LOG_CLEANER_DELETE_RETENTION_MS,
          LOG_CLEANER_MIN_COMPACTION_LAG_MS,
          LOG_CLEANER_MAX_COMPACTION_LAG_MS,
          LOG_CLEANER_MIN_CLEANABLE_RATIO,
          LOG_SEGMENT_BYTES,
          LOG_ROLL_MS,
          LOG_ROLL_HOURS,
          MESSAGE_MAX_BYTES,
          COMPRESSION_TYPE,
          LOG_MESSAGE_TIMESTAMP_TYPE,
          LOG_MESSAGE_TIMESTAMP_BEFORE_MAX_MS,
          LOG_MESSAGE_TIMESTAMP_AFTER_MAX_MS,
          MIN_INSYNC_REPLICAS);

  private TopicDefaultSettings() {}

  /** Returns the defaults that are set, by the name of the topic setting. */
  public static Map<String, String> getTopicDefaults(Settings settings) {
    Map<String, String> defaults = new TreeMap<>();
    getValues(settings)
        .forEach(
            (name, value) -> {
              TopicDefaults.Synonym synonym = requireNonNull(TopicDefaults.findSynonym(name));
              defaults.putIfAbsent(synonym.topicKey(), synonym.convertValue(value));
            });
    return defaults;
  }

  /** Returns the defaults that are set, by their own names, in the order of their precedence. */
  static Map<String, String> getValues(Settings settings) {
    Map<String, String> values = new LinkedHashMap<>();
    for (Setting<String> setting : SETTINGS) {
      if (settings.hasValue(setting)) {
        String value = settings.getValue(setting);
        // An empty cleanup policy keeps every record.
        if (value.isEmpty() && !setting.equals(LOG_CLEANUP_POLICY)) {
          throw new ConfigurationException(
              "Invalid setting "
                  + setting.key()
                  + ": the value is empty. Omit the setting to use Kafka's default");
        }
        values.put(setting.key(), value);
      }
    }
    return values;
  }

  private static Setting<String> defineSetting(String name) {
    return Setting.of(
        name,
        "",
        "Kafka's cluster-wide topic default of this name. It applies once all brokers have the same topic defaults, unless it would remove more records.",
        text -> {
          try {
            String value = normalizeValue(name, text);
            if (!value.isEmpty()) {
              requireNonNull(TopicDefaults.findSynonym(name)).validateNewValue(value);
            }
            return value;
          } catch (InvalidConfigurationException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
          }
        });
  }

  /** Text that Kafka accepts stays the same, because brokers compare their defaults as text. */
  private static String normalizeValue(String name, String text) {
    if (text.chars().noneMatch(Character::isLetter)) {
      return text;
    }
    return switch (requireNonNull(TopicDefaults.findDefinition(name)).type) {
      case INT, LONG -> String.valueOf(Quantities.parseQuantity(name, text, -1, Long.MAX_VALUE));
      case STRING, LIST ->
          Stream.of(TimestampType.values())
              .map(type -> type.name)
              .filter(text::equalsIgnoreCase)
              .findAny()
              .orElse(text.toLowerCase(Locale.ROOT));
      default -> text;
    };
  }
}
