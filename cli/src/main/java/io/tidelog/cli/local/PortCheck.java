package io.tidelog.cli.local;

import static java.util.Objects.requireNonNull;

import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;

/** Reports a port in use before any process is launched. */
final class PortCheck {
  private PortCheck() {}

  /**
   * Throws ConfigurationException unless {@code nodes} can bind their ports.
   *
   * @param includeBootstrap whether to check the port that brokers share, which is valid only while
   *     none runs
   */
  static void requireFreePorts(
      NodeConfigurator configurator, List<NodeId> nodes, boolean includeBootstrap) {
    int basePort = configurator.definition().basePort();
    if (includeBootstrap) {
      requireFreePort(
          configurator.getBootstrapAddress(Role.BROKER).host(),
          basePort,
          "the bootstrap port",
          basePort);
    }
    for (NodeId node : nodes) {
      Map<String, String> entries = configurator.getNodeEntries(node);
      String host = new Settings(entries).getValue(NodeSettings.BIND_HOST);
      for (String key : configurator.getDefaultPorts(node).keySet()) {
        int port = Integer.parseInt(requireNonNull(entries.get(key)).strip());
        // A node behind a prefix may run in another network namespace.
        if (port != configurator.getBootstrapAddress(node.role()).port()
            && !entries.containsKey(ProcessSettings.LAUNCH_PREFIX.key())) {
          requireFreePort(host, port, key + " of " + node, basePort);
        }
      }
    }
  }

  private static void requireFreePort(String host, int port, String purpose, int basePort) {
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(host, port));
    } catch (IOException e) {
      throw new ConfigurationException(
          "Cannot use port %d on %s (%s): %s. This cluster uses ports from %d to %d; --port selects the range of a new cluster."
              .formatted(
                  port,
                  host,
                  purpose,
                  e.getMessage(),
                  basePort,
                  basePort + PortLayout.PORT_COUNT - 1));
    }
  }
}
