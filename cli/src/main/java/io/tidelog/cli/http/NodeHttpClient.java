package io.tidelog.cli.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.config.HttpSettings;
import io.tidelog.common.Address;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcSettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;

/** Reads the health and metrics endpoints of the node with {@code settings} at {@code address}. */
public record NodeHttpClient(Settings settings, Address address) {
  private static final int TIMEOUT_MS = 2000;

  /** The outcome of a health check. A refused connection is NOT_READY. */
  public enum Health {
    READY,
    NOT_READY,
    NO_ANSWER
  }

  public Health checkHealth() {
    try {
      fetchText(HttpEndpoint.HEALTH_PATH);
      return Health.READY;
    } catch (SocketTimeoutException e) {
      return Health.NO_ANSWER;
    } catch (IOException e) {
      return Health.NOT_READY;
    }
  }

  public MetricSamples scrapeMetrics() throws IOException {
    return MetricSamples.parseSamples(fetchText(HttpEndpoint.METRICS_PATH));
  }

  @CanIgnoreReturnValue
  private String fetchText(String path) throws IOException {
    var connection =
        (HttpURLConnection)
            URI.create(HttpSettings.formatUrl(settings, address, path))
                .toURL()
                .openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(
          TrustFiles.createContext(
                  Path.of(settings.getValue(RpcSettings.TLS_TRUST_FILE)),
                  "With http.tls.enabled=true, rpc.tls.trust.file")
              .getSocketFactory());
    }
    connection.setRequestProperty(
        "Authorization", "Bearer " + settings.getValue(HttpSettings.READ_TOKEN));
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    try (InputStream body = connection.getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
