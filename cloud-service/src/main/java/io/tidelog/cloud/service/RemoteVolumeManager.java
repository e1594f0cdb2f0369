package io.tidelog.cloud.service;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The management API of the volume service. The client token selects a new volume's node. */
public class RemoteVolumeManager implements VolumeManager {
  /** Well above an attachment's usual 1 to 4 s, since a call may hang. */
  static final long CALL_TIMEOUT_MS = 8000;

  private final VolumeRouter router;

  public RemoteVolumeManager(Settings settings, RpcClient client) {
    this(
        VolumeRouter.fromSettings(
            settings,
            address ->
                request ->
                    client.callMethod(address, VolumeRequest.METHOD, request, CALL_TIMEOUT_MS)));
  }

  RemoteVolumeManager(VolumeRouter router) {
    this.router = router;
  }

  @Override
  public CompletableFuture<String> createVolume(String clientToken, long capacityBytes) {
    int nodeIndex = selectNodeIndex(clientToken, router.getChannels().size());
    var request =
        new VolumeRequest.CreateVolume(
            clientToken, VolumeRouter.formatIdPrefix(nodeIndex), capacityBytes);
    return router
        .getChannels()
        .get(nodeIndex)
        .callService(request, VolumeResponse.Created.class, VolumeResponse.Created::volumeId);
  }

  /**
   * Depends only on the token, so that a retry reaches the same node. Tokens that end in
   * consecutive numbers go to the nodes in turn; a hash would give some nodes twice their share.
   */
  static int selectNodeIndex(String clientToken, int nodeCount) {
    String suffix = clientToken.substring(clientToken.lastIndexOf('-') + 1);
    return Math.floorMod(
        suffix.matches("\\d{1,18}") ? Long.parseLong(suffix) : clientToken.hashCode(), nodeCount);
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
        .callService(new VolumeRequest.DetachVolume(volumeId, hostId));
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
