package io.tidelog.cloud.service;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.Address;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.VolumeServiceList.Member;
import io.tidelog.common.VolumeServiceList.Phase;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Maps volumes to service nodes. A volume id has the form {@code vol-<nodeIndex>-<suffix>}.
 * Thread-safe.
 */
final class VolumeRouter {
  private static final Pattern VOLUME_ID = Pattern.compile("vol-(\\d{1,6})-.*");

  private final VolumeServiceList configuredServices;
  private final Function<Address, VolumeChannel> channelFactory;
  private volatile VolumeServiceList services;

  /** Starts with the nodes of volume.service.addresses. */
  VolumeRouter(Settings settings, Function<Address, VolumeChannel> channelFactory) {
    if (settings.getValue(VolumeSettings.SERVICE_ADDRESSES).isEmpty()) {
      throw new ConfigurationException("volume.service.addresses must list at least one address");
    }
    configuredServices = VolumeSettings.listServices(settings);
    this.channelFactory = channelFactory;
    services = configuredServices;
  }

  static String formatIdPrefix(int nodeIndex) {
    return "vol-" + nodeIndex + "-";
  }

  void updateServices(VolumeServiceList stored) {
    services = stored.applySettings(configuredServices);
  }

  VolumeServiceList getServices() {
    return services;
  }

  /** Returns the index in {@code volumeId}, or the node count if the id is malformed. */
  int getNodeIndex(String volumeId) {
    Matcher matcher = VOLUME_ID.matcher(volumeId);
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : services.members().size();
  }

  boolean isRemoved(int nodeIndex) {
    List<Member> members = services.members();
    return nodeIndex < members.size() && members.get(nodeIndex).phase() == Phase.REMOVED;
  }

  VolumeChannel getChannel(String volumeId) {
    return getChannel(getNodeIndex(volumeId));
  }

  /** Without such a node, every request fails. A removed node answers like an empty one. */
  VolumeChannel getChannel(int nodeIndex) {
    List<Member> members = services.members();
    if (nodeIndex >= members.size()) {
      // Not NOT_FOUND: the volume may exist on a node that this process does not know yet.
      return _ ->
          CompletableFuture.failedFuture(
              new IOException("volume.service.addresses has no node at index " + nodeIndex));
    }
    if (members.get(nodeIndex).phase() == Phase.REMOVED) {
      return _ ->
          CompletableFuture.completedFuture(
              new VolumeResponse.Failed(
                  VolumeException.Kind.NOT_FOUND,
                  "Volume service " + nodeIndex + " has been removed"));
    }
    return channelFactory.apply(members.get(nodeIndex).address());
  }
}
