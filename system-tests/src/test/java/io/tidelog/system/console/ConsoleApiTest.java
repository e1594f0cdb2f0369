package io.tidelog.system.console;

import static io.tidelog.system.console.ConsoleServer.OPERATOR_TOKEN;
import static io.tidelog.system.console.ConsoleServer.READ_TOKEN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class ConsoleApiTest {
  private static final String DRAIN_BODY = "{\"brokerId\":1}";

  @Test
  void actionsNeedTheOperatorToken() throws IOException {
    try (var server = new ConsoleServer(Map.of())) {
      for (String token : List.of("", READ_TOKEN, OPERATOR_TOKEN + "x")) {
        assertStatus(401, sendRequest(server, "POST /api/drain", "localhost", token, DRAIN_BODY));
      }
      assertStatus(404, sendRequest(server, "GET /api/drain", "localhost", "", DRAIN_BODY));
      assertEquals(List.of(), server.fleet.actions);
      assertStatus(
          200, sendRequest(server, "POST /api/drain", "localhost", OPERATOR_TOKEN, DRAIN_BODY));
      assertEquals(List.of("drain 1"), server.fleet.actions);
    }
  }

  @Test
  void isReadOnlyWithoutAnOperatorToken() throws IOException {
    try (var server = new ConsoleServer(Map.of("http.operator.token", ""))) {
      assertStatus(401, sendRequest(server, "POST /api/drain", "localhost", "", DRAIN_BODY));
      assertStatus(200, sendRequest(server, "GET /api/overview", "localhost", "", ""));
    }
  }

  @Test
  void readsUnderAnotherHostNameNeedAToken() throws IOException {
    try (var server = new ConsoleServer(Map.of())) {
      for (String route :
          List.of(
              "GET /api/overview",
              "GET /api/offsets",
              "GET /metrics",
              "GET /metrics/problems",
              "GET /metrics/lag")) {
        assertStatus(401, sendRequest(server, route, "console.test", "", ""));
        assertStatus(200, sendRequest(server, route, "console.test", READ_TOKEN, ""));
      }
      assertStatus(200, sendRequest(server, "GET /health", "console.test", "", ""));
    }
  }

  @Test
  void anonymousReadsAllowNoActionAndNoRecords() throws IOException {
    try (var server = new ConsoleServer(Map.of("http.allow.anonymous.reads", "true"))) {
      for (String path :
          List.of(
              "/api/overview", "/api/offsets", "/metrics", "/metrics/problems", "/metrics/lag")) {
        assertStatus(200, sendRequest(server, "GET " + path, "console.test", "", ""));
      }
      for (String route :
          List.of(
              "POST /api/drain",
              "POST /api/move",
              "GET /api/records?topic=telemetry-0001&partition=0",
              "GET /api/session")) {
        assertStatus(401, sendRequest(server, route, "console.test", "", DRAIN_BODY));
      }
      assertEquals(List.of(), server.fleet.actions);
    }
  }

  @Test
  void blockedLagScrapesDelayNeitherTheProblemsNorThePage() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (var server = new ConsoleServer(Map.of())) {
      server.fleet.offsetsResumption = new CompletableFuture<>();
      try {
        while (sockets.size() < 20) {
          sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
          sockets
              .getLast()
              .getOutputStream()
              .write("GET /metrics/lag HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
        }
        for (String path : List.of("/metrics/problems", "/", "/api/overview")) {
          assertStatus(
              200,
              assertTimeoutPreemptively(
                  Duration.ofSeconds(20),
                  () -> sendRequest(server, "GET " + path, "localhost", "", "")));
        }
      } finally {
        server.fleet.offsetsResumption.complete(null);
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    }
  }

  @Test
  void reportsBrokersWhoseHealthCheckFails() throws IOException {
    try (var server = new ConsoleServer(Map.of())) {
      server.fleet.additionalMetrics = "tidelog_node_unready 1\n";
      String response = sendRequest(server, "GET /api/overview", "localhost", "", "");
      assertTrue(response.contains("The health check fails on brokers 0, 1, "), response);
    }
  }

  @Test
  void recordsNeedTheOperatorToken() throws IOException {
    try (var server = new ConsoleServer(Map.of())) {
      String route = "GET /api/records?topic=telemetry-0001&partition=0";
      assertStatus(401, sendRequest(server, route, "localhost", "", ""));
      assertStatus(401, sendRequest(server, route, "localhost", READ_TOKEN, ""));
      assertStatus(200, sendRequest(server, route, "localhost", OPERATOR_TOKEN, ""));
    }
  }

  @Test
  void idleConnectionsDoNotLockOutTheHealthCheck() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (var server = new ConsoleServer(Map.of())) {
      while (sockets.size() < 300) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
      }
      assertStatus(200, sendRequest(server, "GET /health", "localhost", "", ""));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void filtersMetricsByName() throws IOException {
    try (var server = new ConsoleServer(Map.of())) {
      String response =
          sendRequest(server, "GET /metrics?name%5B%5D=tidelog_node_unready", "localhost", "", "");
      assertTrue(response.contains("tidelog_node_unready 0"), response);
      assertFalse(response.contains("jvm_"), response);
    }
  }

  @Test
  void compressesSuccessiveScrapesOnOneConnection() throws IOException {
    try (var server = new ConsoleServer(Map.of());
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      var input = new DataInputStream(socket.getInputStream());
      for (int index = 0; index < 3; index++) {
        socket
            .getOutputStream()
            .write(
                "GET /metrics HTTP/1.1\r\nHost: localhost\r\nAccept-Encoding: gzip\r\n\r\n"
                    .getBytes(UTF_8));
        String header = "";
        while (!header.endsWith("\r\n\r\n")) {
          header += (char) input.readByte();
        }
        byte[] body =
            input.readNBytes(
                Integer.parseInt(header.replaceAll("(?is).*content-length: (\\d+).*", "$1")));
        String text =
            new String(new GZIPInputStream(new ByteArrayInputStream(body)).readAllBytes(), UTF_8);
        assertTrue(text.contains("jvm_memory_used_bytes"), text);
      }
    }
  }

  @Test
  void rejectsInvalidRequestsWithoutEffect() throws IOException {
    try (var server = new ConsoleServer(Map.of())) {
      for (String body :
          List.of(
              "", "null", "{}", "{\"brokerId\":1.5}", "{\"brokerId\":null}", "{\"broker", "[1]")) {
        assertStatus(
            400, sendRequest(server, "POST /api/drain", "localhost", OPERATOR_TOKEN, body));
      }
      assertStatus(
          413,
          sendRequest(server, "POST /api/drain", "localhost", OPERATOR_TOKEN, " ".repeat(5000)));
      assertStatus(400, sendRequest(server, "GET /api/topic", "localhost", "", ""));
      for (String path :
          List.of("/ConsoleHandler.class", "/../faults/fault-test.properties", "/missing.js")) {
        assertStatus(404, sendRequest(server, "GET " + path, "localhost", "", ""));
      }
      assertEquals(List.of(), server.fleet.actions);
    }
  }

  private static void assertStatus(int expectedStatus, String response) {
    assertTrue(response.startsWith("HTTP/1.1 " + expectedStatus), response);
  }

  /** Uses a socket, because the JDK's client does not let a caller set the Host header. */
  private static String sendRequest(
      ConsoleServer server, String route, String hostHeader, String token, String body)
      throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      String request =
          "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(route, hostHeader, token, body.length(), body);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
