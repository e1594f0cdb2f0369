package io.tidelog.tools.failover;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.common.Address;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.tools.harness.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * HAProxy between the clients and the brokers, configured as in docs/internals/failover.md. It
 * closes the connections of a broker that stops answering. The process ends with its {@link
 * Sandbox}.
 */
final class ResettingProxy {
  // The sandbox has its own network, so these ports are free.
  static final String BOOTSTRAP = "127.0.0.1:9092";
  private static final int FIRST_FRONTEND_PORT = 9100;
  private static final int FIRST_BACKEND_PORT = 9400;

  private static final String DEFAULTS =
      """
      defaults
        mode tcp
        timeout connect 1s
        timeout check 300ms
        timeout client 15m
        timeout server 15m
        option httpchk GET /health
        http-check expect status 200,503
        default-server check inter 300ms fastinter 100ms fall 3 rise 1 on-marked-down shutdown-sessions
      """;

  private ResettingProxy() {}

  /** Gives each broker of a stopped cluster a listener behind the proxy, and starts the proxy. */
  static void startProxy(Path executable, LocalCluster cluster) throws IOException {
    var configuration = new StringBuilder(DEFAULTS);
    var bootstrapServers = new StringBuilder();
    for (LocalNode broker : cluster.getNodes(Role.BROKER)) {
      Address httpAddress = broker.getAddress(NodeSettings.HTTP_PORT);
      String frontend = "127.0.0.1:" + (FIRST_FRONTEND_PORT + broker.getId().id());
      String backend = httpAddress.host() + ":" + (FIRST_BACKEND_PORT + broker.getId().id());
      cluster.setOverride(broker + "/kafka.listeners", "PROXIED://" + backend);
      cluster.setOverride(broker + "/kafka.advertised.listeners", "PROXIED://" + frontend);
      String server = "  server %s %s port %d%n".formatted(broker, backend, httpAddress.port());
      configuration.append("listen %s%n  bind %s%n%s".formatted(broker, frontend, server));
      bootstrapServers.append(server);
    }
    configuration.append("listen bootstrap%n  bind %s%n%s".formatted(BOOTSTRAP, bootstrapServers));
    Path file = Files.writeString(Files.createTempFile("haproxy", ".cfg"), configuration);
    try {
      Sandbox.runCommand(executable, "-D", "-f", file);
    } finally {
      Files.delete(file);
    }
  }
}
