package io.tidelog.emulator.volume;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.Node;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.volume.model.EmulatedVolumeService;
import io.tidelog.emulator.volume.model.FaultInjector;
import io.tidelog.volumeservice.VolumeServiceNode;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** A stand-in for multi-attach cloud disks: an {@link EmulatedVolumeService} on sparse files. */
public final class EmulatedVolumeNode {
  private EmulatedVolumeNode() {}

  public static Node startNode(Settings settings, PrometheusRegistry registry) {
    return VolumeServiceNode.startNode(
        settings, registry, /* preallocates= */ false, node -> addHandlers(settings, node));
  }

  private static void addHandlers(Settings settings, VolumeServiceNode node) {
    var random = new Random();
    var faults = new FaultInjector(random);
    var service =
        new EmulatedVolumeService(
            settings,
            node.getScheduler(),
            random,
            node.getStorage(),
            node.getExistingVolumes(),
            faults);
    node.addRequestHandler(service::handleRequest);
    node.addHandler(
        VolumeServiceAdmin.SET_FAULT,
        request -> {
          faults.setProbability(request.fault(), request.scope(), request.probability());
          return completedFuture(null);
        });
    node.addHandler(
        VolumeServiceAdmin.SET_IOPS_LIMIT,
        iops -> {
          service.setIopsLimit(iops);
          return completedFuture(null);
        });
    node.addHandler(
        VolumeServiceAdmin.DESTROY_VOLUME,
        volumeId -> {
          try {
            return completedFuture(service.destroyVolume(volumeId));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }
}
