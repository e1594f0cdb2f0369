package io.tidelog.cloud.service;

import io.tidelog.common.codec.Tag;
import io.tidelog.rpc.RpcMethod;

/** A request to a volume service node. */
public sealed interface VolumeRequest {
  RpcMethod<VolumeRequest, VolumeResponse> METHOD =
      new RpcMethod<>("volume.request.v1", VolumeRequest.class, VolumeResponse.class);

  /**
   * Carries OpenStream and CheckRestart, for which a service of 0.3.0 reports an unknown method.
   */
  RpcMethod<VolumeRequest, VolumeResponse> STREAM_METHOD =
      new RpcMethod<>("volume.stream.v1", VolumeRequest.class, VolumeResponse.class);

  /** A call of the rate-limited management API. */
  sealed interface ManagementCall extends VolumeRequest {}

  /** The id of the new volume will be {@code idPrefix} and a random suffix. */
  @Tag(1)
  record CreateVolume(String clientToken, String idPrefix, long capacityBytes)
      implements ManagementCall {}

  @Tag(2)
  record AttachVolume(String volumeId, String hostId) implements ManagementCall {}

  @Tag(3)
  record DetachVolume(String volumeId, String hostId, boolean forced) implements ManagementCall {}

  @Tag(4)
  record DeleteVolume(String volumeId) implements ManagementCall {}

  @Tag(5)
  record ListVolumes() implements ManagementCall {}

  /** Returns the handle of the host's attachment, which all processes of the host share. */
  @Tag(6)
  record OpenVolume(String volumeId, String hostId) implements VolumeRequest {}

  /** A command on an open volume. Only {@code hostId} matters to the reservation. */
  @Tag(7)
  record SubmitCommand(String volumeId, String hostId, long handleId, DeviceCommand command)
      implements VolumeRequest {}

  /** Releases the data of a write that will not be executed. */
  default void releaseData() {
    if (this instanceof SubmitCommand(_, _, _, DeviceCommand.Write write)) {
      write.data().release();
    } else if (this instanceof SubmitCommand(_, _, _, DeviceCommand.Commit commit)) {
      commit.data().release();
    }
  }
}
