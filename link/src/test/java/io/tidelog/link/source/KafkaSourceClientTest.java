package io.tidelog.link.source;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import io.tidelog.link.LinkCipher;
import io.tidelog.metadata.model.LinkCredentials;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that is no Kafka broker must cost an error, and not the broker's memory. */
class KafkaSourceClientTest {
  private static final long TIMEOUT_SECONDS = 60;

  /** Kafka's client reads its first four bytes as a size of 2 GB. */
  private static final byte[] LARGE_RESPONSE = {0x7f, 0, 0, 0, 1, 2, 3, 4};

  private static final Map<String, String> SASL_PROPERTIES =
      Map.of(
          "security.protocol", "SASL_PLAINTEXT",
          "sasl.mechanism", "PLAIN",
          "sasl.jaas.config",
              "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"a\" password=\"b\";");

  private final ResponseMemory memory = new ResponseMemory(1);
  @AutoClose private ServerSocket server;
  @AutoClose private SourceClient client;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheSizeOfAForeignResponse(boolean usesSasl) throws Exception {
    long allocatedBytes = getAllocatedBytes();
    startClient(usesSasl ? SASL_PROPERTIES : Map.of());
    CompletableFuture<SourceClient.Failure> failure = sendRequest();
    answerWith(LARGE_RESPONSE);
    assertEquals(
        new SourceClient.Failure("Cannot connect to 127.0.0.1:" + server.getLocalPort(), false),
        failure.get(TIMEOUT_SECONDS, TimeUnit.SECONDS));
    assertTrue(getAllocatedBytes() - allocatedBytes < 1 << 30);
    assertFalse(memory.isExhausted());
  }

  @Test
  void endsAfterAMalformedResponse() throws Exception {
    startClient(Map.of());
    var _ = sendRequest();
    answerWith(new byte[] {0, 0, 0, 2, 1, 2});
    assertTrue(
        client
            .getFailure()
            .get(TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .startsWith("The client of the source has failed"));
    assertFalse(memory.isExhausted());
  }

  @Test
  void endsWithInvalidCredentials() throws Exception {
    startClient(
        Map.of(
            "security.protocol",
            "SSL",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.certificates",
            "none"));
    assertTrue(client.getFailure().get(TIMEOUT_SECONDS, TimeUnit.SECONDS).contains("PEM"));
  }

  private void startClient(Map<String, String> properties) throws IOException {
    server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    client =
        KafkaSourceClient.createFactory(memory, new LinkCipher("", ""))
            .startClient("test", new LinkCredentials(properties));
  }

  private CompletableFuture<SourceClient.Failure> sendRequest() {
    var failure = new CompletableFuture<SourceClient.Failure>();
    var endpoint =
        new SourceClient.Endpoint(new Address("127.0.0.1", server.getLocalPort()), "test");
    client
        .getScheduler()
        .execute(
            () ->
                client.sendRequest(
                    endpoint,
                    MetadataRequest.Builder.allTopics(),
                    60_000,
                    _ -> failure.cancel(false),
                    failure::complete));
    return failure;
  }

  /** Returns once the client has closed the connection. */
  private void answerWith(byte[] bytes) throws IOException {
    try (Socket socket = server.accept()) {
      assertNotEquals(-1, socket.getInputStream().read());
      socket.getOutputStream().write(bytes);
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (SocketException e) {
      // A close with unread bytes resets the connection.
    }
  }

  private static long getAllocatedBytes() {
    return ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class)
        .getTotalThreadAllocatedBytes();
  }
}
