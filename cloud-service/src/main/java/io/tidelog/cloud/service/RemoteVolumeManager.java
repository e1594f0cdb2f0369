package io.tidelog.cloud.service;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumePlacement;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The management API of the volume service. */
public class RemoteVolumeManager implements VolumeManager {
  private static final long SHORT_CALL_TIMEOUT_MS = 8_000;

  /** Exceeds the largest values of volume.create.ms and volume.attach.max.ms. */
  private static final long LONG_CALL_TIMEOUT_MS = 660_000;

  private final VolumeRouter router;
  private final NodeSelector selector;

  public RemoteVolumeManager(Settings settings, RpcClient client) {
    this(
        VolumeRouter.fromSettings(
            settings,
            address ->
                request ->
                    client.callMethod(
                        address, VolumeRequest.METHOD, request, getTimeoutMs(request))),
        settings.getValue(VolumeSettings.SERVICE_ZONES));
  }

  RemoteVolumeManager(VolumeRouter router, List<String> zones) {
    this.router = router;
    selector = new NodeSelector(router.getChannels().size(), zones);
  }

  static long getTimeoutMs(VolumeRequest request) {
    return request instanceof VolumeRequest.ListVolumes
            || request instanceof VolumeRequest.DeleteVolume
        ? SHORT_CALL_TIMEOUT_MS
        : LONG_CALL_TIMEOUT_MS;
  }

  @Override
  public CompletableFuture<String> createVolume(String clientToken, long capacityBytes) {
    return createOnNode(selector.selectNodeIndex(clientToken), clientToken, capacityBytes);
  }

  @Override
  public CompletableFuture<String> createVolume(
      String clientToken, long capacityBytes, VolumePlacement placement) {
    return createOnNode(
        selector.selectNodeIndex(clientToken, placement), clientToken, capacityBytes);
  }

  private CompletableFuture<String> createOnNode(
      int nodeIndex, String clientToken, long capacityBytes) {
    var request =
        new VolumeRequest.CreateVolume(
            clientToken, VolumeRouter.formatIdPrefix(nodeIndex), capacityBytes);
    return router
        .getChannels()
        .get(nodeIndex)
        .callService(request, VolumeResponse.Created.class, VolumeResponse.Created::volumeId);
  }

  @Override
  public CompletableFuture<Void> attachVolume(String volumeId, String hostId) {
    return router
        .getChannel(volumeId)
        .callService(new VolumeRequest.AttachVolume(volumeId, hostId));
  }

  @Override
  public CompletableFuture<Void> detachVolume(String volumeId, String hostId) {
    return router
        .getChannel(volumeId)
        .callService(new VolumeRequest.DetachVolume(volumeId, hostId, false));
  }

  @Override
  public CompletableFuture<Void> forceDetachVolume(String volumeId, String hostId) {
    return router
        .getChannel(volumeId)
        .callService(new VolumeRequest.DetachVolume(volumeId, hostId, true));
  }

  @Override
  public String getServiceId(String volumeId) {
    return String.valueOf(router.getNodeIndex(volumeId));
  }

  @Override
  public CompletableFuture<Void> deleteVolume(String volumeId) {
    return router.getChannel(volumeId).callService(new VolumeRequest.DeleteVolume(volumeId));
  }

  /** Fails if any node does, since a partial list would make existing volumes look deleted. */
  @Override
  public CompletableFuture<List<VolumeDescription>> listVolumes() {
    CompletableFuture<List<VolumeDescription>> result =
        CompletableFuture.completedFuture(List.of());
    for (VolumeChannel channel : router.getChannels()) {
      result =
          result.thenCombine(
              channel.callService(
                  new VolumeRequest.ListVolumes(),
                  VolumeResponse.Listed.class,
                  VolumeResponse.Listed::volumes),
              (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
    }
    return result;
  }
}
