package io.tidelog.emulator.object;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * The head of a path-style S3 request.
 *
 * @param path the decoded path, {@code /bucket} or {@code /bucket/key}
 */
record S3Request(
    String method, String path, Map<String, List<String>> parameters, HttpHeaders headers) {
  static final int MAX_KEY_BYTES = 1024;

  static S3Request parseRequest(HttpRequest request) {
    if (request.decoderResult().isFailure() || !request.uri().startsWith("/")) {
      throw new S3Error(
          400, "BadRequest", "The HTTP request is malformed or its head is too large");
    }
    try {
      var uri = new QueryStringDecoder(request.uri());
      return new S3Request(
          request.method().name(), uri.path(), uri.parameters(), request.headers());
    } catch (IllegalArgumentException e) {
      throw new S3Error(400, "InvalidURI", "The URI has an invalid percent-encoding");
    }
  }

  String getBucket() {
    return path.split("/", 3)[1];
  }

  /** Returns the object key, which is empty in a request for the bucket. */
  String getKey() {
    String[] parts = path.split("/", 3);
    String key = parts.length < 3 ? "" : parts[2];
    if (key.getBytes(StandardCharsets.UTF_8).length > MAX_KEY_BYTES) {
      throw new S3Error(400, "KeyTooLongError", "The key exceeds " + MAX_KEY_BYTES + " bytes");
    }
    return key;
  }

  String getParameter(String name, String defaultValue) {
    return parameters.getOrDefault(name, List.of(defaultValue)).getFirst();
  }

  /** Returns the header's value, which is empty if the header is absent. */
  String getHeader(String name) {
    return headers.get(name, "");
  }

  static long parseCount(String name, String text) {
    if (!text.matches("[0-9]{1,18}")) {
      throw new S3Error(400, "InvalidArgument", name + " must be a non-negative integer");
    }
    return Long.parseLong(text);
  }
}
