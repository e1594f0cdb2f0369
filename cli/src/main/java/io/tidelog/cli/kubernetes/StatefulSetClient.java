package io.tidelog.cli.kubernetes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.http.TrustFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Reads and scales StatefulSets through the Kubernetes API. Failures are OperationExceptions. */
final class StatefulSetClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** {@code resourceVersion} makes a change fail if another has come first. */
  record Replicas(int count, int readyCount, String resourceVersion) {}

  private final ObjectMapper json = new ObjectMapper();
  private final URI apiServer;
  private final Path accountDirectory;
  private final HttpClient http;

  /** {@code accountDirectory} has the files token, namespace and ca.crt of a service account. */
  StatefulSetClient(URI apiServer, Path accountDirectory) {
    this.apiServer = apiServer;
    this.accountDirectory = accountDirectory;
    http =
        HttpClient.newBuilder()
            .sslContext(
                TrustFiles.createContext(accountDirectory.resolve("ca.crt"), "--service-account"))
            .build();
  }

  Replicas readReplicas(String name) {
    JsonNode set = sendRequest("GET", name, HttpRequest.BodyPublishers.noBody());
    return new Replicas(
        set.at("/spec/replicas").asInt(),
        set.at("/status/readyReplicas").asInt(),
        set.at("/metadata/resourceVersion").asText());
  }

  void setReplicaCount(String name, Replicas previous, int count) {
    ObjectNode patch = json.createObjectNode();
    patch.putObject("metadata").put("resourceVersion", previous.resourceVersion());
    patch.putObject("spec").put("replicas", count);
    var _ =
        sendRequest(
            "PATCH", name + "/scale", HttpRequest.BodyPublishers.ofString(patch.toString()));
  }

  @Override
  public void close() {
    http.close();
  }

  private JsonNode sendRequest(String method, String resource, HttpRequest.BodyPublisher body) {
    try {
      URI uri =
          apiServer.resolve(
              "/apis/apps/v1/namespaces/%s/statefulsets/%s"
                  .formatted(readAccountFile("namespace"), resource));
      HttpResponse<String> response =
          http.send(
              HttpRequest.newBuilder(uri)
                  .timeout(TIMEOUT)
                  // Kubernetes replaces the token before it expires.
                  .header("Authorization", "Bearer " + readAccountFile("token"))
                  .header("Content-Type", "application/merge-patch+json")
                  .method(method, body)
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new OperationException(
            "%s %s got status %d: %s"
                .formatted(method, uri, response.statusCode(), response.body().strip()));
      }
      return json.readTree(response.body());
    } catch (IOException e) {
      throw new OperationException(
          "%s of %s at %s failed: %s".formatted(method, resource, apiServer, e), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OperationException("The request to Kubernetes was interrupted.", e);
    }
  }

  private String readAccountFile(String name) throws IOException {
    return Files.readString(accountDirectory.resolve(name)).strip();
  }
}
