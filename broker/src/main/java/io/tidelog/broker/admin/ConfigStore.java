package io.tidelog.broker.admin;

import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.Map;

/**
 * The settings of one type of resource. Methods throw an ApiException for an invalid resource.
 * Thread-safe.
 */
interface ConfigStore {
  List<String> listResources(ClusterView view);

  List<ConfigDescription> describeConfigs(ClusterView view, String resourceName);

  Map<String, String> getOverrides(ClusterView view, String resourceName);

  /** Throws {@link InvalidConfigurationException} unless the resource may have these overrides. */
  void validateOverrides(String resourceName, Map<String, String> overrides);

  /** Throws an ApiException if valid {@code overrides} conflict with the inherited values. */
  default void validateEffectiveValues(
      ClusterView view, String resourceName, Map<String, String> overrides) {}

  /** Describes the configs from whose values APPEND and SUBTRACT start. */
  default List<ConfigDescription> describeEffectiveConfigs(ClusterView view, String resourceName) {
    return describeConfigs(view, resourceName);
  }
}
