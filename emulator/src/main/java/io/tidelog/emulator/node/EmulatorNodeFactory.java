package io.tidelog.emulator.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.Node;
import io.tidelog.common.node.ServiceNodeFactory;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.object.ObjectServiceNode;
import io.tidelog.emulator.volume.EmulatedVolumeNode;

/** The provider through which the command line starts both services. */
public final class EmulatorNodeFactory implements ServiceNodeFactory {
  @Override
  public Node startVolumeService(Settings settings, PrometheusRegistry registry) {
    return EmulatedVolumeNode.startNode(settings, registry);
  }

  @Override
  public Node startObjectService(Settings settings, PrometheusRegistry registry) {
    return ObjectServiceNode.startNode(settings, registry);
  }
}
