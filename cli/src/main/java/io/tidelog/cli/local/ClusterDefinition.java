package io.tidelog.cli.local;

import io.tidelog.cli.config.HttpSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.rbd.RbdSettings;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.rpc.RpcSettings;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and settings of a local cluster, as stored in its directory.
 *
 * @param nodeIds the ids of each role's nodes, in ascending order
 * @param settings keyed by {@code KEY}, {@code ROLE/KEY} or {@code ROLE-ID/KEY}; the narrowest
 *     scope applies
 */
public record ClusterDefinition(
    int formatVersion,
    int basePort,
    Map<Role, List<Integer>> nodeIds,
    Map<String, String> settings) {
  private static final int FORMAT_VERSION = 1;
  private static final int SECRET_SIZE_BYTES = 24;

  public ClusterDefinition {
    if (formatVersion != FORMAT_VERSION) {
      throw new ConfigurationException(
          "The cluster has formatVersion="
              + formatVersion
              + ", but this release reads "
              + FORMAT_VERSION
              + ".");
    }
  }

  /**
   * Defines a cluster with one node of each service, and with new secrets unless {@code settings}
   * has them.
   */
  public static ClusterDefinition of(
      int basePort, int brokerCount, int controllerCount, Map<String, String> settings) {
    PortLayout.validateBasePort(basePort);
    Map<String, String> secrets =
        Stream.of(
                RpcSettings.CLUSTER_SECRET,
                ObjectStoreSettings.ACCESS_KEY,
                ObjectStoreSettings.SECRET_KEY,
                HttpSettings.OPERATOR_TOKEN,
                HttpSettings.READ_TOKEN)
            .collect(Collectors.toMap(Setting::key, _ -> generateSecret()));
    return new ClusterDefinition(FORMAT_VERSION, basePort, Map.of(), secrets)
        .withNodeCount(Role.VOLUME_SERVICE, 1)
        .withNodeCount(Role.OBJECT_SERVICE, 1)
        .withNodeCount(Role.CONTROLLER, controllerCount)
        .withNodeCount(Role.BROKER, brokerCount)
        .withSettings(settings);
  }

  /** Returns the scoped settings that {@code options} and the environment give a local cluster. */
  public static Map<String, String> loadSettings(SettingsOptions options) {
    Map<String, String> entries =
        options.loadEntries(System.getenv(), ClusterDefinition::removeScope);
    for (String key : entries.keySet()) {
      // The local brokers would otherwise join the remote cluster under the ids of its brokers.
      if (removeScope(key).equals(ControllerClientSettings.CONTROLLER_ADDRESSES.key())) {
        throw new ConfigurationException(
            "Setting "
                + key
                + " selects a remote cluster. Remove it from --config, --set and the environment to start a local one.");
      }
    }
    // Each node runs in a directory of its own.
    entries.computeIfPresent(
        RbdSettings.CONFIG_FILE.key(),
        (_, file) -> Path.of(file.strip()).toAbsolutePath().toString());
    return entries;
  }

  /** Returns the key of the setting that {@code scopedKey} sets. */
  public static String removeScope(String scopedKey) {
    int separatorIndex = scopedKey.indexOf('/');
    if (separatorIndex >= 0) {
      try {
        Role.parseRole(
            scopedKey.substring(0, separatorIndex).replaceFirst("-(0|[1-9]\\d{0,2})$", ""));
      } catch (IllegalArgumentException e) {
        throw new ConfigurationException(
            "Invalid scope in " + scopedKey + ": " + e.getMessage() + ".");
      }
    }
    return scopedKey.substring(separatorIndex + 1);
  }

  /**
   * Throws ConfigurationException unless a local cluster can have {@code count} nodes of {@code
   * role}.
   */
  public static void validateNodeCount(Role role, int count) {
    if (role == Role.CONTROLLER && !ControllerClientSettings.CONTROLLER_COUNTS.contains(count)) {
      throw new ConfigurationException(
          "Invalid number of controllers " + count + ": expected 1, 3 or 5.");
    }
    int maxCount = PortLayout.getMaxNodeCount(role);
    int minCount = role == Role.READER ? 0 : 1;
    if (count < minCount || count > maxCount) {
      throw new ConfigurationException(
          "Invalid number of %ss %d: expected %d to %d."
              .formatted(role, count, minCount, maxCount));
    }
  }

  public List<NodeId> listNodes(Role role) {
    return nodeIds.getOrDefault(role, List.of()).stream().map(id -> new NodeId(role, id)).toList();
  }

  public List<NodeId> listNodes() {
    return Arrays.stream(Role.values()).flatMap(role -> listNodes(role).stream()).toList();
  }

  public ClusterDefinition withNodeCount(Role role, int count) {
    validateNodeCount(role, count);
    return withNodeIds(role, IntStream.range(0, count).boxed());
  }

  /**
   * Sets the number of a stand-in service's nodes. Without {@code count} it is one, or none if the
   * settings select real storage.
   */
  public ClusterDefinition withStandIns(Role role, @Nullable Integer count) {
    boolean replaced =
        role == Role.VOLUME_SERVICE
            ? !resolveVolumeBackend().equals(VolumeSettings.BACKEND.defaultText())
            : settings.containsKey(ObjectStoreSettings.ENDPOINTS.key());
    return count == null && replaced
        ? withNodeIds(role, Stream.empty())
        : withNodeCount(role, Objects.requireNonNullElse(count, 1));
  }

  public String resolveVolumeBackend() {
    return new Settings(settings).getValue(VolumeSettings.BACKEND);
  }

  public ClusterDefinition withSettings(Map<String, String> changes) {
    Map<String, String> merged = new TreeMap<>(settings);
    merged.putAll(changes);
    return new ClusterDefinition(formatVersion, basePort, nodeIds, merged);
  }

  ClusterDefinition withoutSetting(String scopedKey) {
    Map<String, String> remaining = new TreeMap<>(settings);
    remaining.remove(scopedKey);
    return new ClusterDefinition(formatVersion, basePort, nodeIds, remaining);
  }

  ClusterDefinition withBrokers(Collection<Integer> addedIds) {
    return withNodeIds(
        Role.BROKER,
        Stream.concat(listNodes(Role.BROKER).stream().map(NodeId::id), addedIds.stream()));
  }

  ClusterDefinition withoutBrokers(Collection<Integer> removedIds) {
    return withNodeIds(
        Role.BROKER,
        listNodes(Role.BROKER).stream().map(NodeId::id).filter(id -> !removedIds.contains(id)));
  }

  private ClusterDefinition withNodeIds(Role role, Stream<Integer> ids) {
    Map<Role, List<Integer>> changed = new TreeMap<>(nodeIds);
    changed.put(role, ids.distinct().sorted().toList());
    // Release 0.3.0 cannot read a definition that names this role.
    changed.remove(Role.READER, List.of());
    return new ClusterDefinition(formatVersion, basePort, changed, settings);
  }

  private static String generateSecret() {
    byte[] secret = new byte[SECRET_SIZE_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }
}
