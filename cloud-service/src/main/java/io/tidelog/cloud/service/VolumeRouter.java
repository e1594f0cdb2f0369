package io.tidelog.cloud.service;

import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.Address;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Maps volumes to service nodes. A volume id has the form {@code vol-<nodeIndex>-<suffix>}. */
final class VolumeRouter {
  private static final Pattern VOLUME_ID = Pattern.compile("vol-(\\d{1,6})-.*");

  private final List<VolumeChannel> channels;

  VolumeRouter(List<VolumeChannel> channels) {
    this.channels = channels;
  }

  /** Returns a router over the nodes of volume.service.addresses. */
  static VolumeRouter fromSettings(
      Settings settings, Function<Address, VolumeChannel> channelFactory) {
    List<Address> addresses = settings.getValue(VolumeSettings.SERVICE_ADDRESSES);
    if (addresses.isEmpty()) {
      throw new ConfigurationException("volume.service.addresses must list at least one address");
    }
    return new VolumeRouter(addresses.stream().map(channelFactory).toList());
  }

  static String formatIdPrefix(int nodeIndex) {
    return "vol-" + nodeIndex + "-";
  }

  List<VolumeChannel> getChannels() {
    return channels;
  }

  /** Returns the index in {@code volumeId}, or the node count if the id is malformed. */
  int getNodeIndex(String volumeId) {
    Matcher matcher = VOLUME_ID.matcher(volumeId);
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : channels.size();
  }

  /** Returns the channel of the volume's node; without such a node, every request fails. */
  VolumeChannel getChannel(String volumeId) {
    int nodeIndex = getNodeIndex(volumeId);
    if (nodeIndex < channels.size()) {
      return channels.get(nodeIndex);
    }
    // Not NOT_FOUND: the volume may exist on a node that this process's settings do not list yet.
    return _ ->
        CompletableFuture.failedFuture(
            new IOException("volume.service.addresses has no node for volumeId=" + volumeId));
  }
}
