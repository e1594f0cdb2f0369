package io.tidelog.broker.admin;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.metadata.model.ClusterView;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.jspecify.annotations.Nullable;

/** Applies Kafka's rules to the names of new topics. One instance serves one request. */
final class TopicNameValidator {
  private final ClusterView view;
  private @Nullable Map<String, String> namesByUnifiedName;

  TopicNameValidator(ClusterView view) {
    this.view = view;
  }

  /** Throws {@link InvalidTopicException} if the name is malformed or collides with another one. */
  void validateName(String name) {
    org.apache.kafka.common.internals.Topic.validate(name);
    if (name.indexOf('.') < 0 && name.indexOf('_') < 0) {
      return;
    }
    if (namesByUnifiedName == null) {
      namesByUnifiedName = new HashMap<>();
      for (CoordinatorTopic internal : CoordinatorTopic.values()) {
        namesByUnifiedName.put(internal.getTopicName(), internal.getTopicName());
      }
      for (String existing : view.topicsByName().keySet()) {
        namesByUnifiedName.put(existing.replace('.', '_'), existing);
      }
    }
    String other = namesByUnifiedName.putIfAbsent(name.replace('.', '_'), name);
    if (other != null && !other.equals(name)) {
      throw new InvalidTopicException(
          "Topic '" + name + "' collides with existing topic: " + other);
    }
  }
}
