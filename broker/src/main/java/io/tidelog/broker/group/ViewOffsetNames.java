package io.tidelog.broker.group;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import java.util.Comparator;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.OffsetNames;
import org.jspecify.annotations.Nullable;

/**
 * Derives {@link OffsetNames} from the view. An archive name has the topic's number, which is never
 * reused.
 */
public record ViewOffsetNames(Supplier<ClusterView> views) implements OffsetNames {
  @Override
  public @Nullable String findName(String storedName, Uuid topicId) {
    ClusterView view = views.get();
    UUID id = TopicLookup.fromKafkaId(topicId);
    boolean archived = OffsetNames.isArchiveName(storedName);
    Topic topic = archived ? null : view.topicsById().get(id);
    if (topic == null) {
      // A link may have given several topics the same id.
      topic =
          view.topicsByNumber().values().stream()
              .map(TopicView::topic)
              .filter(
                  candidate ->
                      archived
                          ? getArchiveName(candidate).equals(storedName)
                          : candidate.topicId().equals(id))
              .max(Comparator.comparingInt(Topic::topicNumber))
              .orElse(null);
    }
    return topic == null ? null : topic.deleted() ? getArchiveName(topic) : topic.name();
  }

  @Override
  public @Nullable String findArchiveName(Uuid topicId) {
    Topic topic = views.get().topicsById().get(TopicLookup.fromKafkaId(topicId));
    return topic == null ? null : getArchiveName(topic);
  }

  @Override
  public boolean keepsShareState(Uuid topicId) {
    UUID id = TopicLookup.fromKafkaId(topicId);
    return views.get().topicsByNumber().values().stream()
            .filter(topicView -> topicView.topic().topicId().equals(id))
            .count()
        == 1;
  }

  private static String getArchiveName(Topic topic) {
    return ARCHIVE_PREFIX + topic.topicNumber();
  }
}
