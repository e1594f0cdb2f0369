package io.tidelog.cli.link;

import io.tidelog.common.Address;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Quantities;
import io.tidelog.link.control.LinkNames;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkCredentials;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code link create} and {@code link update}. */
final class SourceOptions {
  /**
   * The source's own brokers write these topics, although Metadata does not mark them as internal.
   */
  private static final String DEFAULT_TOPIC_PATTERN = "(?!__remote_log_metadata$|__amazon_msk_).*";

  @Option(
      names = "--source",
      paramLabel = "HOST:PORT",
      description = "The source's bootstrap servers, separated by commas.")
  private @Nullable String bootstrapServers;

  @Option(
      names = "--topics",
      paramLabel = "REGEX",
      description =
          "Copies the topics whose whole name matches, also those created later. Default: all")
  private @Nullable String topicPattern;

  @Option(
      names = "--source-config",
      paramLabel = "FILE",
      description = "A Kafka client's properties file with the source's TLS and SASL settings.")
  private @Nullable Path configFile;

  @Option(
      names = "--max-rate",
      paramLabel = "BYTES",
      description =
          "The most bytes a second that all brokers copy together, such as 200MB. Default: 0, no limit")
  private @Nullable String maxRate;

  @Option(
      names = "--start-at-end",
      negatable = true,
      description = "Skips the records that the source already has, except in compacted topics.")
  private @Nullable Boolean startsAtEnd;

  @Option(
      names = "--exclude",
      paramLabel = "SUBJECT",
      split = ",",
      description = "Does not copy these: positions, acls, quotas. Default: none")
  private @Nullable List<String> excludedSubjects;

  Link.Options createOptions() {
    if (bootstrapServers == null) {
      throw new ConfigurationException("Missing required option --source HOST:PORT.");
    }
    return parseOptions()
        .apply(new Link.Options(bootstrapServers, DEFAULT_TOPIC_PATTERN, 0, false, Set.of()));
  }

  /** Validates the options that were given, and returns a function that sets them. */
  UnaryOperator<Link.Options> parseOptions() {
    Optional<String> servers =
        Optional.ofNullable(bootstrapServers).map(SourceOptions::parseServers);
    Optional<String> pattern = Optional.ofNullable(topicPattern).map(SourceOptions::checkPattern);
    Optional<Long> rate = Optional.ofNullable(maxRate).map(SourceOptions::parseRate);
    Optional<Set<Link.Subject>> subjects =
        Optional.ofNullable(excludedSubjects).map(SourceOptions::parseSubjects);
    return current ->
        new Link.Options(
            servers.orElse(current.bootstrapServers()),
            pattern.orElse(current.topicPattern()),
            rate.orElse(current.maxBytesPerSecond()),
            startsAtEnd == null ? current.startsAtEnd() : startsAtEnd,
            subjects.orElse(current.excludedSubjects()));
  }

  /** Returns null without {@code --source-config}. */
  @Nullable LinkCredentials readCredentials() {
    return configFile == null
        ? null
        : SourceConfigFile.readCredentials(
            configFile,
            key ->
                System.err.println(
                    "Ignoring " + key + " in " + configFile + ": only security settings apply."));
  }

  static String checkPattern(String pattern) {
    LinkNames.compilePattern(pattern);
    return pattern;
  }

  private static String parseServers(String text) {
    try {
      return Arrays.stream(text.split(",", -1))
          .map(server -> Address.parseAddress(server.strip()).toString())
          .collect(Collectors.joining(","));
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException("Invalid --source '" + text + "': " + e.getMessage() + ".");
    }
  }

  private static Set<Link.Subject> parseSubjects(List<String> names) {
    try {
      return names.stream()
          .filter(name -> !name.equals("none"))
          .map(name -> Link.Subject.valueOf(name.toUpperCase(Locale.ROOT)))
          .collect(Collectors.toCollection(TreeSet::new));
    } catch (IllegalArgumentException _) {
      throw new ConfigurationException(
          "Invalid --exclude '"
              + String.join(",", names)
              + "': expected positions, acls, quotas or none.");
    }
  }

  private static long parseRate(String text) {
    try {
      return Quantities.parseQuantity("rate.bytes", text, 0, Long.MAX_VALUE);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          "Invalid --max-rate '" + text + "': " + e.getMessage() + ".");
    }
  }
}
