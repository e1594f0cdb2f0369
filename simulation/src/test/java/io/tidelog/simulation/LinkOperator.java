package io.tidelog.simulation;

import io.tidelog.common.Completions;
import io.tidelog.link.PartitionProgress;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkCredentials;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.LinkCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Submits the commands of a link to the {@link SimulatedSource}, as its manager does. */
final class LinkOperator {
  private static final String LINK_NAME = "link";
  private static final long POLL_INTERVAL_MS = 50;
  private static final int MAX_DRAIN_POLL_COUNT = 40;

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final UUID linkId = new UUID(1, 1);

  /** Creates the link. */
  LinkOperator(SimulatedCluster cluster, long maxBytesPerSecond) {
    this.cluster = cluster;
    process = cluster.getClientProcess();
    var options =
        new Link.Options(
            SimulatedSource.BOOTSTRAP_SERVERS, ".*", maxBytesPerSecond, false, Set.of());
    runCommand(
        new LinkCommand.CreateLink(
            linkId, LINK_NAME, SimulatedSource.CLUSTER_ID, options, LinkCredentials.NONE));
  }

  /** Creates the topic in the source and in the cluster. */
  Topic createTopic(String name, Map<String, String> configs, List<Long> sourceStartOffsets) {
    UUID topicId = cluster.getSource().createTopic(name, sourceStartOffsets);
    cluster.getSource().getLog(name, 0).configs = configs;
    var topic =
        new LinkCommand.SourceTopic(
            topicId,
            name,
            sourceStartOffsets.size(),
            configs,
            1,
            1_000_000,
            List.of(),
            cluster.getScheduler().getWallTimeMs());
    runCommand(new LinkCommand.MirrorTopics(linkId, List.of(topic)));
    return getTopic(name);
  }

  Topic getTopic(String name) {
    return cluster.listTopics().stream()
        .filter(topic -> topic.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  void setPaused(boolean paused) {
    cluster.submitCommand(new LinkCommand.SetLinkPaused(linkId, paused));
  }

  /** Makes one attempt, and returns whether it has promoted the topics. */
  CompletableFuture<Boolean> promoteTopics(List<Topic> topics) {
    return submitCommand(
            new LinkCommand.BeginDrain(linkId, topics.stream().map(Topic::topicId).toList()))
        .thenCompose(
            drain ->
                drain.status() == CommandResult.Status.OK
                    ? pollDrain(topics, drain.version(), null, MAX_DRAIN_POLL_COUNT)
                    : CompletableFuture.completedFuture(false));
  }

  /** Returns whether it has promoted the topics, which needs an owner for each partition. */
  CompletableFuture<Boolean> promoteByForce(List<Topic> topics) {
    return readProgress(topics, 0)
        .thenCompose(
            progress ->
                progress == null
                    ? CompletableFuture.completedFuture(false)
                    : submitPromotion(topics, progress, 0));
  }

  /** {@code sourceEnds} is null until every owner has ended its relays. */
  private CompletableFuture<Boolean> pollDrain(
      List<Topic> topics, long drainVersion, Map<Long, Long> sourceEnds, int remainingCount) {
    if (remainingCount == 0) {
      return submitCommand(new LinkCommand.CancelDrain(linkId, drainVersion)).thenApply(_ -> false);
    }
    return readProgress(topics, drainVersion)
        .thenCompose(
            progress -> {
              boolean idle =
                  progress != null
                      && progress.values().stream()
                          .allMatch(partition -> partition.relayIdleMs() > 0);
              Map<Long, Long> ends =
                  sourceEnds == null && idle ? readSourceEnds(topics) : sourceEnds;
              if (ends != null
                  && progress != null
                  && ends.entrySet().stream()
                      .allMatch(end -> progress.get(end.getKey()).endOffset() >= end.getValue())) {
                return submitPromotion(topics, progress, drainVersion);
              }
              var delay = new CompletableFuture<Void>();
              process.scheduleMs(POLL_INTERVAL_MS, () -> delay.complete(null));
              return delay.thenCompose(
                  _ -> pollDrain(topics, drainVersion, ends, remainingCount - 1));
            });
  }

  private Map<Long, Long> readSourceEnds(List<Topic> topics) {
    Map<Long, Long> ends = new TreeMap<>();
    for (Topic topic : topics) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        ends.put(
            PartitionIds.of(topic.topicNumber(), index),
            cluster.getSource().getLog(topic.name(), index).endOffset);
      }
    }
    return ends;
  }

  /** A {@code drainVersion} of 0 forces it. */
  private CompletableFuture<Boolean> submitPromotion(
      List<Topic> topics, Map<Long, PartitionProgress> progress, long drainVersion) {
    Map<UUID, TopicLink.Promotion> promotions = new TreeMap<>();
    for (Topic topic : topics) {
      List<Long> ends =
          IntStream.range(0, topic.partitionCount())
              .mapToObj(
                  index -> progress.get(PartitionIds.of(topic.topicNumber(), index)).endOffset())
              .toList();
      promotions.put(
          topic.topicId(),
          new TopicLink.Promotion(
              ends,
              drainVersion > 0
                  ? List.of()
                  : ends.stream().map(end -> end + Wal.LOST_OFFSET_COUNT).toList()));
    }
    return submitCommand(new LinkCommand.PromoteTopics(LINK_NAME, drainVersion, promotions, false))
        .thenApply(result -> result.status() == CommandResult.Status.OK);
  }

  /** Returns null unless a broker whose view has {@code minVersion} reports each partition. */
  private CompletableFuture<Map<Long, PartitionProgress>> readProgress(
      List<Topic> topics, long minVersion) {
    Map<Long, PartitionProgress> progress = new TreeMap<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (SimulatedBroker broker : cluster.getBrokers()) {
      calls.add(
          cluster
              .getNetwork()
              .callProcess(
                  process,
                  broker.getProcess(),
                  200,
                  () ->
                      broker.getView().version() < minVersion
                          ? CompletableFuture.completedFuture(List.<PartitionProgress>of())
                          : broker.getListener().getCopiers().readProgress(LINK_NAME))
              .exceptionally(_ -> List.of())
              .thenAccept(
                  reports ->
                      reports.forEach(report -> progress.put(report.partitionId(), report))));
    }
    return Completions.awaitAll(calls)
        .thenApply(
            _ -> progress.keySet().containsAll(readSourceEnds(topics).keySet()) ? progress : null);
  }

  private CompletableFuture<CommandResult> submitCommand(Command command) {
    return cluster.getOperator().submitCommand(command);
  }

  private void runCommand(Command command) {
    CommandResult result = cluster.getScheduler().awaitResult(submitCommand(command));
    Violation.checkInvariant(result.status() == CommandResult.Status.OK, "link", "%s", result);
  }
}
