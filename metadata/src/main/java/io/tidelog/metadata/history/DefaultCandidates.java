package io.tidelog.metadata.history;

import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicDefaultEntries;
import io.tidelog.metadata.model.TopicLink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sets of topic defaults that the operator may intend: the adopted one, and those of the
 * registered brokers' settings. Maintenance removes a record only if all of them do.
 *
 * @param candidates not empty; each includes the dynamic defaults
 */
public record DefaultCandidates(List<Map<String, String>> candidates, Set<String> pausedLinkNames) {
  /** Applies the dynamic defaults of {@code entries} to each of {@code staticDefaults}. */
  public static DefaultCandidates resolveCandidates(
      Map<String, byte[]> entries, List<Map<String, String>> staticDefaults) {
    Map<String, String> dynamicDefaults = TopicDefaultEntries.resolveDynamicDefaults(entries);
    return new DefaultCandidates(
        staticDefaults.stream()
            .map(defaults -> applyOverrides(defaults, dynamicDefaults))
            .distinct()
            .toList(),
        LinkEntries.listLinks(entries).stream()
            .filter(link -> link.phase() == Link.Phase.PAUSED)
            .map(Link::name)
            .collect(Collectors.toSet()));
  }

  /**
   * Until a linked topic's promotion, only its source's log start deletes records. It is compacted
   * only while a link follows the source's settings.
   */
  public RetentionPolicy resolvePolicy(@Nullable Topic topic) {
    if (topic == null || isSuspended(topic)) {
      return RetentionPolicy.UNLIMITED;
    }
    RetentionPolicy policy = resolvePolicy(topic.configs(), topic.isInternal());
    return topic.isUnpromoted() ? policy.withoutRetentionLimits() : policy;
  }

  /** Returns whether the topic is unpromoted, and its link has stopped copying it. */
  public boolean isSuspended(Topic topic) {
    TopicLink link = topic.link();
    return link != null
        && topic.isUnpromoted()
        && (!link.isCopied() || pausedLinkNames.contains(link.linkName()));
  }

  private RetentionPolicy resolvePolicy(Map<String, String> overrides, boolean internal) {
    return candidates.stream()
        .map(defaults -> RetentionPolicy.parsePolicy(applyOverrides(defaults, overrides), internal))
        .reduce(RetentionPolicy::mergeLimits)
        .orElseThrow();
  }

  /** Returns whether some topic may keep a record that it would lose with {@code other}. */
  public boolean keepsMoreThan(DefaultCandidates other) {
    // Every limit applies to a topic that has both cleanup policies.
    return Stream.of(Map.<String, String>of(), Map.of("cleanup.policy", "compact,delete"))
        .anyMatch(
            overrides ->
                resolvePolicy(overrides, false)
                    .keepsMoreThan(other.resolvePolicy(overrides, false)));
  }

  /** Returns whether the candidates differ in the records that they remove. */
  public boolean hasConflict() {
    return candidates.stream()
        .anyMatch(
            defaults -> keepsMoreThan(new DefaultCandidates(List.of(defaults), pausedLinkNames)));
  }

  private static Map<String, String> applyOverrides(
      Map<String, String> defaults, Map<String, String> overrides) {
    Map<String, String> configs = new HashMap<>(defaults);
    configs.putAll(overrides);
    return configs;
  }
}
