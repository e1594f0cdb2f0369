package io.tidelog.cli.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.zip.GZIPOutputStream;

/** A complete HTTP response. */
public record WebResponse(int status, String contentType, byte[] body, boolean isCompressed) {
  public WebResponse(int status, String contentType, byte[] body) {
    this(status, contentType, body, false);
  }

  WebResponse compressBody() throws IOException {
    var output = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(output)) {
      gzip.write(body);
    }
    return new WebResponse(status, contentType, output.toByteArray(), true);
  }

  public static WebResponse ofText(int status, String text) {
    return new WebResponse(
        status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
