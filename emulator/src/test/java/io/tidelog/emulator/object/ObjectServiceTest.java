package io.tidelog.emulator.object;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Checks the S3 API with the SDK's default configuration and with raw HTTP. */
final class ObjectServiceTest {
  private static final Map<String, String> ANONYMOUS =
      Map.of("object.access.key", "", "object.secret.key", "");
  @TempDir Path directory;

  private static void assertRoundTrip(S3Client client, ChecksumAlgorithm algorithm) {
    byte[] content = new byte[300_001];
    new Random(1).nextBytes(content);
    client.putObject(
        request -> request.bucket("tidelog").key("a").checksumAlgorithm(algorithm),
        RequestBody.fromBytes(content));
    assertArrayEquals(
        content,
        client.getObjectAsBytes(request -> request.bucket("tidelog").key("a")).asByteArray());
    assertEquals(
        content.length,
        client.headObject(request -> request.bucket("tidelog").key("a")).contentLength());
    client.deleteObjects(
        request ->
            request
                .bucket("tidelog")
                .delete(delete -> delete.objects(ObjectIdentifier.builder().key("a").build())));
    assertThrows(
        NoSuchKeyException.class,
        () -> client.headObject(request -> request.bucket("tidelog").key("a")));
  }

  private static String sendRaw(
      ObjectServiceFixture service, String requestLine, String headersAndBody) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), service.getPort())) {
      socket
          .getOutputStream()
          .write(
              (requestLine + " HTTP/1.1\r\nConnection: close\r\n" + headersAndBody)
                  .getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static String getStartError(Settings settings) {
    return assertThrows(
            ConfigurationException.class,
            () -> ObjectServiceNode.startNode(settings, new PrometheusRegistry()))
        .getMessage();
  }

  private static void assertStatus(int expectedStatusCode, Executable request) {
    assertEquals(expectedStatusCode, assertThrows(S3Exception.class, request).statusCode());
  }

  private static void assertContains(String expected, String actual) {
    assertTrue(actual.contains(expected), actual);
  }

  @Test
  void decodesSignedChunksAndWholeBodyHashes() {
    try (var service = new ObjectServiceFixture(directory, 1, Map.of());
        S3Client withTrailer = service.createSdkClientBuilder().build();
        S3Client withoutTrailer =
            service
                .createSdkClientBuilder()
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .build();
        S3Client withoutChunks =
            service
                .createSdkClientBuilder()
                .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
                .build()) {
      Arrays.asList(
              null, ChecksumAlgorithm.CRC32_C, ChecksumAlgorithm.SHA1, ChecksumAlgorithm.SHA256)
          .forEach(algorithm -> assertRoundTrip(withTrailer, algorithm));
      assertRoundTrip(withoutTrailer, null);
      assertRoundTrip(withoutChunks, null);
    }
  }

  @Test
  @SuppressWarnings("deprecation") // The replacement needs another dependency.
  void servesUnsignedChunksOverTls() throws Exception {
    var certificate = new SelfSignedCertificate("localhost");
    String certificateFile = certificate.certificate().toString();
    try (var service =
            new ObjectServiceFixture(
                directory,
                1,
                Map.of(
                    "object.service.tls.certificate.file",
                    certificateFile,
                    "object.service.tls.key.file",
                    certificate.privateKey().toString(),
                    "object.tls.trust.file",
                    certificateFile));
        S3Client client = service.createSdkClientBuilder().build();
        var store = new S3ObjectStore(service.getSettings(), "test", 1)) {
      assertRoundTrip(client, null);
      store.putObject("b", new ByteArrayBody(new byte[] {1, 2})).join();
      assertEquals(Unpooled.wrappedBuffer(new byte[] {2}), store.readRange("b", 1, 1).join());
      for (Map<String, String> unverifiable :
          List.of(
              Map.of("object.tls.trust.file", ""),
              Map.of("object.endpoints", "https://127.0.0.1:" + service.getPort()))) {
        try (var refusing = new S3ObjectStore(service.getSettings(unverifiable), "test", 1)) {
          assertContains(
              "SSLHandshakeException",
              assertThrows(CompletionException.class, () -> refusing.readRange("b", 1, 1).join())
                  .getMessage());
        }
      }
    } finally {
      certificate.delete();
    }
  }

  @Test
  void evaluatesPreconditionsAndPaginates() {
    try (var service = new ObjectServiceFixture(directory, 1, Map.of());
        S3Client client = service.createSdkClientBuilder().build()) {
      String etag =
          client
              .putObject(
                  request -> request.bucket("tidelog").key("a b").ifNoneMatch("*"),
                  RequestBody.fromString("1"))
              .eTag();
      assertStatus(
          412,
          () ->
              client.putObject(
                  request -> request.bucket("tidelog").key("a b").ifNoneMatch("*"),
                  RequestBody.fromString("2")));
      client.putObject(
          request -> request.bucket("tidelog").key("a b").ifMatch(etag),
          RequestBody.fromString("3"));
      assertStatus(
          412,
          () -> client.deleteObject(request -> request.bucket("tidelog").key("a b").ifMatch(etag)));
      assertEquals(
          "3",
          client.getObjectAsBytes(request -> request.bucket("tidelog").key("a b")).asUtf8String());
      client.putObject(request -> request.bucket("tidelog").key("b+"), RequestBody.empty());
      assertEquals(
          List.of("a b", "b+"),
          client
              .listObjectsV2Paginator(
                  request -> request.bucket("tidelog").maxKeys(1).encodingType(EncodingType.URL))
              .contents()
              .stream()
              .map(S3Object::key)
              .toList());
      assertStatus(
          501, () -> client.createMultipartUpload(request -> request.bucket("tidelog").key("c")));
    }
  }

  @Test
  void resolvesRangesAsS3Does() throws IOException {
    try (var service = new ObjectServiceFixture(directory, 1, ANONYMOUS)) {
      assertContains(
          "200 OK", sendRaw(service, "PUT /tidelog/a", "Content-Length: 5\r\n\r\nabcde"));
      for (var entry :
          Map.of(
                  "1-2", "bc", "3-99", "de", "-2", "de", "-99", "abcde", "3-1", "abcde", "0-1,3-4",
                  "abcde")
              .entrySet()) {
        assertTrue(
            sendRaw(service, "GET /tidelog/a", "Range: bytes=" + entry.getKey() + "\r\n\r\n")
                .endsWith("\r\n\r\n" + entry.getValue()),
            entry.getKey());
      }
      assertContains("InvalidRange", sendRaw(service, "GET /tidelog/a", "Range: bytes=5-\r\n\r\n"));
      assertContains("InvalidRange", sendRaw(service, "GET /tidelog/a", "Range: bytes=-0\r\n\r\n"));
    }
  }

  @Test
  void storesNothingFromInvalidRequests() throws IOException {
    try (var service = new ObjectServiceFixture(directory, 1, ANONYMOUS)) {
      assertContains(
          "BadDigest",
          sendRaw(
              service,
              "PUT /tidelog/a",
              "x-amz-checksum-crc32: AAAAAA==\r\nContent-Length: 1\r\n\r\nx"));
      assertContains(
          "EntityTooLarge",
          sendRaw(
              service,
              "PUT /tidelog/a",
              "Expect: 100-continue\r\nContent-Length: 9999999999\r\n\r\n"));
      assertContains(
          "IncompleteBody",
          sendRaw(
              service,
              "PUT /tidelog/a",
              "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\nx-amz-decoded-content-length: 2\r\nContent-Length: 11\r\n\r\n1\r\nx\r\n0\r\n\r\n"));
      assertContains(
          "KeyTooLongError",
          sendRaw(service, "PUT /tidelog/" + "k".repeat(1025), "Content-Length: 0\r\n\r\n"));
      assertContains("InvalidURI", sendRaw(service, "GET /tidelog/%zz", "\r\n"));
      assertContains(
          "BadRequest", sendRaw(service, "PUT /tidelog/a", "Content-Length: -1\r\n\r\n"));
      assertContains("<KeyCount>0<", sendRaw(service, "GET /tidelog?list-type=2", "\r\n"));
    }
  }

  @Test
  void treatsDotSegmentsAsPartOfKey() throws IOException {
    try (var service = new ObjectServiceFixture(directory, 1, ANONYMOUS)) {
      assertContains("NoSuchKey", sendRaw(service, "GET /tidelog/../meter", "\r\n"));
      assertContains(
          "200 OK", sendRaw(service, "PUT /tidelog/../../escaped", "Content-Length: 1\r\n\r\nx"));
      assertFalse(Files.exists(directory.resolve("escaped")));
      assertContains(
          "<Key>../../escaped</Key>", sendRaw(service, "GET /tidelog?list-type=2", "\r\n"));
    }
  }

  @Test
  void throttlesAboveRequestLimit() throws IOException {
    var overrides = new HashMap<>(ANONYMOUS);
    overrides.put("object.service.reads.per.second", "1");
    try (var service = new ObjectServiceFixture(directory, 1, overrides)) {
      var responses = new StringBuilder();
      for (int index = 0; index < 20; index++) {
        responses.append(sendRaw(service, "GET /tidelog/a", "\r\n"));
      }
      assertContains("NoSuchKey", responses.toString());
      assertContains("SlowDown", responses.toString());
    }
  }

  @Test
  void namesPortInUseAndRefusesOpenListener() {
    try (var service = new ObjectServiceFixture(directory, 1, ANONYMOUS)) {
      var overrides =
          new HashMap<>(
              Map.of(
                  "object.port",
                  "" + service.getPort(),
                  "data.directory",
                  directory.resolve("second").toString()));
      assertContains(
          "object.port=" + service.getPort(), getStartError(service.getSettings(overrides)));
      overrides.put("bind.host", "0.0.0.0");
      assertContains("object.access.key", getStartError(service.getSettings(overrides)));
    }
  }

  @Test
  void namesAnObjectFileWithADamagedTrailer() throws IOException {
    var service = new ObjectServiceFixture(directory, 1, ANONYMOUS);
    try (service) {
      assertContains("200 OK", sendRaw(service, "PUT /tidelog/a", "Content-Length: 1\r\n\r\nx"));
    }
    Path dataDirectory = directory.resolve("node-" + service.getPort());
    Path file = dataDirectory.resolve("objects").resolve(Digests.computeSha256Hex("a"));
    byte[] content = Files.readAllBytes(file);
    Arrays.fill(content, 0, content.length - 2 * Integer.BYTES, (byte) -1);

    for (byte[] damaged : List.of(content, new byte[1])) {
      Files.write(file, damaged);
      assertContains(
          "Invalid trailer in " + file,
          assertThrows(ConfigurationException.class, service::startNodes).getMessage());
    }
  }
}
