package io.tidelog.broker.group;

import io.tidelog.broker.control.ConfigEntries;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.common.Scheduler;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.OffsetNames;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.slf4j.LoggerFactory;

/**
 * Feeds topics and group configs to Kafka's coordinator. Its image has only the names, ids and
 * partition counts of topics, so ownership changes cost nothing. It has a thread of its own,
 * because the coordinator blocks after a topic's deletion until its tombstones are durable.
 * Thread-safe.
 */
final class GroupMetadataPublisher {
  private static final RateLimitedLogger LOG =
      new RateLimitedLogger(LoggerFactory.getLogger(GroupMetadataPublisher.class));
  private static final long DELETION_RETRY_INTERVAL_MS = 2000;

  /** A reserved id. Its deletion only makes each shard move the offsets that have a wrong name. */
  private static final Uuid PLACEHOLDER_TOPIC_ID = Uuid.ONE_UUID;

  private final CompletableFuture<GroupCoordinator> coordinator;
  private final Supplier<ClusterView> viewSupplier;
  private final Executor thread;
  private final Scheduler scheduler;
  private final AtomicBoolean publicationScheduled = new AtomicBoolean();
  private final CompletableFuture<Void> readiness = new CompletableFuture<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private volatile boolean writeFailed;

  /** Confined to the scheduler. */
  private ClusterView notifiedView = ClusterView.EMPTY;

  // Confined to the thread.
  private final ConfigEntries configEntries = ConfigEntries.createForGroups();
  private final Map<Uuid, String> deletedTopicNamesById = new HashMap<>();
  private boolean deletionScheduled;
  private ClusterView publishedView = ClusterView.EMPTY;
  private MetadataImage image = MetadataImage.EMPTY;
  private Map<String, Map<String, String>> configsByGroup = Map.of();

  GroupMetadataPublisher(
      CompletableFuture<GroupCoordinator> coordinator,
      Supplier<ClusterView> viewSupplier,
      Executor thread,
      Scheduler scheduler) {
    this.scheduler = scheduler;
    this.coordinator = coordinator;
    this.viewSupplier = viewSupplier;
    this.thread = thread;
    propagateFailure(coordinator);
  }

  /**
   * Returns a future that completes once the coordinator knows the topics. A shard that loaded
   * earlier would revoke the assignments of its consumer groups.
   */
  CompletableFuture<Void> getReadiness() {
    return readiness;
  }

  /** Returns a future that fails if the coordinator's start or a publication does. */
  CompletableFuture<Void> getFailure() {
    return failure;
  }

  /** Must be called on the scheduler with each view. */
  @SuppressWarnings("ReferenceEquality") // A view's unchanged components keep their identity.
  void onViewChanged(ClusterView view) {
    if (!readiness.isDone()
        || view.topicsById() != notifiedView.topicsById()
        || view.entries() != notifiedView.entries()) {
      schedulePublication();
    }
    notifiedView = view;
  }

  void schedulePublication() {
    if (publicationScheduled.compareAndSet(false, true)) {
      runTask(
          () -> {
            publicationScheduled.set(false);
            publishView(viewSupplier.get());
            readiness.complete(null);
          });
    }
  }

  /** Deletes the offsets of those topics of a newly active shard that no longer exist. */
  void verifyLoadedTopics(Map<Uuid, String> topicNamesById) {
    runTask(
        () -> {
          // The view has every topic that existed before the shard moved here.
          Map<UUID, Topic> existing = viewSupplier.get().topicsById();
          topicNamesById.forEach(
              (topicId, name) -> {
                Topic topic = existing.get(TopicLookup.fromKafkaId(topicId));
                if (!topicId.equals(Uuid.ZERO_UUID)
                    && (topic == null || !topic.name().equals(name))) {
                  requestReconciliation(topicId, name, topic != null);
                }
              });
        });
  }

  private void requestReconciliation(Uuid topicId, String name, boolean exists) {
    deletedTopicNamesById.put(
        exists ? PLACEHOLDER_TOPIC_ID : topicId, exists ? OffsetNames.ARCHIVE_PREFIX : name);
  }

  /**
   * The coordinator only logs a failed deletion, so any failed write makes this class repeat it.
   */
  void recordWriteFailure() {
    writeFailed = true;
  }

  private void runTask(Runnable task) {
    propagateFailure(
        coordinator.thenRunAsync(
            () -> {
              task.run();
              scheduleDeletions();
            },
            thread));
  }

