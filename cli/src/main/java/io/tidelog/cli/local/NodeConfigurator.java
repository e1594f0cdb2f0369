package io.tidelog.cli.local;

import io.tidelog.broker.BrokerMemory;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.s3.ObjectServiceSettings;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.Address;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.controller.supervisor.SupervisorSettings;
import io.tidelog.metadata.model.ClusterSettings;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the settings of each node of a local cluster from its definition. */
record NodeConfigurator(ClusterDirectory directory, ClusterDefinition definition) {
  static final String HOST = "127.0.0.1";

  /** Returns the settings with which any process reaches the controllers and the services. */
  Map<String, String> getClientEntries() {
    var ports = new PortLayout(definition.basePort());
    Map<String, String> entries = new TreeMap<>();
    entries.put(
        ControllerClientSettings.CONTROLLER_ADDRESSES.key(),
        joinAddresses(Role.CONTROLLER, "", ports::getRpcPort));
    entries.put(
        VolumeSettings.SERVICE_ADDRESSES.key(),
        joinAddresses(Role.VOLUME_SERVICE, "", ports::getRpcPort));
    entries.put(
        ObjectStoreSettings.ENDPOINTS.key(),
        joinAddresses(Role.OBJECT_SERVICE, "http://", ports::getProtocolPort));
    definition
        .settings()
        .forEach(
            (key, value) -> {
              if (!key.contains("/")) {
                entries.put(key, value);
              }
            });
    return entries;
  }

  Map<String, String> getNodeEntries(NodeId node) {
    Map<String, String> entries = new TreeMap<>();
    entries.put(NodeSettings.NODE_ID.key(), String.valueOf(node.id()));
    entries.put(NodeSettings.ADVERTISED_HOST.key(), getHost(node));
    getDefaultPorts(node).forEach((key, port) -> entries.put(key, port.toString()));
    if (node.role().servesClients()) {
      entries.put(
          BrokerMemory.MEMORY_BYTES.key(),
          Long.toString(Math.min(BrokerMemory.REFERENCE_BYTES, BrokerMemory.getDefaultBytes())));
      entries.put(VolumeSettings.LOCK_DIRECTORY.key(), directory.getNodeDirectory(node).toString());
    } else {
      entries.put(
          NodeSettings.DATA_DIRECTORY.key(),
          directory.getNodeDirectory(node).resolve("data").toString());
    }
    if (node.role() == Role.VOLUME_SERVICE) {
      entries.put(VolumeSettings.EMULATION_ENABLED.key(), "true");
    }
    if (node.role() == Role.CONTROLLER
        && !definition
            .settings()
            .getOrDefault(ClusterSettings.AUTOSCALE_MAX_BROKERS.key(), "0")
            .equals("0")) {
      // The provisioner inherits the controller's working directory, nodes/ROLE-ID.
      entries.put(
          SupervisorSettings.PROVISIONER_COMMAND.key(),
          String.join(
              ",",
              JavaCommand.createCommand(JavaCommand.SHORT_RUN_OPTIONS, "scale", "--dir", "../..")));
    }
    entries.putAll(getClientEntries());
    for (String scope : List.of(node.role() + "/", node + "/")) {
      definition
          .settings()
          .forEach(
              (key, value) -> {
                if (key.startsWith(scope)) {
                  entries.put(key.substring(scope.length()), value);
                }
              });
    }
    return entries;
  }

  /** Returns the ports that the node binds unless they are overridden, by setting key. */
  Map<String, Integer> getDefaultPorts(NodeId node) {
    var ports = new PortLayout(definition.basePort());
    Map<String, Integer> portByKey =
        new TreeMap<>(
            switch (node.role()) {
              case BROKER, READER ->
                  Map.of(
                      ListenerSettings.KAFKA_PORT.key(),
                      ports.getProtocolPort(node),
                      ListenerSettings.BOOTSTRAP_PORT.key(),
                      ports.getBootstrapPort(node.role()));
              case OBJECT_SERVICE ->
                  Map.of(ObjectServiceSettings.PORT.key(), ports.getProtocolPort(node));
              case CONTROLLER, VOLUME_SERVICE -> Map.<String, Integer>of();
            });
    portByKey.put(NodeSettings.RPC_PORT.key(), ports.getRpcPort(node));
    portByKey.put(NodeSettings.HTTP_PORT.key(), ports.getHttpPort(node));
    return portByKey;
  }

  /** Returns the address that all brokers, or all readers, share. */
  Address getBootstrapAddress(Role role) {
    return new Address(
        findHost(role + "/", ""), new PortLayout(definition.basePort()).getBootstrapPort(role));
  }

  private String getHost(NodeId node) {
    return findHost(node + "/", node.role() + "/", "");
  }

  /** Returns the address that reaches the bind.host of the first of {@code scopes} that has one. */
  private String findHost(String... scopes) {
    String host =
        Arrays.stream(scopes)
            .flatMap(
                scope ->
                    Stream.ofNullable(
                        definition.settings().get(scope + NodeSettings.BIND_HOST.key())))
            .findFirst()
            .orElse(HOST)
            .strip();
    if (host.equals("0.0.0.0") || host.equals("::")) {
      return HOST;
    }
    if (host.isEmpty() || host.contains(":")) {
      throw new ConfigurationException(
          "Invalid setting bind.host="
              + host
              + ": a local cluster needs an IPv4 address or a host name.");
    }
    return host;
  }

  private String joinAddresses(Role role, String prefix, Function<NodeId, Integer> getPort) {
    return definition.listNodes(role).stream()
        .map(node -> prefix + getHost(node) + ":" + getPort.apply(node))
        .collect(Collectors.joining(","));
  }
}
