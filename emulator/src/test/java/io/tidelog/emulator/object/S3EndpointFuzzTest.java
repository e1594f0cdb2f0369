package io.tidelog.emulator.object;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.s3.S3ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.CRC32;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends seeded mutations of valid requests to an object service that the test starts. */
final class S3EndpointFuzzTest {
  private static final int ITERATION_COUNT = 1500;
  private static final int RESPONSE_TIMEOUT_MS = 20_000;
  private static final List<String> TOKENS =
      List.of(
          "",
          "-1",
          "0",
          "99999999999999999999",
          "%",
          "%00",
          "%ff",
          "&",
          "=",
          "/",
          ",",
          ";",
          " ",
          "\r\n",
          "<",
          "-",
          "\u00ff");
  private static final String DELETE_BODY =
      "<Delete><Object><Key>a</Key></Object><Quiet>true</Quiet></Delete>";
  private static final String CHUNKED_BODY =
      "3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersEveryRequestWithoutAServerErrorAndKeepsItsObjects(boolean authenticates)
      throws IOException {
    Queue<Throwable> uncaught = new ConcurrentLinkedQueue<>();
    Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> uncaught.add(failure));
    try (var service =
            new ObjectServiceFixture(
                directory,
                1,
                authenticates
                    ? Map.of()
                    : Map.of("object.access.key", "", "object.secret.key", ""));
        var store = new S3ObjectStore(service.getSettings(), "test", 1)) {
      byte[] content = {1, 2, 3};
      store.putObject("untouched", new ByteArrayBody(content)).join();
      var random = new SplittableRandom(authenticates ? 1 : 2);
      int successCount = 0;
      for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
        String request = createRequest(random);
        String response = sendRequest(service.getPort(), request);
        assertFalse(response.startsWith("HTTP/1.1 500"), request + "\n" + response);
        assertEquals(List.of(), List.copyOf(uncaught), request);
        successCount += response.startsWith("HTTP/1.1 2") ? 1 : 0;
      }
      assertEquals(authenticates, successCount == 0, "successCount=" + successCount);
      ByteBuf stored = store.readRange("untouched", 0, content.length).join();
      assertEquals(Unpooled.wrappedBuffer(content), stored);
      stored.release();
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previousHandler);
    }
  }

  private static String createRequest(SplittableRandom random) {
    return switch (random.nextInt(6)) {
      case 0 -> mutateRequest("PUT /tidelog/a", "If-None-Match: *\r\n", "abcdef", random);
      case 1 -> mutateRequest("GET /tidelog/a", "Range: bytes=1-3\r\nIf-Match: *\r\n", "", random);
      case 2 ->
          mutateRequest(
              "GET /tidelog?list-type=2&prefix=a&max-keys=5&encoding-type=url&continuation-token=YQ",
              "",
              "",
              random);
      case 3 -> mutateRequest("DELETE /tidelog/a", "", "", random);
      case 4 -> {
        String body = random.nextBoolean() ? DELETE_BODY : mutateText(DELETE_BODY, random);
        var checksum = new CRC32();
        checksum.update(body.getBytes(StandardCharsets.ISO_8859_1));
        yield formatRequest(
            "POST /tidelog?delete",
            "x-amz-checksum-crc32: "
                + Base64.getEncoder()
                    .encodeToString(
                        ByteBuffer.allocate(Integer.BYTES)
                            .putInt((int) checksum.getValue())
                            .array())
                + "\r\n",
            body);
      }
      default ->
          mutateRequest(
              "PUT /tidelog/b",
              "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\nx-amz-decoded-content-length: 3\r\nx-amz-trailer: x-amz-checksum-crc32\r\n",
              CHUNKED_BODY,
              random);
    };
  }

  /**
   * Mutates the request line, the headers or the body. The signature is well formed and invalid.
   */
  private static String mutateRequest(
      String requestLine, String headers, String body, SplittableRandom random) {
    String time =
        DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'")
            .withZone(ZoneOffset.UTC)
            .format(Instant.now());
    String signature =
        "x-amz-date: %s\r\nAuthorization: AWS4-HMAC-SHA256 Credential=test-access/%s/us-east-1/s3/aws4_request, SignedHeaders=host;x-amz-date, Signature=%s\r\n"
            .formatted(time, time.substring(0, 8), "0".repeat(64));
    return switch (random.nextInt(4)) {
      case 0 -> formatRequest(mutateText(requestLine, random), headers + signature, body);
      case 1 -> formatRequest(requestLine, mutateText(headers, random) + signature, body);
      case 2 -> formatRequest(requestLine, headers + mutateText(signature, random), body);
      default -> formatRequest(requestLine, headers + signature, mutateText(body, random));
    };
  }

  private static String formatRequest(String requestLine, String headers, String body) {
    return "%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n%sAccept: */*\r\n\r\n%s"
        .formatted(requestLine, body.length(), headers, body);
  }

  private static String mutateText(String text, SplittableRandom random) {
    int startIndex = random.nextInt(text.length() + 1);
    int endIndex = Math.min(text.length(), startIndex + random.nextInt(4));
    return text.substring(0, startIndex)
        + (random.nextBoolean()
            ? TOKENS.get(random.nextInt(TOKENS.size()))
            : Character.toString(random.nextInt(256)))
        + text.substring(endIndex);
  }

  private static String sendRequest(int port, String request) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(RESPONSE_TIMEOUT_MS);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
      String response =
          new String(socket.getInputStream().readNBytes(12), StandardCharsets.ISO_8859_1);
      assertTrue(response.startsWith("HTTP/1.1 "), "No response to " + request);
      return response;
    }
  }
}
