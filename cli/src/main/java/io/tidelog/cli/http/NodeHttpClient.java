package io.tidelog.cli.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;

/** Reads the health and metrics endpoints of nodes. */
public final class NodeHttpClient {
  /** The outcome of a health check. A refused connection is NOT_READY. */
  public enum Health {
    READY,
    NOT_READY,
    NO_ANSWER
  }

  private static final int TIMEOUT_MS = 2000;

  private NodeHttpClient() {}

  public static Health checkHealth(Address address) {
    try {
      fetchText(address, "/health");
      return Health.READY;
    } catch (SocketTimeoutException e) {
      return Health.NO_ANSWER;
    } catch (IOException e) {
      return Health.NOT_READY;
    }
  }

  /** Returns the body of a successful GET request. */
  @CanIgnoreReturnValue
  public static String fetchText(Address address, String path) throws IOException {
    var connection =
        (HttpURLConnection)
            URI.create("http://" + address + path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    try (InputStream body = connection.getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
