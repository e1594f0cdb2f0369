package io.tidelog.cli.local;

import io.tidelog.cli.config.OptionChecks;
import io.tidelog.cli.config.Role;

/// The ports of a local cluster, as offsets from its base port. A node has four consecutive ports.
///
///     0        bootstrap, shared by all brokers
///     1        bootstrap, shared by all readers
///     4-31     controllers
///     32-63    volume services
///     64-95    object services
///     100-999  brokers. Readers use the brokers' unused fourth ports, from the end
public record PortLayout(int basePort) {
  public static final int PORT_COUNT = 1000;
  private static final int PORTS_PER_NODE = 4;

  public PortLayout {
    validateBasePort(basePort);
  }

  static void validateBasePort(int basePort) {
    OptionChecks.checkRange("--port", basePort, 1, 65536 - PORT_COUNT);
  }

  /** Returns how many nodes of {@code role} a local cluster can have. */
  public static int getMaxNodeCount(Role role) {
    return switch (role) {
      case CONTROLLER -> 5;
      case VOLUME_SERVICE, OBJECT_SERVICE -> 8;
      case BROKER -> 225;
      case READER -> 32;
    };
  }

  /** Returns the Kafka port of a broker or the S3 port of an object service. */
  public int getProtocolPort(NodeId node) {
    int roleOffset =
        switch (node.role()) {
          case CONTROLLER -> 4;
          case VOLUME_SERVICE -> 32;
          case OBJECT_SERVICE -> 64;
          case BROKER -> 100;
          case READER -> PORT_COUNT - 1;
        };
    return basePort
        + roleOffset
        + node.id() * (node.role() == Role.READER ? 3 * getPortStep(node) : PORTS_PER_NODE);
  }

  /** Returns the port that all brokers, or all readers, share. */
  public int getBootstrapPort(Role role) {
    return role == Role.READER ? basePort + 1 : basePort;
  }

  public int getRpcPort(NodeId node) {
    return getProtocolPort(node) + getPortStep(node);
  }

  public int getHttpPort(NodeId node) {
    return getProtocolPort(node) + 2 * getPortStep(node);
  }

  private static int getPortStep(NodeId node) {
    return node.role() == Role.READER ? -PORTS_PER_NODE : 1;
  }
}
