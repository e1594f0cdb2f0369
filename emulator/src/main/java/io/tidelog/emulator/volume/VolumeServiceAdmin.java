package io.tidelog.emulator.volume;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.EventLoopGroup;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.Address;
import io.tidelog.common.Completions;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcException;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Injects faults into the nodes of {@code volume.service.addresses}. Calls block, reach every node
 * that answers, and throw {@link RpcException} if one does not.
 */
public final class VolumeServiceAdmin implements AutoCloseable {
  record FaultRequest(VolumeFault fault, String scope, double probability) {}

  static final RpcMethod<FaultRequest, Void> SET_FAULT =
      new RpcMethod<>("volume.setFault.v1", FaultRequest.class, Void.class);
  static final RpcMethod<Integer, Void> SET_IOPS_LIMIT =
      new RpcMethod<>("volume.setIopsLimit.v1", Integer.class, Void.class);
  static final RpcMethod<String, Boolean> DESTROY_VOLUME =
      new RpcMethod<>("volume.destroy.v1", String.class, Boolean.class);

  private static final long TIMEOUT_MS = 10_000;

  private final List<Address> addresses;
  private final EventLoopGroup group = Transport.createGroup("volume-admin", 1);
  private final RpcClient client;

  public VolumeServiceAdmin(Settings settings) {
    addresses = settings.getValue(VolumeSettings.SERVICE_ADDRESSES);
    client = new RpcClient(group.next(), settings);
  }

  /**
   * Sets the share of requests, from 0 to 1, that have {@code fault} until the node restarts.
   *
   * @param scope a volume id, a host id, or {@link
   *     io.tidelog.emulator.volume.model.FaultInjector#ALL_VOLUMES}
   */
  public void setFaultProbability(VolumeFault fault, String scope, double probability) {
    callNodes(addresses, SET_FAULT, new FaultRequest(fault, scope, probability));
  }

  /** Limits the operations per second of all volumes of one node together. 0 removes the limit. */
  public void setIopsLimit(int nodeIndex, int iops) {
    callNodes(List.of(addresses.get(nodeIndex)), SET_IOPS_LIMIT, iops);
  }

  /** Irreversibly removes a volume and its data, even if attached. Returns whether it existed. */
  public boolean destroyVolume(String volumeId) {
    return callNodes(addresses, DESTROY_VOLUME, volumeId).contains(true);
  }

  @Override
  public void close() {
    Transport.closeGroup(group);
  }

  @CanIgnoreReturnValue
  private <Q, R> List<R> callNodes(List<Address> nodeAddresses, RpcMethod<Q, R> method, Q request) {
    List<CompletableFuture<R>> calls =
        nodeAddresses.stream()
            .map(address -> client.callMethod(address, method, request, TIMEOUT_MS))
            .toList();
    try {
      Completions.awaitAll(calls).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RpcException cause ? cause : e;
    }
    return calls.stream().map(CompletableFuture::join).toList();
  }
}
