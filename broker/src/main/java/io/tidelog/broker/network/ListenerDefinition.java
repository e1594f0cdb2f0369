package io.tidelog.broker.network;

import io.tidelog.broker.network.ListenerAddressSettings.ListenerAddress;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.common.Address;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.jspecify.annotations.Nullable;

/**
 * One port for Kafka clients.
 *
 * @param protocol null if it follows from the TLS and SASL settings
 */
public record ListenerDefinition(
    String name, String bindHost, int port, @Nullable SecurityProtocol protocol) {
  /** Returns the listener of kafka.port, and then those of kafka.listeners. */
  public static List<ListenerDefinition> listListeners(Settings settings) {
    Map<String, SecurityProtocol> protocols = settings.getValue(ListenerAddressSettings.PROTOCOLS);
    Map<String, ListenerAddress> addresses = settings.getValue(ListenerAddressSettings.LISTENERS);
    List<ListenerDefinition> listeners = new ArrayList<>();
    listeners.add(
        new ListenerDefinition(
            ClusterNodes.DEFAULT_LISTENER,
            settings.getValue(NodeSettings.BIND_HOST),
            settings.getValue(ListenerSettings.KAFKA_PORT),
            protocols.get(ClusterNodes.DEFAULT_LISTENER)));
    addresses.forEach(
        (name, address) ->
            listeners.add(
                new ListenerDefinition(
                    name, address.base().host(), address.getPort(settings), protocols.get(name))));
    for (var setting :
        List.of(ListenerAddressSettings.PROTOCOLS, ListenerAddressSettings.ROUTING)) {
      for (String name : settings.getValue(setting).keySet()) {
        if (listeners.stream().noneMatch(listener -> listener.name.equals(name))) {
          throw new ConfigurationException(
              setting.key() + " names " + name + ", which is not in kafka.listeners");
        }
      }
    }
    return listeners;
  }

  /** Returns the address that clients are told for each element of kafka.listeners. */
  public static Map<String, Address> getAdvertisedAddresses(Settings settings) {
    Map<String, Address> addresses = new TreeMap<>();
    settings
        .getValue(ListenerAddressSettings.LISTENERS)
        .forEach(
            (name, address) ->
                addresses.put(
                    name,
                    new Address(
                        Set.of("0.0.0.0", "::").contains(address.base().host())
                            ? settings.getValue(NodeSettings.ADVERTISED_HOST)
                            : address.base().host(),
                        address.getPort(settings))));
    settings
        .getValue(ListenerAddressSettings.ADVERTISED_LISTENERS)
        .forEach(
            (name, address) -> {
              if (addresses.put(name, new Address(address.base().host(), address.getPort(settings)))
                  == null) {
                throw new ConfigurationException(
                    "kafka.advertised.listeners names "
                        + name
                        + ", which is not in kafka.listeners");
              }
            });
    return addresses;
  }
}