  /** Deletes the offsets that deleted topics have left behind, after a delay. */
  private void scheduleDeletions() {
    if (deletionScheduled || deletedTopicNamesById.isEmpty()) {
      return;
    }
    deletionScheduled = true;
    scheduler.scheduleMs(
        DELETION_RETRY_INTERVAL_MS,
        () ->
            runTask(
                () -> {
                  deletionScheduled = false;
                  deleteStaleOffsets();
                }));
  }

  private void propagateFailure(CompletableFuture<?> future) {
    var _ =
        future.whenComplete(
            (_, error) -> {
              if (error != null) {
                Throwable cause = Errors.maybeUnwrapException(error);
                failure.completeExceptionally(
                    new IllegalStateException("The group coordinator failed: " + cause, cause));
              }
            });
  }

  @SuppressWarnings("ReferenceEquality") // A view's unchanged components keep their identity.
  private void publishView(ClusterView view) {
    GroupCoordinator started = coordinator.join();
    ClusterView previous = publishedView;
    publishedView = view;
    if (previous.entries() != view.entries()) {
      publishConfigs(configEntries.getOverridesByResource(view));
    }
    if (previous.topicsById() == view.topicsById()) {
      return;
    }
    var next = new TopicImages(image);
    Map<Uuid, String> deletedNamesById = new HashMap<>();
    for (TopicImage topic : image.topics().topicsById().values()) {
      if (!view.topicsById().containsKey(TopicLookup.fromKafkaId(topic.id()))) {
        next.removeTopic(topic);
        deletedNamesById.put(topic.id(), topic.name());
      }
    }
    view.topicsById().values().forEach(next::updateTopic);
    if (next.getDelta().topicsDelta() != null) {
      image = next.buildImage(view.version());
      writeFailed = false;
      started.onMetadataUpdate(next.getDelta(), image);
      if (writeFailed) {
        deletedTopicNamesById.putAll(deletedNamesById);
      }
    }
    reconcileArchivedOffsets(previous, view);
  }

  /** Moves back or deletes the offsets of the topics whose grace period has ended. */
  private void reconcileArchivedOffsets(ClusterView previous, ClusterView view) {
    boolean due = false;
    for (TopicView before : previous.topicsByNumber().values()) {
      Topic topic = before.topic();
      if (!topic.deleted()) {
        continue;
      }
      TopicView after = view.topicsByNumber().get(topic.topicNumber());
      boolean hasId = view.topicsById().containsKey(topic.topicId());
      boolean ended = after == null || !after.topic().deleted();
      // A link's new topic with the same id must not inherit the state of share groups.
      if (ended || (hasId && !previous.topicsById().containsKey(topic.topicId()))) {
        requestReconciliation(TopicLookup.toKafkaId(topic.topicId()), topic.name(), ended && hasId);
        due = true;
      }
    }
    if (due) {
      deleteStaleOffsets();
    }
  }

  /** Reports the deletion of {@link #deletedTopicNamesById} again, and keeps them if it fails. */
  private void deleteStaleOffsets() {
    if (deletedTopicNamesById.isEmpty()) {
      return;
    }
    MetadataDelta creation = new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
    deletedTopicNamesById.forEach(
        (topicId, name) -> creation.replay(new TopicRecord().setName(name).setTopicId(topicId)));
    MetadataDelta deletion =
        new MetadataDelta.Builder().setImage(creation.apply(image.provenance())).build();
    deletedTopicNamesById
        .keySet()
        .forEach(topicId -> deletion.replay(new RemoveTopicRecord().setTopicId(topicId)));
    writeFailed = false;
    coordinator.join().onMetadataUpdate(deletion, image);
    if (!writeFailed) {
      deletedTopicNamesById.clear();
    }
  }

  private void publishConfigs(Map<String, Map<String, String>> current) {
    Set<String> groupIds = new TreeSet<>(configsByGroup.keySet());
    groupIds.addAll(current.keySet());
    for (String groupId : groupIds) {
      if (!Objects.equals(configsByGroup.get(groupId), current.get(groupId))) {
        var properties = new Properties();
        // Validation trims each value, but the coordinator does not.
        current
            .getOrDefault(groupId, Map.of())
            .forEach((key, value) -> properties.setProperty(key, value.trim()));
        try {
          coordinator.join().updateGroupConfig(groupId, properties);
        } catch (RuntimeException e) {
          LOG.logEvent(
              groupId,
              () -> "The stored settings of group=%s have no effect: %s".formatted(groupId, e));
        }
      }
    }
    configsByGroup = current;
  }
}
