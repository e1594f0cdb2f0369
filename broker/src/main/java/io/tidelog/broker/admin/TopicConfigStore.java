package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.ConfigChange;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ConditionalCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.jspecify.annotations.Nullable;

/** Topic settings, which the controller keeps with each topic. */
final class TopicConfigStore implements ReplicatedConfigStore {

  private @Nullable Map<String, byte[]> describedEntries;
  private @Nullable TopicDefaults defaults;

  @Override
  public List<String> listResources(ClusterView view) {
    return List.copyOf(view.topicsByName().keySet());
  }

  @Override
  public List<ConfigDescription> describeConfigs(ClusterView view, String resourceName) {

    return getDefaults(view).describeTopic(getOverrides(view, resourceName));
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  synchronized TopicDefaults getDefaults(ClusterView view) {
    if (view.entries() != describedEntries) {
      describedEntries = view.entries();
      defaults = new TopicDefaults(view);
    }
    return requireNonNull(defaults);
  }

  @Override
  public Map<String, String> getOverrides(ClusterView view, String resourceName) {
    org.apache.kafka.common.internals.Topic.validate(resourceName);
    return TopicLookup.getTopic(view, resourceName).configs();
  }

  @Override
  public void validateOverrides(String resourceName, Map<String, String> overrides) {
    TopicConfigs.validateOverrides(overrides);
    if (CoordinatorTopic.isInternal(resourceName)
        && !TopicConfig.CLEANUP_POLICY_COMPACT.equals(
            overrides.get(TopicConfig.CLEANUP_POLICY_CONFIG))) {
      throw new InvalidConfigurationException(
          "The cleanup.policy of the internal topic " + resourceName + " must be compact");
    }
  }

  @Override
  public ConditionalCommand buildCommand(ClusterView view, ConfigChange change) {
    return new TopicCommand.AlterTopicConfigs(
        TopicLookup.getTopic(view, change.resourceName()).topicId(),
        change.updates(),
        change.removedKeys());
  }
}
