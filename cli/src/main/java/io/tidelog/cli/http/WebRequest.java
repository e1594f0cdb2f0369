package io.tidelog.cli.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;

/** A complete HTTP request, with its decoded path and query parameters. */
public record WebRequest(
    String method,
    String path,
    Map<String, List<String>> parameters,
    HttpHeaders headers,
    byte[] body,
    String remoteHost) {

  /** Returns the query parameter {@code name}, or throws unless it matches {@code pattern}. */
  public String getParameter(String name, String pattern) {
    return parameters.getOrDefault(name, List.of()).stream()
        .filter(value -> value.matches(pattern))
        .findFirst()
        .orElseThrow(
            () ->
                new HttpException(400, "The query parameter " + name + " is missing or invalid."));
  }
}
