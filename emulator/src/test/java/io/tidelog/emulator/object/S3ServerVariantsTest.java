package io.tidelog.emulator.object;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.settings.Settings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client against a mock of the S3 features that the object service lacks. */
final class S3ServerVariantsTest {
  private record MockRequest(String line, Headers headers, String body) {}

  private record MockResponse(int statusCode, Map<String, String> headers, String body) {}

  private static final ByteArrayBody BODY =
      new ByteArrayBody("123456789".getBytes(StandardCharsets.UTF_8));
  private static final MockResponse EMPTY = new MockResponse(200, Map.of(), "");

  private final Queue<MockResponse> responses = new ConcurrentLinkedQueue<>();
  private final List<MockRequest> requests = new CopyOnWriteArrayList<>();
  private volatile long delayPerKeyMs;
  private HttpServer server;
  private ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::handleRequest);
    server.start();
    store = createStore(getEndpoint(), false);
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @Test
  void sendsMd5UnlessTheServerVerifiesCrc32c() {
    responses.addAll(
        List.of(
            EMPTY,
            new MockResponse(200, Map.of("x-amz-checksum-crc32c", "4waSgw=="), ""),
            EMPTY,
            EMPTY));
    store.putObject("a", BODY).join();
    store.putObject("a", BODY).join();
    assertEquals(Kind.UNAVAILABLE, getFailure(store.putObject("a", BODY)).getKind());
    store.putObject("a", BODY).join();
    assertEquals(
        List.of(true, true, false, true),
        requests.stream().map(request -> request.headers().containsKey("Content-MD5")).toList());
    // The check value of CRC32C is 0xE3069283.
    assertEquals("4waSgw==", requests.getFirst().headers().getFirst("x-amz-checksum-crc32c"));
    assertEquals(
        "9\r\n123456789\r\n0\r\nx-amz-checksum-crc32c:4waSgw==\r\n\r\n", requests.get(2).body());
  }

  @ParameterizedTest
  @CsvSource({"403, AccessDenied", "404, NoSuchBucket", "301, PermanentRedirect"})
  void reportsAPermanentErrorWithTheServersMessage(int statusCode, String errorCode) {
    responses.addAll(
        Collections.nCopies(
            4,
            new MockResponse(
                statusCode,
                Map.of(),
                "<Error><Code>" + errorCode + "</Code><Message>No kms:Decrypt</Message></Error>")));
    for (CompletableFuture<?> request :
        List.of(
            store.putObject("a", BODY),
            store.readRange("a", 0, 1),
            store.listObjects("a", null),
            store.deleteObjects(List.of("a")))) {
      assertEquals(Kind.DENIED, getFailure(request).getKind());
      assertTrue(getFailure(request).getMessage().contains("No kms:Decrypt"));
      assertTrue(getFailure(request).getMessage().contains(errorCode));
    }
  }

  @Test
  void deletesTheVersionsOfADeletedKeyAndOfNoOther() {
    addXmlResponse(
        "<DeleteResult><Deleted><Key>a</Key><DeleteMarker>true</DeleteMarker></Deleted></DeleteResult>");
    addVersionResponses("DeleteMarker");
    store.deleteObjects(List.of("a")).join();
    assertEquals(List.of("old", "latest"), listDeletedVersionIds());
  }

  /** The server needs 11 s for all keys, which exceeds the default of object.timeout.ms. */
  @Test
  void deletesManyKeysFromAServerThatIsSlowForEachKey() {
    List<String> keys = IntStream.range(0, 1000).mapToObj(index -> "key-" + index).toList();
    keys.forEach(_ -> addXmlResponse("<DeleteResult></DeleteResult>"));
    delayPerKeyMs = 11;
    store.deleteObjects(keys).join();
    assertEquals(
        keys, requests.stream().flatMap(request -> listElements(request, "Key").stream()).toList());
  }

  @Test
  void keepsOnlyTheCurrentVersionOfAReplacedKey() {
    responses.add(new MockResponse(200, Map.of("x-amz-version-id", "latest"), ""));
    addVersionResponses("Version");
    store.putObject("a", BODY).join();
    store.deleteReplacedVersions("a").join();
    assertEquals(List.of("old"), listDeletedVersionIds());
  }

  @Test
  void assumesARoleWithAWebIdentity(@TempDir Path directory) throws IOException {
    Properties original = (Properties) System.getProperties().clone();
    System.getProperties()
        .putAll(
            Map.of(
                "aws.disableEc2Metadata",
                "true",
                "aws.region",
                "us-east-1",
                "aws.endpointUrlSts",
                getEndpoint(),
                "aws.configFile",
                directory.resolve("absent").toString(),
                "aws.sharedCredentialsFile",
                directory.resolve("absent").toString(),
                "aws.roleArn",
                "arn:aws:iam::000000000000:role/test",
                "aws.webIdentityTokenFile",
                Files.writeString(directory.resolve("token"), "test-token").toString()));
    addXmlResponse(
        "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>assumed</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>session</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>");
    responses.add(EMPTY);
    try (ObjectStore assuming = createStore(getEndpoint(), true)) {
      assuming.putObject("a", BODY).join();
    } finally {
      System.setProperties(original);
    }
    assertTrue(requests.getFirst().body().contains("WebIdentityToken=test-token"));
    assertEquals("session", requests.getLast().headers().getFirst("x-amz-security-token"));
  }

  /** The JDK's server overwrites the Date header, so this test uses a socket. */
  @Test
  void signsWithTheServersTimeAfterAClockSkewError() throws IOException {
    String error = "<Error><Code>RequestTimeTooSkewed</Code></Error>";
    List<String> head = List.of();
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ObjectStore skewed = createStore("http://localhost:" + listener.getLocalPort(), false)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        CompletableFuture<?> read = skewed.readRange("a", 0, 1);
        try (Socket socket = listener.accept()) {
          head =
              new BufferedReader(
                      new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                  .lines()
                  .takeWhile(line -> !line.isEmpty())
                  .toList();
          socket
              .getOutputStream()
              .write(
                  ("HTTP/1.1 403 Forbidden\r\nDate: Mon, 01 Jan 2001 12:00:00 GMT\r\nConnection: close\r\nContent-Length: "
                          + error.length()
                          + "\r\n\r\n"
                          + error)
                      .getBytes(StandardCharsets.UTF_8));
          assertEquals(Kind.UNAVAILABLE, getFailure(read).getKind());
        }
      }
    }
    assertTrue(
        head.stream().anyMatch(line -> line.startsWith("X-Amz-Date: 20010101T12")),
        head.toString());
  }

  private String getEndpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static ObjectStore createStore(String endpoint, boolean usesSdkCredentials) {
    return new S3ObjectStore(
        new Settings(
            Map.of(
                "object.endpoints",
                endpoint,
                "object.access.key",
                "test-access",
                "object.secret.key",
                "test-secret-0123456789",
                "object.sdk.credentials",
                "" + usesSdkCredentials)),
        "test",
        4);
  }

  private static ObjectStoreException getFailure(CompletableFuture<?> request) {
    return (ObjectStoreException) assertThrows(CompletionException.class, request::join).getCause();
  }

  private void addXmlResponse(String body) {
    responses.add(new MockResponse(200, Map.of(), body));
  }

  private void addVersionResponses(String latestElement) {
    addXmlResponse(
        "<ListVersionsResult><IsTruncated>false</IsTruncated>"
            + formatVersion(latestElement, "a", "latest")
            + formatVersion("Version", "a", "old")
            + formatVersion("Version", "ab", "foreign")
            + "</ListVersionsResult>");
    addXmlResponse("<DeleteResult></DeleteResult>");
  }

  private static String formatVersion(String element, String key, String versionId) {
    return "<%s><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%s</IsLatest></%s>"
        .formatted(element, key, versionId, versionId.equals("latest"), element);
  }

  private List<String> listDeletedVersionIds() {
    return listElements(requests.getLast(), "VersionId");
  }

  private static List<String> listElements(MockRequest request, String elementName) {
    return Pattern.compile("<" + elementName + ">([^<]+)")
        .matcher(request.body())
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      requests.add(
          new MockRequest(
              exchange.getRequestMethod() + " " + exchange.getRequestURI(),
              exchange.getRequestHeaders(),
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)));
      LockSupport.parkNanos(
          TimeUnit.MILLISECONDS.toNanos(
              delayPerKeyMs * listElements(requests.getLast(), "Key").size()));
      MockResponse response = responses.remove();
      response.headers().forEach(exchange.getResponseHeaders()::set);
      exchange.sendResponseHeaders(response.statusCode(), 0);
      exchange.getResponseBody().write(response.body().getBytes(StandardCharsets.UTF_8));
    }
  }
}
