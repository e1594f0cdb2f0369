package io.tidelog.link.control;

import io.tidelog.link.control.TopicConfigTranslator.Translation;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/**
 * Makes the source refuse writes to promoted topics, which it would acknowledge although no link
 * copies them. It follows the promotion, so nothing has to undo it.
 */
final class SourceFence {
  /**
   * The size of a transaction marker. Kafka's coordinator cannot end a transaction whose marker is
   * refused. A batch has room for 10 bytes of a key and a value.
   */
  static final int MAX_BATCH_BYTES = 78;

  private SourceFence() {}

  /**
   * Fences the topics that match {@code pattern}, or all if it is null, unless their promotion was
   * forced. Returns the lines of the report.
   */
  static List<String> fenceTopics(LinkContext context, @Nullable String pattern) {
    Predicate<String> isSelected = pattern == null ? _ -> true : LinkNames.compilePattern(pattern);
    List<Topic> topics =
        context.listTopics().stream()
            .filter(topic -> isSelected.test(topic.name()) && wasDrained(topic))
            .toList();
    if (topics.isEmpty()) {
      return List.of();
    }
    String setting = TopicConfig.MAX_MESSAGE_BYTES_CONFIG + "=" + MAX_BATCH_BYTES;
    List<String> report = new ArrayList<>();
    try {
      context.verifySource(SourceCluster.DEFAULT_TIMEOUT);
      var results =
          context
              .source()
              .setConfig(
                  selectUnchanged(context.source(), topics),
                  TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                  Integer.toString(MAX_BATCH_BYTES));
      if (!results.values().isEmpty()) {
        report.add(
            "Set %s for %s on the source, so that it refuses their writes."
                .formatted(setting, Phrases.formatCount(results.values().size(), "topic")));
      }
      if (!results.failures().isEmpty()) {
        report.add(
            describeFailure(
                List.copyOf(results.failures().keySet()),
                setting,
                results.failures().values().iterator().next()));
      }
    } catch (LinkException e) {
      report.add(describeFailure(topics.stream().map(Topic::name).toList(), setting, e));
    }
    return report;
  }

  /**
   * Replaces the fence of another link's promotion by the limit that {@code copy} already has, if
   * any. The copy would otherwise refuse all writes after its own promotion.
   */
  static Translation omitFence(Translation translation, @Nullable Topic copy) {
    String key = TopicConfig.MAX_MESSAGE_BYTES_CONFIG;
    if (!Integer.toString(MAX_BATCH_BYTES).equals(translation.overrides().get(key))) {
      return translation;
    }
    Map<String, String> overrides = new TreeMap<>(translation.overrides());
    overrides.compute(key, (_, _) -> copy == null ? null : copy.configs().get(key));
    List<String> omissions = new ArrayList<>(translation.omissions());
    omissions.add("The setting %s=%d comes from another promotion".formatted(key, MAX_BATCH_BYTES));
    return new Translation(overrides, omissions);
  }

  private static boolean wasDrained(Topic topic) {
    TopicLink.Promotion promotion = LinkContext.getTopicLink(topic).promotion();
    return promotion != null && !promotion.wasForced();
  }

  /** A config is set by name, which a new topic of the source may have. */
  private static List<String> selectUnchanged(SourceCluster source, List<Topic> topics) {
    Map<String, UUID> sourceIds = source.listTopicIds(SourceCluster.DEFAULT_TIMEOUT);
    return topics.stream()
        .filter(topic -> topic.topicId().equals(sourceIds.get(topic.name())))
        .map(Topic::name)
        .toList();
  }

  private static String describeFailure(List<String> names, String setting, LinkException failure) {
    return "The source may still accept writes to %s, which are not copied. Repeat this command, or set %s there. %s"
        .formatted(Phrases.abbreviateList(names), setting, failure.getMessage());
  }
}
