package io.tidelog.cli.console;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.http.AccessPolicy;
import io.tidelog.cli.http.HttpException;
import io.tidelog.cli.http.HttpResponses;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Serves the console's page and its JSON API. Thread-safe. */
public final class ConsoleHandler implements HttpHandler {
  private static final int MAX_BODY_SIZE_BYTES = 4096;
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
  private static final Map<String, String> CONTENT_TYPE_BY_EXTENSION =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "svg",
          "image/svg+xml");

  private record DrainRequest(int brokerId) {}

  private record MoveRequest(String topic, int partition, int brokerId) {}

  private final ObjectMapper json =
      new ObjectMapper()
          .enable(
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);
  private final AccessPolicy accessPolicy;
  private final ConsoleBackend backend;
  private final OverviewSampler overviewSampler;
  private final OffsetSampler offsetSampler;

  public ConsoleHandler(Settings settings, ConsoleBackend backend) {
    accessPolicy = new AccessPolicy(settings);
    this.backend = backend;
    overviewSampler = new OverviewSampler(backend, InstantSource.system());
    offsetSampler = new OffsetSampler(backend, InstantSource.system());
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    String path = exchange.getRequestURI().getPath();
    try {
      if (path.startsWith("/api/")) {
        HttpResponses.sendBytes(
            exchange,
            200,
            "application/json",
            json.writeValueAsBytes(callApi(exchange, exchange.getRequestMethod() + " " + path)));
      } else {
        sendFile(exchange, path.equals("/") ? "index.html" : path.substring(1));
      }
    } catch (OperationException e) {
      throw new HttpException(409, String.valueOf(e.getMessage()));
    }
  }

  private Object callApi(HttpExchange exchange, String route) throws IOException {
    if (exchange.getRequestMethod().equals("GET")) {
      accessPolicy.requireReader(exchange);
    } else {
      accessPolicy.requireOperator(exchange);
    }
    return switch (route) {
      case "GET /api/overview" -> overviewSampler.getOverview();
      case "GET /api/offsets" -> offsetSampler.getSummary();
      case "GET /api/partitions" ->
          offsetSampler.listPartitions(
              getParameter(exchange, "topic", ".+"),
              Integer.parseInt(getParameter(exchange, "start", "\\d{1,9}")));
      case "GET /api/session" -> {
        accessPolicy.requireToken(exchange);
        yield Map.of();
      }
      case "POST /api/drain" -> {
        DrainRequest request = readBody(exchange, DrainRequest.class);
        backend.requestDrain(request.brokerId());
        yield request;
      }
      case "POST /api/move" -> {
        MoveRequest request = readBody(exchange, MoveRequest.class);
        backend.requestMove(request.topic(), request.partition(), request.brokerId());
        yield request;
      }
      default -> throw new HttpException(404, "The API has no such method and path.");
    };
  }

  private static String getParameter(HttpExchange exchange, String name, String pattern) {
    return new QueryStringDecoder(exchange.getRequestURI())
        .parameters().getOrDefault(name, List.of()).stream()
            .filter(value -> value.matches(pattern))
            .findFirst()
            .orElseThrow(
                () ->
                    new HttpException(
                        400, "The query parameter " + name + " is missing or invalid."));
  }

  private <T> T readBody(HttpExchange exchange, Class<T> type) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_SIZE_BYTES + 1);
    if (body.length > MAX_BODY_SIZE_BYTES) {
      throw new HttpException(413, "The body exceeds " + MAX_BODY_SIZE_BYTES + " bytes.");
    }
    try {
      return Optional.ofNullable(json.readValue(body, type))
          .orElseThrow(() -> new HttpException(400, "Invalid body: expected a JSON object."));
    } catch (JsonProcessingException e) {
      throw new HttpException(400, "Invalid body: " + e.getOriginalMessage());
    }
  }

  private static void sendFile(HttpExchange exchange, String name) throws IOException {
    String contentType = CONTENT_TYPE_BY_EXTENSION.get(name.replaceFirst("^[a-z]+\\.", ""));
    try (InputStream content =
        contentType == null ? null : ConsoleHandler.class.getResourceAsStream(name)) {
      if (contentType == null || content == null) {
        throw new HttpException(404, "There is no such page.");
      }
      HttpResponses.sendBytes(exchange, 200, contentType, content.readAllBytes());
    }
  }
}
