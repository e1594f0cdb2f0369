package io.tidelog.link.control;

import static java.util.Objects.requireNonNull;

import io.tidelog.link.PartitionProgress;
import io.tidelog.link.PartitionProgress.Evidence;
import io.tidelog.link.control.SourceCluster.EpochOffset;
import io.tidelog.link.control.SourceCluster.OffsetKind;
import io.tidelog.link.control.SourceCluster.TopicLayout;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.metadata.protocol.LinkCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to promote topics.
 *
 * <ol>
 *   <li>While writes continue, it looks for a lag, direct writes and open transactions.
 *   <li>It begins a drain, and waits until no owner has a relayed write in flight. The source then
 *       has every write that this cluster has acknowledged.
 *   <li>It reads the source's ends twice. They must be equal, and equal to the confirmed ends here.
 *       Each owner must have verified its copy against the leader that has reported the end, and
 *       must have relayed every offset since step 1.
 *   <li>It deletes the records below the source's log starts.
 *   <li>It submits the promotion, which succeeds only if the drain has not been interrupted.
 * </ol>
 *
 * <p>No timeout affects what is copied. The intervals only bound the pause, and decide how slow a
 * direct writer may be to be found. {@link OffsetMonitor} reports a slower one afterwards.
 */
final class Promoter {
  static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);
  static final Duration QUIET_TIME = Duration.ofSeconds(1);

  /** Leaves a second of the five for two commands and a client's retry. */
  static final Duration MAX_DRAIN_TIME = Duration.ofSeconds(4);

  /** Two days of a partition that takes 100,000 records a second. */
  static final long SKIPPED_OFFSET_COUNT = 1L << 34;

  private static final Duration OWNER_TIMEOUT = Duration.ofSeconds(3);
  private static final long POLL_INTERVAL_MS = 50;

  /** A relayed write is in the source's ends at most this long after its response. */
  private static final long RELAY_MARGIN_MS = 1000;

  /** The source's ends at the start of an attempt. */
  record Observation(Map<Long, Long> ends, long startNs) {}

  private final TargetCluster target;
  private final String linkName;
  private final List<Topic> topics;
  private final Map<Long, TopicPartition> partitions;
  private final boolean completesLink;

  /** Promotes the link's unpromoted topics that match {@code pattern}, or all if it is null. */
  Promoter(TargetCluster target, String linkName, @Nullable String pattern) {
    this.target = target;
    this.linkName = linkName;
    Predicate<String> isSelected = pattern == null ? _ -> true : LinkNames.compilePattern(pattern);
    List<Topic> selected =
        LinkContext.listTopics(target.getView(), linkName).stream()
            .filter(topic -> isSelected.test(topic.name()))
            .toList();
    if (selected.isEmpty() && pattern != null) {
      throw LinkException.createRefusal(
          "No topic of link '%s' matches '%s'.".formatted(linkName, pattern));
    }
    topics = selected.stream().filter(Topic::isUnpromoted).toList();
    partitions = LinkContext.listPartitions(topics);
    completesLink = pattern == null;
  }

  List<Topic> getTopics() {
    return topics;
  }

  private void requireCopiedStates() {
    for (Topic topic : topics) {
      TopicLink link = LinkContext.getTopicLink(topic);
      if (!link.isCopied()) {
        throw LinkException.createRefusal(
            "Topic %s is %s. %s Delete it here, or promote it as it is with --topics and --force."
                .formatted(topic.name(), link.state(), link.failure()));
      }
    }
  }

  /** Returns the lines of the report. */
  List<String> drainAndPromote(LinkContext context, Observation observation) {
    long startNs = context.time().nanoseconds();
    long drainVersion =
        target
            .submitCommand(
                new LinkCommand.BeginDrain(
                    context.link().linkId(), topics.stream().map(Topic::topicId).toList()))
            .version();
    try {
      Map<Long, Long> ends =
          awaitDrain(context, observation, drainVersion, startNs + MAX_DRAIN_TIME.toNanos());
      submitPromotion(drainVersion, ends, Map.of());
    } catch (LinkException e) {
      // Has no effect if the promotion was committed after all.
      target.submitCommand(new LinkCommand.CancelDrain(context.link().linkId(), drainVersion));
      throw e;
    }
    return List.of(
        "Promoted %s with %s. Writes paused for %d ms."
            .formatted(
                Phrases.formatCount(topics.size(), "topic"),
                Phrases.formatCount(partitions.size(), "partition"),
                TimeUnit.NANOSECONDS.toMillis(context.time().nanoseconds() - startNs)));
  }

  /** {@code getSourceEnd} returns the last known end of a partition id, or -1. */
  List<String> promoteByForce(LongUnaryOperator getSourceEnd) {
    Map<Long, PartitionProgress> progress = target.readProgress(linkName, 0, OWNER_TIMEOUT);
    requireOwners(progress);
    Map<Long, Long> ends = new HashMap<>();
    Map<Long, Long> firstWritableOffsets = new HashMap<>();
    List<String> details = new ArrayList<>();
    List<TopicPartition> unknown = new ArrayList<>();
    long missingCount = 0;
    for (Map.Entry<Long, TopicPartition> entry : partitions.entrySet()) {
      PartitionProgress partition = requireNonNull(progress.get(entry.getKey()));
      long sourceEnd =
          Math.max(partition.sourceEndOffset(), getSourceEnd.applyAsLong(entry.getKey()));
      ends.put(entry.getKey(), partition.endOffset());
      firstWritableOffsets.put(
          entry.getKey(), Math.max(sourceEnd, partition.endOffset()) + SKIPPED_OFFSET_COUNT);
      if (sourceEnd < 0) {
        unknown.add(entry.getValue());
      } else if (sourceEnd > partition.endOffset()) {
        missingCount += sourceEnd - partition.endOffset();
        details.add(
            "%s lacks the offsets %d to %d."
                .formatted(entry.getValue(), partition.endOffset(), sourceEnd - 1));
      }
      if (partition.hasOpenTransaction()) {
        details.add(
            entry.getValue()
                + " has an open transaction, which is aborted here. The source may have committed it.");
      }
    }
    submitPromotion(/* drainVersion= */ 0, ends, firstWritableOffsets);
    List<String> report = new ArrayList<>();
    report.add(
        "Promoted %s with %s by force. Each partition skips %d offsets, so that none is reused."
            .formatted(
                Phrases.formatCount(topics.size(), "topic"),
                Phrases.formatCount(partitions.size(), "partition"),
                SKIPPED_OFFSET_COUNT));
    report.add(
        "Offsets that the source has reported and that are not copied: %s. Whatever it has taken since its last answer is lost too."
            .formatted(
                unknown.isEmpty()
                    ? missingCount
                    : missingCount == 0 ? "unknown" : "at least " + missingCount));
    if (!unknown.isEmpty()) {
      report.add("The source's end is unknown for " + Phrases.abbreviateList(unknown) + ".");
    }
    report.addAll(details);
    return report;
  }

  /** Finds what would fail a drain, without a pause of the writes. */
  Observation observeSource(LinkContext context) {
    requireCopiedStates();
    long startNs = context.time().nanoseconds();
    Map<Long, Long> firstEnds = readSourceEnds(context, SourceCluster.DEFAULT_TIMEOUT);
    context.time().sleep(OBSERVATION_TIME.toMillis());
    Map<Long, Long> lastEnds = readSourceEnds(context, SourceCluster.DEFAULT_TIMEOUT);
    Map<Long, PartitionProgress> progress = target.readProgress(linkName, 0, OWNER_TIMEOUT);
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(context.time().nanoseconds() - startNs);
    requireOwners(progress);
    refuseDirectWrites(
        selectPartitions(
            id ->
                !Objects.equals(firstEnds.get(id), lastEnds.get(id))
                    && requireNonNull(progress.get(id)).relayIdleMs()
                        > elapsedMs + RELAY_MARGIN_MS));
    requireCopied(progress, firstEnds);
    refuseOpenTransactions(progress, lastEnds);
    return new Observation(firstEnds, startNs);
  }

  /** Returns the ends that both clusters have. */
  private Map<Long, Long> awaitDrain(
      LinkContext context, Observation observation, long drainVersion, long deadlineNs) {
    Supplier<Duration> remaining =
        () -> Duration.ofNanos(deadlineNs - context.time().nanoseconds());
    Map<Long, PartitionProgress> drained =
        awaitProgress(
            context,
            drainVersion,
            remaining,
            progress -> {
              List<TopicPartition> busy =
                  selectPartitions(id -> requireNonNull(progress.get(id)).relayIdleMs() == 0);
              if (!busy.isEmpty()) {
                throw LinkException.createRetriable(
                    "The source has not answered the relayed writes to "
                        + Phrases.abbreviateList(busy)
                        + ".");
              }
            });
    long quietEndNs = context.time().nanoseconds() + QUIET_TIME.toNanos();
    Map<Long, Long> firstEnds = readSourceEnds(context, remaining.get());
    Map<Long, Long> starts =
        selectOffsets(readSourceOffsets(context, OffsetKind.LOG_START, remaining.get()));
    requireSameLayouts(context, remaining.get());
    List<String> problems =
        OffsetMonitor.listIncompleteCopies(
            topics, id -> getEvidence(drained, id).logStartOffset(), starts);
    if (!problems.isEmpty()) {
      throw LinkException.createRefusal(problems.getFirst());
    }
    context
        .time()
        .sleep(
            Math.max(0, TimeUnit.NANOSECONDS.toMillis(quietEndNs - context.time().nanoseconds())));
    Map<Long, EpochOffset> answers =
        readSourceOffsets(context, OffsetKind.LOG_END, remaining.get());
    Map<Long, Long> ends = selectOffsets(answers);
    refuseDirectWrites(selectPartitions(id -> !Objects.equals(firstEnds.get(id), ends.get(id))));
    Map<Long, PartitionProgress> progress =
        awaitProgress(
            context,
            drainVersion,
            remaining,
            current -> {
              requireCopied(current, ends);
              requireVerified(current, answers);
            });
    refuseDirectWrites(
        selectPartitions(
            id -> requireNonNull(progress.get(id)).endOffset() > requireNonNull(ends.get(id))));
    requireRelayed(context, observation, progress, ends);
    refuseOpenTransactions(progress, ends);
    starts.replaceAll((id, start) -> Math.min(start, requireNonNull(ends.get(id))));
    OffsetMonitor.submitLogStarts(target, starts);
    return ends;
  }

  /** Equal ends prove nothing while a new leader may have other records at the same offsets. */
  private void requireVerified(Map<Long, PartitionProgress> progress, Map<Long, EpochOffset> ends) {
    List<TopicPartition> unverified =
        selectPartitions(
            id ->
                getEvidence(progress, id).verifiedEpoch()
                    != requireNonNull(ends.get(id)).leaderEpoch());
    if (!unverified.isEmpty()) {
      throw LinkException.createRetriable(
          "The copy of %s is not verified against the source's current leader."
              .formatted(Phrases.abbreviateList(unverified)));
    }
  }

  private void requireRelayed(
      LinkContext context,
      Observation observation,
      Map<Long, PartitionProgress> progress,
      Map<Long, Long> ends) {
    Predicate<Long> hasOtherWrites =
        id -> {
          long firstEnd = requireNonNull(observation.ends().get(id));
          long end = requireNonNull(ends.get(id));
          Evidence evidence = getEvidence(progress, id);
          return firstEnd != end
              && (evidence.relayedStartOffset() > firstEnd || evidence.relayedEndOffset() < end);
        };
    long elapsedMs =
        TimeUnit.NANOSECONDS.toMillis(context.time().nanoseconds() - observation.startNs());
    refuseDirectWrites(
        selectPartitions(
            hasOtherWrites.and(
                id -> getEvidence(progress, id).relaysKnownMs() > elapsedMs + RELAY_MARGIN_MS)));
    List<TopicPartition> unknown = selectPartitions(hasOtherWrites);
    if (!unknown.isEmpty()) {
      throw LinkException.createRetriable(
          "After a move or a timeout, it is unknown whether this cluster has relayed all writes to %s."
              .formatted(Phrases.abbreviateList(unknown)));
    }
  }

  private Evidence getEvidence(Map<Long, PartitionProgress> progress, long partitionId) {
    Evidence evidence = requireNonNull(progress.get(partitionId)).evidence();
    if (evidence == null) {
      throw LinkException.createRetriable(
          "The owner of %s runs an earlier release, which cannot verify its copy. Upgrade it."
              .formatted(partitions.get(partitionId)));
    }
    return evidence;
  }

  /** Polls until every owner answers and {@code check} throws nothing, or the time is over. */
  private Map<Long, PartitionProgress> awaitProgress(
      LinkContext context,
      long drainVersion,
      Supplier<Duration> remaining,
      Consumer<Map<Long, PartitionProgress>> check) {
    while (true) {
      Map<Long, PartitionProgress> progress =
          target.readProgress(linkName, drainVersion, remaining.get());
      try {
        requireOwners(progress);
        check.accept(progress);
        return progress;
      } catch (LinkException e) {
        if (remaining.get().toMillis() <= 2 * POLL_INTERVAL_MS) {
          throw e;
        }
        context.time().sleep(POLL_INTERVAL_MS);
      }
    }
  }

  private Map<Long, Long> readSourceEnds(LinkContext context, Duration timeout) {
    return selectOffsets(readSourceOffsets(context, OffsetKind.LOG_END, timeout));
  }

  private Map<Long, EpochOffset> readSourceOffsets(
      LinkContext context, OffsetKind kind, Duration timeout) {
    var results = context.source().listOffsets(partitions.values(), kind, timeout);
    if (!results.failures().isEmpty()) {
      throw LinkException.createRetriable(
          "The offsets of %s are unknown. %s"
              .formatted(
                  Phrases.abbreviateList(results.failures().keySet()),
                  results.failures().values().iterator().next().getMessage()));
    }
    Map<Long, EpochOffset> offsets = new HashMap<>();
    partitions.forEach(
        (id, partition) -> offsets.put(id, requireNonNull(results.values().get(partition))));
    return offsets;
  }

  private static Map<Long, Long> selectOffsets(Map<Long, EpochOffset> answers) {
    Map<Long, Long> offsets = new HashMap<>();
    answers.forEach((id, answer) -> offsets.put(id, answer.offset()));
    return offsets;
  }

  private void requireSameLayouts(LinkContext context, Duration timeout) {
    Map<String, TopicLayout> layouts = context.source().listTopics(timeout);
    for (Topic topic : topics) {
      TopicLayout layout = layouts.get(topic.name());
      if (layout == null
          || !layout.topicId().equals(topic.topicId())
          || layout.partitionCount() != topic.partitionCount()) {
        throw LinkException.createRetriable(
            "Topic " + topic.name() + " has changed on the source.");
      }
    }
    Map<String, UUID> added = SourceCluster.selectIds(layouts);
    added
        .keySet()
        .removeIf(LinkNames.compilePattern(context.link().options().topicPattern()).negate());
    added.keySet().removeAll(target.getView().topicsByName().keySet());
    added.values().removeAll(context.link().promotedTopicIds());
    if (completesLink && !added.isEmpty()) {
      throw LinkException.createRetriable(
          "The source has the new topic " + Phrases.abbreviateList(added.keySet()) + ".");
    }
  }

  private void requireOwners(Map<Long, PartitionProgress> progress) {
    List<TopicPartition> missing = selectPartitions(id -> !progress.containsKey(id));
    if (!missing.isEmpty()) {
      throw LinkException.createRetriable(
          "No owner answers for " + Phrases.abbreviateList(missing) + ".");
    }
  }

  private void requireCopied(Map<Long, PartitionProgress> progress, Map<Long, Long> ends) {
    long lagCount = 0;
    String error = "";
    for (Map.Entry<Long, Long> end : ends.entrySet()) {
      PartitionProgress partition = requireNonNull(progress.get(end.getKey()));
      if (partition.endOffset() < end.getValue()) {
        lagCount += end.getValue() - partition.endOffset();
        if (!partition.error().isEmpty()) {
          error = " " + partitions.get(end.getKey()) + ": " + partition.error();
        }
      }
    }
    if (lagCount > 0) {
      throw LinkException.createRetriable(lagCount + " offsets remain to be copied." + error);
    }
  }

  private static void refuseDirectWrites(List<TopicPartition> written) {
    if (!written.isEmpty()) {
      throw LinkException.createRefusal(
          "The source still takes writes to %s that this cluster has not relayed. Stop those producers, or move them here."
              .formatted(Phrases.abbreviateList(written)));
    }
  }

  /** A partition that is behind {@code ends} may only lack the transaction's marker. */
  private void refuseOpenTransactions(Map<Long, PartitionProgress> progress, Map<Long, Long> ends) {
    List<TopicPartition> open =
        selectPartitions(
            id -> {
              PartitionProgress partition = requireNonNull(progress.get(id));
              return partition.hasOpenTransaction()
                  && partition.endOffset() >= requireNonNull(ends.get(id));
            });
    if (!open.isEmpty()) {
      throw LinkException.createRefusal(
          "The source has an open transaction in %s. Let its producer finish it, or wait for its timeout."
              .formatted(Phrases.abbreviateList(open)));
    }
  }

  private List<TopicPartition> selectPartitions(Predicate<Long> includesId) {
    return partitions.entrySet().stream()
        .filter(entry -> includesId.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  private void submitPromotion(
      long drainVersion, Map<Long, Long> ends, Map<Long, Long> firstWritableOffsets) {
    Map<UUID, TopicLink.Promotion> promotions = new HashMap<>();
    for (Topic topic : topics) {
      Set<Long> ids = LinkContext.listPartitions(List.of(topic)).keySet();
      promotions.put(
          topic.topicId(),
          new TopicLink.Promotion(
              ids.stream().map(ends::get).toList(),
              ids.stream().map(firstWritableOffsets::get).filter(Objects::nonNull).toList()));
    }
    try {
      target.submitCommand(
          new LinkCommand.PromoteTopics(linkName, drainVersion, promotions, completesLink));
    } catch (LinkException e) {
      // The next attempt starts from the state that has refused this one.
      throw LinkException.createRetriable(e.getMessage());
    }
  }
}
