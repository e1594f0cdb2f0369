package io.tidelog.broker.network;

import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.common.Address;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Reader;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.server.util.Csv;

/** The settings of the Kafka listeners besides kafka.port. */
public final class ListenerAddressSettings {
  private static final String NODE_ID_SUFFIX = "+id";
  private static final int MAX_PORT = 65_535;

  /**
   * An address whose port may depend on the broker, so that brokers on one host can share settings.
   */
  public record ListenerAddress(Address base, boolean addsNodeId) {
    int getPort(Settings settings) {
      // A reader runs with its Kafka node id, which exceeds the configured one by FIRST_NODE_ID.
      int nodeId = addsNodeId ? settings.getValue(NodeSettings.NODE_ID) % Reader.FIRST_NODE_ID : 0;
      if (base.port() + nodeId > MAX_PORT) {
        throw new ConfigurationException(
            "The listener address %s+id has port=%d with node.id=%d; the maximum is %d"
                .formatted(base, base.port() + nodeId, nodeId, MAX_PORT));
      }
      return base.port() + nodeId;
    }
  }

  public static final Setting<Map<String, ListenerAddress>> LISTENERS =
      Setting.of(
          "kafka.listeners",
          "",
          "Further listeners for Kafka clients, as NAME://HOST:PORT separated by commas. PORT+id adds the broker's node.id to the port. A key such as kafka.listener.name.NAME.tls.key.file overrides a kafka.tls or kafka.sasl setting, or kafka.connections.max.reauth.ms, for one listener.",
          ListenerAddressSettings::parseAddresses);
  public static final Setting<Map<String, ListenerAddress>> ADVERTISED_LISTENERS =
      Setting.of(
          "kafka.advertised.listeners",
          "",
          "The addresses that the clients of kafka.listeners are told, in the same form. The default is the bound address, with advertised.host for a wildcard.",
          ListenerAddressSettings::parseAddresses);
  public static final Setting<Map<String, SecurityProtocol>> PROTOCOLS =
      Setting.of(
          "kafka.listener.security.protocol.map",
          "",
          "Each listener's protocol, as NAME:PROTOCOL with PLAINTEXT, SSL, SASL_PLAINTEXT or SASL_SSL. DEFAULT names kafka.port. A listener that is not listed requires all the TLS and SASL that is configured.",
          text -> parseEntries(text, ":", SecurityProtocol::forName));
  public static final Setting<Map<String, ClientRouting>> ROUTING =
      Setting.of(
          "kafka.listener.routing.map",
          "",
          "Which broker each listener's clients are sent to, as NAME:MODE separated by commas. With auto, the default, the Java client, librdkafka and franz-go go to each partition's owner, and other clients get a home broker that forwards their requests. With owner, only KafkaJS gets a home, so monitoring tools see the real leaders. With home, every client gets one.",
          text ->
              parseEntries(
                  text, ":", mode -> ClientRouting.valueOf(mode.toUpperCase(Locale.ROOT))));
  public static final Setting<List<String>> OWNER_CLIENT_IDS =
      Setting.ofList(
          "kafka.routing.owner.client.ids",
          "",
          "The values of client.id, separated by commas, that get no home on a listener in auto mode, whatever their library. Name monitoring tools here, so that they see the real leaders.",
          clientId -> clientId);

  private ListenerAddressSettings() {}

  private static Map<String, ListenerAddress> parseAddresses(String text) {
    Map<String, ListenerAddress> addresses =
        parseEntries(
            text,
            "://",
            address ->
                new ListenerAddress(
                    Address.parseAddress(address.replace(NODE_ID_SUFFIX, "")),
                    address.endsWith(NODE_ID_SUFFIX)));
    if (addresses.containsKey(ClusterNodes.DEFAULT_LISTENER)) {
      throw new IllegalArgumentException(
          "DEFAULT is the listener of kafka.port, bind.host and advertised.host");
    }
    return addresses;
  }

  private static <V> Map<String, V> parseEntries(
      String text, String separator, Function<String, V> parseValue) {
    Map<String, V> valuesByName = new TreeMap<>();
    for (String entry : Csv.parseCsvList(text)) {
      String[] parts = entry.split(separator, 2);
      if (parts.length != 2
          || valuesByName.put(
                  parts[0].strip().toUpperCase(Locale.ROOT), parseValue.apply(parts[1].strip()))
              != null) {
        throw new IllegalArgumentException(
            "expected NAME" + separator + "VALUE, with each name once");
      }
    }
    return valuesByName;
  }
}
