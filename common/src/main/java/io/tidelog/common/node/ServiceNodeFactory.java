package io.tidelog.common.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.Node;
import io.tidelog.common.settings.Settings;

/**
 * Starts the nodes of the {@code emulator} module, which is not on the class path of other nodes.
 */
public interface ServiceNodeFactory {
  Node startVolumeService(Settings settings, PrometheusRegistry registry);

  Node startObjectService(Settings settings, PrometheusRegistry registry);
}
