package io.tidelog.tools.harness;

import static java.util.Objects.requireNonNull;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.s3.ObjectServiceSettings;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Connects hosts, each a network namespace, and the sandbox's own namespace, where the clients run,
 * through a router that can silently drop packets by source and destination.
 */
public final class VirtualNetwork {
  public static final String CLIENTS = "clients";

  private static final String ROUTER = "router";
  private static final int LOSSY_TABLE = 100;
  private static final int DELAY_TABLE = 101;

  /** Exceeds a takeover, and the timeout of an attempt to open a tunnel. */
  private static final long LATE_PACKET_DELAY_MS = 7000;

  /** After the rules that drop packets, and before the main routing table at 32766. */
  private static final int LOSSY_RULE_PRIORITY = 32_000;

  private final Map<String, String> addressesByHost = new HashMap<>();
  private final Map<String, String> routerLinksByHost = new HashMap<>();
  private final AtomicInteger lastRulePriority = new AtomicInteger();
  private final Set<Integer> deviceTables = new HashSet<>();

  public VirtualNetwork() throws IOException {
    // `ip netns` keeps its handles in /run.
    Sandbox.mountMemoryFileSystem(Path.of("/run"));
    runIp("netns add " + ROUTER);
    runInRouter("echo 1 >/proc/sys/net/ipv4/ip_forward");
    runIp("netns attach " + CLIENTS + " " + ProcessHandle.current().pid());
    connectHost(CLIENTS);
  }

  /**
   * Makes each node of a stopped cluster run on {@link #CLIENTS} or on a host that this creates.
   */
  public void assignHosts(LocalCluster cluster, Function<LocalNode, String> getHost) {
    for (LocalNode node : cluster.getNodes()) {
      String host = getHost.apply(node);
      if (!addressesByHost.containsKey(host)) {
        runIp("netns add " + host);
        connectHost(host);
      }
      cluster.setOverride(node + "/bind.host", getAddress(host));
      cluster.setOverride(node + "/advertised.host", getAddress(host));
      cluster.setOverride(node + "/launch.prefix", getLaunchPrefix(host));
    }
    // Nothing outside the sandbox can reach these addresses.
    cluster.setOverride("kafka.allow.unauthenticated", "true");
    cluster.setOverride("cluster.allow.unencrypted", "true");
    cluster.setOverride(
        "controller.addresses", joinAddresses(cluster, Role.CONTROLLER, NodeSettings.RPC_PORT));
    cluster.setOverride(
        "volume.service.addresses",
        joinAddresses(cluster, Role.VOLUME_SERVICE, NodeSettings.RPC_PORT));
    cluster.setOverride(
        "object.endpoints",
        "http://" + joinAddresses(cluster, Role.OBJECT_SERVICE, ObjectServiceSettings.PORT));
  }

  public static String getLaunchPrefix(String host) {
    return "nsenter --net=/run/netns/" + host;
  }

  /** Drops each packet from one of {@code sources} to one of {@code destinations} until healed. */
  public Runnable dropPackets(Collection<String> sources, Collection<String> destinations) {
    var rules = new ArrayList<String>();
    for (String source : sources) {
      for (String destination : destinations) {
        rules.add(
            "priority %d from %s to %s blackhole"
                .formatted(allocateRulePriority(), getAddress(source), getAddress(destination)));
      }
    }
    return addRules(rules);
  }

  /**
   * Limits a host's link in both directions until healed. Packets that would queue for over 200 ms
   * are dropped.
   */
  public Runnable limitRate(String host, int kbitPerSecond) {
    Map<String, String> devicesByNamespace =
        Map.of(host, "eth0", ROUTER, requireNonNull(routerLinksByHost.get(host)));
    devicesByNamespace.forEach(
        (namespace, device) ->
            runWords(
                "tc -n %s qdisc add dev %s root tbf rate %dkbit burst 8k latency 200ms"
                    .formatted(namespace, device, kbitPerSecond)));
    return () ->
        devicesByNamespace.forEach(
            (namespace, device) ->
                runWords("tc -n %s qdisc delete dev %s root".formatted(namespace, device)));
  }

  /** Drops 15% of the packets that a host sends, and delays the others by 200 ms, until healed. */
  public synchronized Runnable impairOutput(String host) {
    createDeviceOnce(LOSSY_TABLE, 0.15, 200);
    String rule =
        "priority %d iif %s table %d"
            .formatted(LOSSY_RULE_PRIORITY, routerLinksByHost.get(host), LOSSY_TABLE);
    runIp("-n " + ROUTER + " rule add " + rule);
    return () -> runIp("-n " + ROUTER + " rule delete " + rule);
  }

  /** Delays the packets from {@code source} by 7 s until healed. Later ones then overtake them. */
  public synchronized Runnable delayPackets(String source, Collection<String> destinations) {
    createDeviceOnce(DELAY_TABLE, 0, LATE_PACKET_DELAY_MS);
    return addRules(
        destinations.stream()
            .map(
                destination ->
                    "priority %d iif %s to %s table %d"
                        .formatted(
                            allocateRulePriority(),
                            routerLinksByHost.get(source),
                            getAddress(destination),
                            DELAY_TABLE))
            .toList());
  }

  public long countReceivedBytes(String host) {
    return Long.parseLong(
        Sandbox.runCommand(
                "ip", "netns", "exec", host, "cat", "/sys/class/net/eth0/statistics/rx_bytes")
            .strip());
  }

  public String getAddress(String host) {
    return requireNonNull(addressesByHost.get(host));
  }

  private static Runnable addRules(List<String> rules) {
    rules.forEach(rule -> runIp("-n " + ROUTER + " rule add " + rule));
    return () -> rules.forEach(rule -> runIp("-n " + ROUTER + " rule delete " + rule));
  }

  private void createDeviceOnce(int table, double lossProbability, long delayMs) {
    if (deviceTables.add(table)) {
      String device = "lossy" + table;
      LossyDevice.createDevice(device, lossProbability, delayMs);
      runIp("link set %s netns %s up".formatted(device, ROUTER));
      runIp("-n %s route add default dev %s table %d".formatted(ROUTER, device, table));
      // The returned packets have source addresses of other links.
      runInRouter("echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter");
    }
  }

  private int allocateRulePriority() {
    return 1 + Math.floorMod(lastRulePriority.incrementAndGet(), LOSSY_RULE_PRIORITY - 1);
  }

  private void connectHost(String host) {
    String subnet = "10.0." + addressesByHost.size() + ".";
    String link = "link" + addressesByHost.size();
    routerLinksByHost.put(host, link);
    addressesByHost.put(host, subnet + 2);
    runIp("-n %s link add %s up type veth peer name eth0 netns %s".formatted(ROUTER, link, host));
    runIp("-n %s address add %s1/24 dev %s".formatted(ROUTER, subnet, link));
    for (String step :
        List.of(
            "link set lo up",
            "link set eth0 up",
            "address add " + subnet + "2/24 dev eth0",
            "route add default via " + subnet + 1)) {
      runIp("-n " + host + " " + step);
    }
  }

  private static String joinAddresses(LocalCluster cluster, Role role, Setting<Integer> port) {
    return cluster.getNodes(role).stream()
        .map(node -> node.getAddress(port).toString())
        .collect(Collectors.joining(","));
  }

  private static void runInRouter(String script) {
    Sandbox.runCommand("ip", "netns", "exec", ROUTER, "sh", "-c", script);
  }

  private static void runIp(String arguments) {
    runWords("ip " + arguments);
  }

  private static void runWords(String command) {
    Sandbox.runCommand((Object[]) command.split(" ", -1));
  }
}
