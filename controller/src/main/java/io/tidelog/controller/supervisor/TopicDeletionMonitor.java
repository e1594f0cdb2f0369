package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Removes a topic whose deletion has begun once no broker can append to it: every running broker
 * has applied that command, and the WAL of every other owner has been fenced and has a committed
 * end. Confined to the supervisor's scheduler.
 */
final class TopicDeletionMonitor {
  private static final int MAX_TOPICS_PER_COMMAND = 1000;

  private final LeaderContext context;
  private final Map<Integer, Long> appliedVersionsByBrokerId = new HashMap<>();

  /** Null if it must be read from the state again. */
  private @Nullable List<Topic> deletingTopics;

  TopicDeletionMonitor(LeaderContext context) {
    this.context = context;
  }

  /** A later registration of the id starts from a newer version, so the id suffices as the key. */
  void recordAppliedVersion(int brokerId, long version) {
    appliedVersionsByBrokerId.merge(brokerId, version, Math::max);
    if (!getDeletingTopics().isEmpty()) {
      context.requestReconciliation();
    }
  }

  long getAppliedVersion(int brokerId) {
    return appliedVersionsByBrokerId.getOrDefault(brokerId, 0L);
  }

  void onDeletionsChanged() {
    deletingTopics = null;
    appliedVersionsByBrokerId.keySet().removeIf(id -> context.getFleet().findBroker(id) == null);
  }

  void reconcileDeletions() {
    if (getDeletingTopics().isEmpty() || context.isPending(this)) {
      return;
    }
    long appliedVersion =
        context.getFleet().getBrokers().stream()
            .filter(Broker::isRunning)
            .mapToLong(broker -> getAppliedVersion(broker.brokerId()))
            .min()
            .orElse(Long.MAX_VALUE);
    Set<Integer> unfencedTopicNumbers =
        context.getFleet().getWals().stream()
            .filter(Wal::awaitsRecovery)
            .flatMap(wal -> context.getPartitions().getOwnedIds(wal.walEpoch()).stream())
            .map(PartitionIds::getTopicNumber)
            .collect(Collectors.toSet());
    List<UUID> topicIds =
        getDeletingTopics().stream()
            .filter(topic -> topic.deletionVersion() <= appliedVersion)
            .filter(topic -> !unfencedTopicNumbers.contains(topic.topicNumber()))
            .limit(MAX_TOPICS_PER_COMMAND)
            .map(Topic::topicId)
            .toList();
    if (!topicIds.isEmpty()) {
      context.submitCommand(this, new TopicCommand.DeleteTopics(topicIds));
    }
  }

  private List<Topic> getDeletingTopics() {
    if (deletingTopics == null) {
      deletingTopics = context.listDeletingTopics();
    }
    return deletingTopics;
  }
}
