package io.tidelog.emulator.object;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Each documented error fails each kind of request, and describes the object's state only if that
 * request tests this state.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class S3ErrorCodeTest {
  private static final ByteArrayBody BODY = new ByteArrayBody(new byte[10]);
  private static final Map<Kind, String> ERROR_CODE_BY_OBJECT_STATE =
      Map.of(
          Kind.NOT_FOUND,
          "NoSuchKey",
          Kind.ALREADY_EXISTS,
          "PreconditionFailed",
          Kind.INVALID_RANGE,
          "InvalidRange");

  private static final String ACCOUNT_ID = "111122223333";

  private final Set<String> receivedOwners = ConcurrentHashMap.newKeySet();
  private HttpServer server;
  private ObjectStore store;
  private volatile int statusCode;
  private volatile String errorCode;

  @BeforeAll
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::sendError);
    server.start();
    store =
        new S3ObjectStore(
            new Settings(
                Map.of(
                    "object.endpoints",
                    "http://127.0.0.1:" + server.getAddress().getPort(),
                    "object.bucket.owner",
                    ACCOUNT_ID,
                    "object.region",
                    "us-east-1",
                    "object.access.key",
                    "test-access",
                    "object.secret.key",
                    "test-secret-0123456789")),
            "test",
            4);
  }

  @AfterAll
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/s3-error-codes.csv")
  void classifiesTheErrorForEachRequest(int statusCode, String errorCode) {
    this.statusCode = statusCode;
    this.errorCode = errorCode;

    assertFailure(store.putObject("a", BODY));
    assertFailure(store.putObjectIfAbsent("a", BODY), Kind.ALREADY_EXISTS);
    assertFailure(store.replaceObject("a", BODY, "tag"), Kind.ALREADY_EXISTS, Kind.NOT_FOUND);
    assertFailure(store.readRange("a", 0, 1), Kind.NOT_FOUND, Kind.INVALID_RANGE);
    assertFailure(store.readEntityTag("a"), Kind.NOT_FOUND, Kind.INVALID_RANGE);
    assertFailure(store.listObjects("a", null));
    assertFailure(store.deleteObjects(List.of("a")));
  }

  @Test
  void namesTheBucketOwnerInEachRequest() {
    classifiesTheErrorForEachRequest(403, "AccessDenied");

    assertEquals(Set.of(ACCOUNT_ID), receivedOwners);
  }

  private void assertFailure(CompletableFuture<?> request, Kind... testedStates) {
    var failure =
        (ObjectStoreException) assertThrows(CompletionException.class, request::join).getCause();
    ERROR_CODE_BY_OBJECT_STATE.forEach(
        (state, code) ->
            assertEquals(
                code.equals(errorCode) && List.of(testedStates).contains(state),
                failure.getKind() == state,
                "kind=" + failure.getKind() + ": " + failure.getMessage()));
  }

  private void sendError(HttpExchange exchange) throws IOException {
    try (exchange) {
      String header = "x-amz-expected-bucket-owner";
      receivedOwners.add(
          exchange.getRequestHeaders().getFirst("Authorization").contains(header)
              ? String.valueOf(exchange.getRequestHeaders().getFirst(header))
              : "unsigned");
      exchange.getRequestBody().readAllBytes();
      byte[] body =
          ("<Error><Code>" + errorCode + "</Code></Error>").getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Connection", "close");
      boolean hasBody = statusCode != 304;
      exchange.sendResponseHeaders(statusCode, hasBody ? body.length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(body);
      }
    }
  }
}
