package io.tidelog.cli.kubernetes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidelog.cli.kubernetes.StatefulSetClient.Replicas;
import io.tidelog.common.settings.ConfigurationException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScaleKubernetesCommandTest {
  private static final long DELAY_MS = ScalingPolicy.DOWN_DELAY_MS;

  private final ScalingPolicy policy = ScalingPolicy.parseRange("--brokers", "3:120");

  @Test
  void growsAtOnceAndReachesTheMinimumWithoutALeader() {
    assertEquals(3, policy.selectCount(new Replicas(1, 0, ""), OptionalInt.empty(), 0));
    assertEquals(120, selectCount(3, 0, 500, 0));
  }

  @Test
  void shrinksByAQuarterAfterEachDelayToTheHighestRecentDemand() {
    assertEquals(
        List.of(40, 40, 30, 30, 30, 28),
        List.of(
            selectCount(40, 40, 3, 0),
            selectCount(40, 40, 3, DELAY_MS - 1),
            selectCount(40, 40, 3, DELAY_MS),
            selectCount(30, 30, 3, DELAY_MS + 1),
            selectCount(30, 30, 28, DELAY_MS + 2),
            selectCount(30, 30, 3, 3 * DELAY_MS)));
  }

  @Test
  void keepsItsPodsWhileOneIsNotReadyOrNoLeaderAnswers() {
    for (long nowMs = 0; nowMs < 10 * DELAY_MS; nowMs += DELAY_MS) {
      assertEquals(40, selectCount(40, 39, 3, nowMs));
      assertEquals(40, policy.selectCount(new Replicas(40, 40, ""), OptionalInt.empty(), nowMs));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"3", "0:3", "4:3", "a:b", "1:9999999999"})
  void refusesAnInvalidRange(String text) {
    assertThrows(ConfigurationException.class, () -> ScalingPolicy.parseRange("--brokers", text));
  }

  @Test
  void patchesTheScaleWithTheCurrentTokenAndContinuesAfterARefusal(@TempDir Path account)
      throws Exception {
    X509Bundle certificate =
        new CertificateBuilder()
            .subject("CN=api")
            .setIsCertificateAuthority(true)
            .addSanIpAddress("127.0.0.1")
            .buildSelfSigned();
    var tls = SSLContext.getInstance("TLS");
    tls.init(certificate.toKeyManagerFactory().getKeyManagers(), null, null);
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    List<String> requests = new CopyOnWriteArrayList<>();
    server.createContext(
        "/apis/apps/v1/namespaces/log/statefulsets/broker",
        exchange -> {
          try (exchange) {
            String authorization = exchange.getRequestHeaders().getFirst("Authorization");
            requests.add(
                String.join(
                    " ",
                    exchange.getRequestMethod(),
                    Path.of(exchange.getRequestURI().getPath()).getFileName().toString(),
                    authorization,
                    new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)));
            exchange.sendResponseHeaders(authorization.endsWith("expired") ? 401 : 200, 0);
            exchange
                .getResponseBody()
                .write(
                    "{\"metadata\": {\"resourceVersion\": \"7\"}, \"spec\": {\"replicas\": 3}}"
                        .getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
    Files.writeString(account.resolve("ca.crt"), certificate.getCertificatePEM());
    Files.writeString(account.resolve("namespace"), "log");
    try (var client =
        new StatefulSetClient(
            URI.create("https://127.0.0.1:" + server.getAddress().getPort()), account)) {
      for (String token : List.of("expired", "current")) {
        Files.writeString(account.resolve("token"), token);
        ScaleKubernetesCommand.scaleSet(client, "broker", policy, () -> OptionalInt.of(5));
      }
    } finally {
      server.stop(0);
    }

    assertEquals(
        List.of(
            "GET broker Bearer expired ",
            "GET broker Bearer current ",
            "PATCH scale Bearer current {\"metadata\":{\"resourceVersion\":\"7\"},\"spec\":{\"replicas\":5}}"),
        requests);
  }

  private int selectCount(int count, int readyCount, int desiredCount, long nowMs) {
    return policy.selectCount(
        new Replicas(count, readyCount, ""), OptionalInt.of(desiredCount), nowMs);
  }
}
