package io.tidelog.common.settings;

/** Settings that every role has. */
public final class NodeSettings {
  public static final Setting<Integer> NODE_ID =
      Setting.ofInt(
          "node.id",
          null,
          0,
          Integer.MAX_VALUE,
          "The id of this node, unique within its role. A broker's id is its Kafka node id.");
  public static final Setting<Integer> HTTP_PORT =
      Setting.ofInt(
          "http.port",
          9094,
          1,
          65535,
          "The port of /metrics and /health, and of a controller's console.");
  public static final Setting<String> ZONE =
      Setting.of(
          "node.zone",
          "",
          "The availability zone of this node. A broker reports it as its Kafka rack, and standbys are chosen by it. Empty: unknown.",
          NodeSettings::parseZone);
  public static final Setting<String> BIND_HOST =
      Setting.ofString(
          "bind.host", "127.0.0.1", "The address on which every listener of this node binds.");
  public static final Setting<String> ADVERTISED_HOST =
      Setting.ofString(
          "advertised.host",
          "127.0.0.1",
          "The host name under which clients and other nodes reach this node.");
  public static final Setting<Integer> RPC_PORT =
      Setting.ofInt(
          "rpc.port", 9093, 1, 65535, "The port for node-to-node and administrative RPC.");
  public static final Setting<String> DATA_DIRECTORY =
      Setting.ofString(
          "data.directory",
          null,
          "The directory in which a controller, volume service or object service keeps its files.");

  private NodeSettings() {}

  private static String parseZone(String text) {
    if (!text.matches("[\\w./-]{0,255}")) {
      throw new IllegalArgumentException(
          "expected at most 255 letters, digits, '.', '_', '/' or '-'");
    }
    return text;
  }
}
