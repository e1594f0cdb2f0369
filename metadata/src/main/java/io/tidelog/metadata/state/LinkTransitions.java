package io.tidelog.metadata.state;

import static io.tidelog.metadata.state.CommandRefusedException.requireCondition;
import static io.tidelog.metadata.state.CommandRefusedException.requireFound;
import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.EntrySizes;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkCredentials;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicDefaultEntries;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.metadata.model.TopicLink.State;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.LinkCommand;
import io.tidelog.metadata.protocol.LinkCommand.SourceTopic;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Applies one {@link LinkCommand}. */
final class LinkTransitions {
  private static final int MAX_FAILURE_LENGTH = 1000;

  private final Tables tables;
  private final TopicTable topics;
  private final TopicTransitions topicTransitions;
  private final long version;

  LinkTransitions(Tables tables) {
    this.tables = tables;
    topics = tables.topics;
    topicTransitions = new TopicTransitions(tables);
    version = tables.changes.getVersion();
  }

  CommandResult applyCommand(LinkCommand command) {
    // The submitter may wait for every view to reach the result's version.
    tables.changes.notifyAllBrokers();
    List<CommandResult.Item> items = new ArrayList<>();
    switch (command) {
      case LinkCommand.CreateLink create -> createLink(create);
      case LinkCommand.UpdateLink update ->
          storeLink(
              requireLink(update.linkId()).withOptions(update.options()), update.credentials());
      case LinkCommand.SetLinkPaused(UUID linkId, boolean paused) ->
          storeLink(
              requireUnpromotedLink(linkId)
                  .withPhase(paused ? Link.Phase.PAUSED : Link.Phase.RUNNING),
              null);
      case LinkCommand.DeleteLink(UUID linkId) -> deleteLink(linkId);
      case LinkCommand.MirrorTopics(UUID linkId, List<SourceTopic> sourceTopics) -> {
        Link link = requireUnpromotedLink(linkId);
        Map<String, String> defaults = TopicDefaultEntries.resolveDefaults(topics.getEntries());
        sourceTopics.forEach(source -> items.add(tryMirrorTopic(link, source, defaults)));
      }
      case LinkCommand.FailTopic(UUID topicId, String reason) -> failTopic(topicId, reason);
      case LinkCommand.BeginDrain(UUID linkId, List<UUID> topicIds) ->
          beginDrain(requireUnpromotedLink(linkId), topicIds);
      case LinkCommand.CancelDrain(UUID linkId, long drainVersion) ->
          cancelDrain(requireLink(linkId), drainVersion);
      case LinkCommand.PromoteTopics promote -> promoteTopics(promote);
      case LinkCommand.CopyLostRange copy -> copyLostRange(copy);
    }
    return new CommandResult(Status.OK, "", version, 0, items);
  }

  private void createLink(LinkCommand.CreateLink command) {
    if (findLink(command.linkId()) != null) {
      return;
    }
    requireCondition(
        LinkEntries.findLink(topics.getEntries(), command.name()) == null,
        Status.ALREADY_EXISTS,
        "Link '%s' already exists",
        command.name());
    storeLink(
        new Link(
            command.linkId(),
            command.name(),
            command.sourceClusterId(),
            command.options(),
            Link.Phase.RUNNING,
            tables.fleet.enterOwnProducerIdRange(),
            Set.of()),
        command.credentials());
  }

  private void deleteLink(UUID linkId) {
    Link link = findLink(linkId);
    if (link != null) {
      for (Topic topic : listTopics(link.name())) {
        if (requireNonNull(topic.link()).isCopied()) {
          setState(topic, State.DETACHED);
        }
      }
      Map<String, byte[]> entries = new TreeMap<>(topics.getEntries());
      LinkEntries.removeLink(entries, link.name());
      topics.replaceEntries(entries);
    }
  }

