package io.tidelog.broker.group;

import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.OffsetNames;

/**
 * A consumer may learn of a restored topic before its coordinator does, and would reset its
 * position if OffsetFetch reported no offset. Thread-safe.
 */
record RestoredTopicCheck(ControllerAccess controller) {
  private static final int TIMEOUT_MS = 1000;

  /**
   * Fails with a retriable error if one of {@code absentNames}, which {@code view} lacks, may have
   * been restored.
   */
  CompletableFuture<Void> verifyAbsence(ClusterView view, List<String> absentNames) {
    List<Topic> deletedTopics =
        absentNames.stream().allMatch(OffsetNames::isArchiveName)
            ? List.of()
            : view.topicsByNumber().values().stream()
                .map(TopicView::topic)
                .filter(Topic::deleted)
                .toList();
    if (deletedTopics.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    Set<String> names = Set.copyOf(absentNames);
    return controller
        .fetchCurrentView(TIMEOUT_MS)
        .handle(
            (current, failure) -> {
              for (Topic deleted : deletedTopics) {
                // Without a leader, the topic is assumed to be restored.
                Topic restored =
                    failure == null
                        ? current.findTopic(PartitionIds.of(deleted.topicNumber(), 0))
                        : deleted;
                if (restored != null
                    && (failure != null || !restored.deleted())
                    && names.contains(restored.name())) {
                  throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
                }
              }
              return null;
            });
  }
}
