package io.tidelog.link.control;

import static java.util.Objects.requireNonNull;

import io.tidelog.link.control.SourceCluster.EpochOffset;
import io.tidelog.link.control.SourceCluster.OffsetKind;
import io.tidelog.link.control.SourceCluster.Results;
import io.tidelog.link.control.SourceCluster.TopicLayout;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.LinkCommand;
import io.tidelog.metadata.protocol.LinkCommand.SourceTopic;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the source's topics here, and follows their partition counts and configs. It derives
 * every change from the source and the view, so any broker can continue its work. Only {@link
 * #getUnlinkedTopics} and {@link #listProblems} are thread-safe.
 */
final class TopicSynchronizer {
  /** A running consumer rereads a partition whose leader epoch falls when it changes clusters. */
  private static final int LEADER_EPOCH_MARGIN = 1_000_000;

  /** Bounds the time for which one command occupies the controllers. */
  private static final int MAX_TOPICS_PER_COMMAND = 128;

  private static final UUID NO_TOPIC_ID = new UUID(0, 0);
  private static final Logger LOG = LoggerFactory.getLogger(TopicSynchronizer.class);

  /** What a pass does besides creating topics and partitions. */
  enum Scope {
    LAYOUTS,
    LAYOUTS_AND_CONFIGS
  }

  private volatile Map<String, String> unlinkedTopics = Map.of();
  private final Map<String, List<String>> omissionsByTopic = new ConcurrentHashMap<>();

  /** Returns why each topic of the pattern is not up to date, as of the last pass. */
  Map<String, String> getUnlinkedTopics() {
    return unlinkedTopics;
  }

  List<String> listProblems() {
    Map<String, List<String>> topicsByProblem = new TreeMap<>();
    BiConsumer<String, String> addProblem =
        (name, problem) ->
            topicsByProblem.computeIfAbsent(problem, _ -> new ArrayList<>()).add(name);
    unlinkedTopics.forEach(addProblem);
    omissionsByTopic.forEach(
        (name, omissions) -> omissions.forEach(text -> addProblem.accept(name, text)));
    return topicsByProblem.entrySet().stream()
        .map(entry -> "Topic " + Phrases.abbreviateList(entry.getValue()) + ": " + entry.getKey())
        .toList();
  }

  /** Returns the source's topics of {@code pattern} whose name or id another topic has here. */
  static List<String> listConflicts(
      ClusterView view, String linkName, String clusterId, Map<String, UUID> sourceIds) {
    return sourceIds.entrySet().stream()
        .filter(
            entry -> {
              Topic topic = view.topicsByName().get(entry.getKey());
              return topic != null
                  && !(topic.topicId().equals(entry.getValue())
                      && canCopyInto(view, topic, linkName, clusterId));
            })
        .map(Map.Entry::getKey)
        .toList();
  }

  static Map<String, UUID> listMatchingTopics(SourceCluster source, String pattern) {
    Map<String, UUID> sourceIds = source.listTopicIds(SourceCluster.DEFAULT_TIMEOUT);
    sourceIds.keySet().removeIf(LinkNames.compilePattern(pattern).negate());
    return sourceIds;
  }

  void synchronizeTopics(LinkContext context, Scope scope) {
    synchronizeTopics(context, scope, _ -> false);
  }

  /** The copy of a new topic whose name passes {@code startsAtEnd} skips its current records. */
  void synchronizeTopics(LinkContext context, Scope scope, Predicate<String> startsAtEnd) {
    // Read before the source, which has then had each of these topics.
    ClusterView view = context.target().getView();
    Map<String, TopicLayout> layouts =
        new TreeMap<>(context.source().listTopics(SourceCluster.DEFAULT_TIMEOUT));
    Map<String, String> problems = new TreeMap<>();
    Set<String> names =
        new HashSet<>(selectTopics(context, view, SourceCluster.selectIds(layouts), problems));
    layouts.keySet().retainAll(names);
    if (scope == Scope.LAYOUTS) {
      layouts
          .entrySet()
          .removeIf(entry -> isCurrent(view.topicsByName().get(entry.getKey()), entry.getValue()));
    }
    Map<String, Map<String, String>> configs = readConfigs(context, layouts.keySet(), problems);
    layouts.keySet().retainAll(configs.keySet());
    layouts
        .entrySet()
        .removeIf(
            entry -> {
              Topic topic = view.topicsByName().get(entry.getKey());
              return topic != null
                  && isCurrent(topic, entry.getValue())
                  && topic.configs().equals(configs.get(entry.getKey()));
            });
    List<SourceTopic> changes =
        new ArrayList<>(describeChanges(context, view, layouts, configs, startsAtEnd, problems));
    if (!changes.isEmpty()) {
      // Configs and offsets are requested by name. A re-created topic's must not reach this one.
      Map<String, UUID> currentIds = context.source().listTopicIds(SourceCluster.DEFAULT_TIMEOUT);
      changes.removeIf(change -> !change.topicId().equals(currentIds.get(change.name())));
    }
    submitTopics(context, changes, problems);
    omissionsByTopic.keySet().retainAll(names);
    unlinkedTopics = problems;
  }

  /** Returns the names of the topics to create or to follow, and fails the re-created ones. */
  private static List<String> selectTopics(
      LinkContext context,
      ClusterView view,
      Map<String, UUID> sourceIds,
      Map<String, String> problems) {
    Link link = context.link();
    Predicate<String> pattern = LinkNames.compilePattern(link.options().topicPattern());
    List<String> names = new ArrayList<>();
    sourceIds.forEach(
        (name, topicId) -> {
          Topic topic = view.topicsByName().get(name);
          if (topic != null
              && topic.isLinkedBy(link.name())
              && LinkContext.getTopicLink(topic).isCopied()) {
            if (!topic.topicId().equals(topicId)) {
              failTopic(context, topic);
            } else if (!topic.isDeleting()) {
              names.add(name);
            }
          } else if (pattern.test(name) && !link.promotedTopicIds().contains(topicId)) {
            if (topicId.equals(NO_TOPIC_ID)) {
              problems.put(
                  name, "The source reports no topic id, which requires Kafka 2.8 or later.");
            } else if (topic == null
                || (topic.topicId().equals(topicId)
                    && canCopyInto(view, topic, link.name(), link.sourceClusterId()))) {
              names.add(name);
            } else if (!(topic.isLinkedBy(link.name())
                && LinkContext.getTopicLink(topic).state() == TopicLink.State.FAILED)) {
              problems.put(name, "This cluster has another topic of that name.");
            }
          }
        });
    for (Topic topic : LinkContext.listTopics(view, link.name())) {
      if (LinkContext.getTopicLink(topic).isCopied() && !sourceIds.containsKey(topic.name())) {
        problems.put(
            topic.name(),
            "The source has deleted it, or denies its description. The copy remains.");
      }
    }
    return names;
  }

  private static void failTopic(LinkContext context, Topic topic) {
    LOG.warn("Link {}: topic {} was re-created on the source", context.link().name(), topic.name());
    context
        .target()
        .submitCommand(
            new LinkCommand.FailTopic(
                topic.topicId(), "The topic was deleted and created again on the source."));
  }

  private Map<String, Map<String, String>> readConfigs(
      LinkContext context, Set<String> names, Map<String, String> problems) {
    var translator = new TopicConfigTranslator(context.target());
    Map<String, Map<String, String>> configs = new HashMap<>();
    var results = context.source().describeConfigs(names);
    results.failures().forEach((name, failure) -> problems.put(name, failure.getMessage()));
    results
        .values()
        .forEach(
            (name, sourceConfigs) -> {
              TopicConfigTranslator.Translation translation =
                  translator.translateConfigs(sourceConfigs);
              configs.put(name, translation.overrides());
              omissionsByTopic.put(name, translation.omissions());
            });
    return configs;
  }

  /** Reads the leader epochs and start offsets, which only new topics need. */
  private static List<SourceTopic> describeChanges(
      LinkContext context,
      ClusterView view,
      Map<String, TopicLayout> layouts,
      Map<String, Map<String, String>> configs,
      Predicate<String> startsAtEnd,
      Map<String, String> problems) {
    Map<String, List<TopicPartition>> newPartitions = new HashMap<>();
    layouts.forEach(
        (name, layout) ->
            newPartitions.put(
                name,
                IntStream.range(
                        0, view.topicsByName().containsKey(name) ? 0 : layout.partitionCount())
                    .mapToObj(index -> new TopicPartition(name, index))
                    .toList()));
    List<TopicPartition> allPartitions =
        newPartitions.values().stream().flatMap(List::stream).toList();
    // A copy that starts at the last stable offset has every record of the open transactions.
    Results<TopicPartition, EpochOffset> ends =
        context
            .source()
            .listOffsets(allPartitions, OffsetKind.LAST_STABLE, SourceCluster.DEFAULT_TIMEOUT);
    ends.failures()
        .forEach((partition, failure) -> problems.put(partition.topic(), failure.getMessage()));
    List<SourceTopic> changes = new ArrayList<>();
    layouts.forEach(
        (name, layout) -> {
          if (problems.containsKey(name)) {
            return;
          }
          Map<String, String> overrides = requireNonNull(configs.get(name));
          List<EpochOffset> offsets =
              requireNonNull(newPartitions.get(name)).stream()
                  .map(partition -> requireNonNull(ends.values().get(partition)))
                  .toList();
          changes.add(
              new SourceTopic(
                  layout.topicId(),
                  name,
                  layout.partitionCount(),
                  overrides,
                  layout.replicationFactor(),
                  offsets.stream().mapToInt(EpochOffset::leaderEpoch).max().orElse(0)
                      + LEADER_EPOCH_MARGIN,
                  startsAtEnd.test(name) && !isCompacted(context, overrides)
                      ? offsets.stream().map(EpochOffset::offset).toList()
                      : List.of(),
                  context.time().milliseconds()));
        });
    return changes;
  }

  private static void submitTopics(
      LinkContext context, List<SourceTopic> changes, Map<String, String> problems) {
    for (List<SourceTopic> topics :
        changes.stream().gather(Gatherers.windowFixed(MAX_TOPICS_PER_COMMAND)).toList()) {
      List<CommandResult.Item> items =
          context
              .target()
              .submitCommand(new LinkCommand.MirrorTopics(context.link().linkId(), topics))
              .items();
      for (int index = 0; index < topics.size(); index++) {
        if (items.get(index).status() != CommandResult.Status.OK) {
          problems.put(topics.get(index).name(), items.get(index).message());
        }
      }
    }
  }

  private static boolean isCompacted(LinkContext context, Map<String, String> overrides) {
    String policy = overrides.get("cleanup.policy");
    return (policy != null
            ? policy
            : context.target().getDefaultConfigs().getOrDefault("cleanup.policy", ""))
        .contains("compact");
  }

  private static boolean canCopyInto(
      ClusterView view, Topic topic, String linkName, String clusterId) {
    byte[] formerSource = view.entries().get(LinkEntries.SOURCE_KEY_PREFIX + topic.topicId());
    TopicLink link = topic.link();
    return link != null
        && ((link.state() == TopicLink.State.DETACHED
                && (formerSource == null
                    || clusterId.equals(new String(formerSource, StandardCharsets.UTF_8))))
            || (link.isCopied() && topic.isLinkedBy(linkName)));
  }

  private static boolean isCurrent(@Nullable Topic topic, TopicLayout layout) {
    return topic != null
        && LinkContext.getTopicLink(topic).isCopied()
        && topic.partitionCount() >= layout.partitionCount();
  }
}