  private CommandResult.Item tryMirrorTopic(
      Link link, SourceTopic source, Map<String, String> defaultConfigs) {
    try {
      requireCondition(
          !link.promotedTopicIds().contains(source.topicId())
              && !Topic.isInternalName(source.name()),
          Status.INVALID,
          "Topic '%s' is promoted or internal",
          source.name());
      Topic topic = topics.findTopicById(source.topicId());
      if (topic == null) {
        topicTransitions.createTopic(
            new TopicCommand.NewTopic(
                source.topicId(),
                source.name(),
                source.partitionCount(),
                source.configs(),
                List.of(),
                source.replicationFactor()),
            defaultConfigs,
            source.firstLeaderEpoch(),
            createTopicLink(link, source.createTimeMs(), source.startOffsets()));
      } else {
        updateTopic(link, topic, source);
      }
      return new CommandResult.Item(Status.OK, "");
    } catch (CommandRefusedException e) {
      return e.toItem();
    }
  }

  private void updateTopic(Link link, Topic topic, SourceTopic source) {
    TopicLink topicLink = topic.link();
    requireCondition(
        topicLink != null
            && !topic.isDeleting()
            && (topicLink.state() == State.DETACHED
                || (topicLink.isCopied() && topicLink.linkName().equals(link.name()))),
        Status.ALREADY_EXISTS,
        "Topic '%s' exists, and link '%s' does not copy it",
        topic.name(),
        link.name());
    Map<String, String> configs =
        topicTransitions.mergeConfigs(Map.of(), source.configs(), List.of());
    topicTransitions.growTopic(topic, source.partitionCount(), List.of());
    Topic grown = requireNonNull(topics.findTopicById(topic.topicId()));
    Topic updated = configs.equals(grown.configs()) ? grown : grown.withConfigs(configs);
    if (requireNonNull(topicLink).state() == State.DETACHED) {
      updated =
          updated.withLink(
              createTopicLink(link, topicLink.createTimeMs(), topicLink.startOffsets()));
    }
    tables.replaceTopic(grown, updated);
  }

  private TopicLink createTopicLink(Link link, long createTimeMs, List<Long> startOffsets) {
    return new TopicLink(
        link.name(),
        State.MIRRORING,
        version,
        "",
        link.minProducerId(),
        startOffsets,
        null,
        createTimeMs);
  }

  private void failTopic(UUID topicId, String reason) {
    Topic topic = topics.findTopicById(topicId);
    if (topic != null && topic.link() != null && topic.link().isCopied()) {
      String shortReason = reason.substring(0, Math.min(reason.length(), MAX_FAILURE_LENGTH));
      tables.replaceTopic(topic, topic.withLink(topic.link().withFailure(shortReason, version)));
    }
  }

  private void copyLostRange(LinkCommand.CopyLostRange command) {
    requireCondition(
        command.startOffset() >= 0 && command.startOffset() < command.endOffset(),
        Status.INVALID,
        "Invalid lost range: %s",
        command);
    Topic topic = topics.findTopic(PartitionIds.getTopicNumber(command.partitionId()));
    if (topic != null && topic.isCopied() && tables.findPartition(command.partitionId()) != null) {
      tables.partitions.addLostRange(
          command.partitionId(),
          new LostRange(LostRange.SOURCE_EPOCH, command.startOffset(), command.endOffset()));
    }
  }

  private void beginDrain(Link link, List<UUID> topicIds) {
    List<Topic> drained = topicIds.stream().map(id -> requireTopic(link.name(), id)).toList();
    for (Topic topic : drained) {
      TopicLink topicLink = requireNonNull(topic.link());
      requireCondition(
          topicLink.isCopied(),
          Status.INVALID,
          "Topic '%s' is %s",
          topic.name(),
          topicLink.state());
    }
    drained.forEach(topic -> setState(topic, State.DRAINING));
  }

  private void cancelDrain(Link link, long drainVersion) {
    for (Topic topic : listTopics(link.name())) {
      TopicLink topicLink = requireNonNull(topic.link());
      if (topicLink.state() == State.DRAINING && topicLink.stateVersion() <= drainVersion) {
        setState(topic, State.MIRRORING);
      }
    }
  }

  private void promoteTopics(LinkCommand.PromoteTopics command) {
    Map<UUID, TopicLink.Promotion> promotions = new TreeMap<>(command.promotionsByTopicId());
    promotions.forEach(
        (topicId, promotion) ->
            checkPromotion(
                requireTopic(command.linkName(), topicId), promotion, command.drainVersion()));
    Link link = LinkEntries.findLink(topics.getEntries(), command.linkName());
    if (link != null) {
      storeLink(recordPromotions(link, command), null);
    }
    promotions.forEach(
        (topicId, promotion) -> {
          Topic topic = requireTopic(command.linkName(), topicId);
          if (topic.isUnpromoted()) {
            tables.replaceTopic(
                topic,
                topic.withLink(requireNonNull(topic.link()).withPromotion(promotion, version)));
          }
        });
  }

