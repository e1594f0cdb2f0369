package io.tidelog.cli.http;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcSettings;
import java.io.File;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** Loads the PEM files of RPC for the JDK's HTTP server and client. */
final class HttpTls {
  private HttpTls() {}

  static SSLContext createServerContext(Settings settings) {
    return buildContext(
        () ->
            SslContextBuilder.forServer(
                new File(settings.getValue(RpcSettings.TLS_CERTIFICATE_FILE)),
                new File(settings.getValue(RpcSettings.TLS_KEY_FILE))));
  }

  static SSLContext createClientContext(Settings settings) {
    return buildContext(
        () ->
            SslContextBuilder.forClient()
                .trustManager(new File(settings.getValue(RpcSettings.TLS_TRUST_FILE))));
  }

  private static SSLContext buildContext(Supplier<SslContextBuilder> createBuilder) {
    try {
      return ((JdkSslContext) createBuilder.get().sslProvider(SslProvider.JDK).build()).context();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "http.tls.enabled=true needs valid rpc.tls files: " + e.getMessage());
    }
  }
}
