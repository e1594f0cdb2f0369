package io.tidelog.emulator.object;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.s3.S3Clients;
import io.tidelog.common.FreePorts;
import io.tidelog.common.Node;
import io.tidelog.common.settings.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Object service nodes in this process, with authentication and without delays or random faults.
 */
final class ObjectServiceFixture implements AutoCloseable {
  private final Path directory;
  private final Map<String, String> textByKey =
      new HashMap<>(
          Map.of(
              "object.access.key",
              "test-access",
              "object.secret.key",
              "test-secret",
              "object.service.latency.ms",
              "0",
              "object.service.faults.per.million",
              "0",
              "object.service.writes.per.second",
              "1000000"));
  private final List<Integer> ports;
  private final List<Node> nodes = new ArrayList<>();

  ObjectServiceFixture(Path directory, int nodeCount, Map<String, String> overrides) {
    this.directory = directory;
    ports = FreePorts.findFreePorts(nodeCount);
    String scheme = overrides.containsKey("object.service.tls.key.file") ? "https" : "http";
    textByKey.put(
        "object.endpoints",
        ports.stream()
            .map(port -> scheme + "://localhost:" + port)
            .collect(Collectors.joining(",")));
    textByKey.putAll(overrides);
    startNodes();
  }

  void startNodes() {
    for (int port : ports) {
      nodes.add(
          ObjectServiceNode.startNode(
              getSettings(
                  Map.of(
                      "object.port",
                      "" + port,
                      "data.directory",
                      directory.resolve("node-" + port).toString())),
              new PrometheusRegistry()));
    }
  }

  int getPort() {
    return ports.getFirst();
  }

  Settings getSettings() {
    return getSettings(Map.of());
  }

  Settings getSettings(Map<String, String> overrides) {
    var merged = new HashMap<>(textByKey);
    merged.putAll(overrides);
    return new Settings(merged);
  }

  /** Returns a builder with the SDK's default signing, checksums and chunked encoding. */
  S3ClientBuilder createSdkClientBuilder() {
    var clients = new S3Clients(getSettings());
    return S3Client.builder()
        .endpointOverride(clients.getEndpoints().getFirst())
        .region(clients.getRegion())
        .forcePathStyle(true)
        .credentialsProvider(clients.getCredentials())
        .httpClient(clients.createHttpClient(2));
  }

  @Override
  public void close() {
    nodes.forEach(Node::close);
    nodes.clear();
  }
}