  private static void checkPromotion(
      Topic topic, TopicLink.Promotion promotion, long drainVersion) {
    TopicLink topicLink = requireNonNull(topic.link());
    if (promotion.equals(topicLink.promotion())) {
      return;
    }
    requireCondition(
        promotion.wasForced()
            ? topic.isUnpromoted()
            : topicLink.state() == State.DRAINING && topicLink.stateVersion() == drainVersion,
        Status.INVALID,
        "Topic '%s' became %s during the promotion",
        topic.name(),
        topicLink.state());
    requireCondition(
        promotion.endOffsets().size() == topic.partitionCount()
            && (!promotion.wasForced()
                || promotion.firstWritableOffsets().size() == topic.partitionCount()),
        Status.INVALID,
        "Topic '%s' has partitionCount=%d, and the promotion has %d end offsets",
        topic.name(),
        topic.partitionCount(),
        promotion.endOffsets().size());
  }

  private Link recordPromotions(Link link, LinkCommand.PromoteTopics command) {
    Map<UUID, TopicLink.Promotion> promotions = command.promotionsByTopicId();
    Set<UUID> promotedIds = new TreeSet<>(link.promotedTopicIds());
    promotedIds.addAll(promotions.keySet());
    if (!command.completesLink()) {
      return link.withPromotedTopicIds(promotedIds);
    }
    for (Topic topic : listTopics(link.name())) {
      requireCondition(
          !requireNonNull(topic.link()).isCopied()
              || topic.isDeleting()
              || promotions.containsKey(topic.topicId()),
          Status.INVALID,
          "Topic '%s' was linked during the promotion",
          topic.name());
    }
    return link.withPromotedTopicIds(promotedIds)
        .withPhase(
            promotions.values().stream().anyMatch(TopicLink.Promotion::wasForced)
                ? Link.Phase.FAILED_OVER
                : Link.Phase.PROMOTED);
  }

  private void setState(Topic topic, State state) {
    tables.replaceTopic(
        topic, topic.withLink(requireNonNull(topic.link()).withState(state, version)));
  }

  /** Keeps the stored credentials if {@code credentials} is null. */
  private void storeLink(Link link, @Nullable LinkCredentials credentials) {
    Map<String, byte[]> entries = new TreeMap<>(topics.getEntries());
    LinkEntries.putLink(entries, link);
    if (credentials != null) {
      LinkEntries.putCredentials(entries, link.name(), credentials);
      long sizeBytes = EntrySizes.sumSizes(entries, "");
      requireCondition(
          sizeBytes <= EntrySizes.MAX_GRANTING_BYTES,
          Status.INVALID,
          "Links, credentials, quotas and configs would take %d bytes; the maximum is %d",
          sizeBytes,
          EntrySizes.MAX_GRANTING_BYTES);
    }
    topics.replaceEntries(entries);
  }

  private List<Topic> listTopics(String linkName) {
    return topics.getTopics().stream().filter(topic -> topic.isLinkedBy(linkName)).toList();
  }

  private Topic requireTopic(String linkName, UUID topicId) {
    Topic topic = topics.findTopicById(topicId);
    return requireFound(
        topic != null && topic.isLinkedBy(linkName) ? topic : null, "linked topicId", topicId);
  }

  private @Nullable Link findLink(UUID linkId) {
    return LinkEntries.listLinks(topics.getEntries()).stream()
        .filter(link -> link.linkId().equals(linkId))
        .findFirst()
        .orElse(null);
  }

  private Link requireLink(UUID linkId) {
    return requireFound(findLink(linkId), "linkId", linkId);
  }

  private Link requireUnpromotedLink(UUID linkId) {
    Link link = requireLink(linkId);
    requireCondition(!link.isPromoted(), Status.INVALID, "Link '%s' is promoted", link.name());
    return link;
  }
}
