package io.tidelog.cli.http;

import java.nio.charset.StandardCharsets;

/** A complete HTTP response. */
public record WebResponse(int status, String contentType, byte[] body) {
  public static WebResponse ofText(int status, String text) {
    return new WebResponse(
        status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
