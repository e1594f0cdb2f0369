package io.tidelog.rpc;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.io.File;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Derives TLS contexts from the settings, and refuses unsafe combinations. */
final class RpcSecurity {
  private RpcSecurity() {}

  /** Returns null if TLS is off. The context verifies the server's host name. */
  static @Nullable SslContext createClientContext(Settings settings) {
    String trustFile = settings.getValue(RpcSettings.TLS_TRUST_FILE);
    try {
      return trustFile.isEmpty()
          ? null
          : SslContextBuilder.forClient()
              .trustManager(new File(trustFile))
              .endpointIdentificationAlgorithm("HTTPS")
              .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException("Cannot load rpc.tls.trust.file: " + e.getMessage());
    }
  }

  /** Returns null if TLS is off. */
  static @Nullable SslContext createServerContext(Settings settings) {
    String certificateFile = settings.getValue(RpcSettings.TLS_CERTIFICATE_FILE);
    String keyFile = settings.getValue(RpcSettings.TLS_KEY_FILE);
    boolean tlsEnabled = !settings.getValue(RpcSettings.TLS_TRUST_FILE).isEmpty();
    if (certificateFile.isEmpty() == tlsEnabled || keyFile.isEmpty() == tlsEnabled) {
      throw new ConfigurationException(
          "Set all or none of rpc.tls.trust.file, rpc.tls.certificate.file and rpc.tls.key.file");
    }
    return TlsContexts.loadServerContext(
        settings, RpcSettings.TLS_CERTIFICATE_FILE, RpcSettings.TLS_KEY_FILE);
  }

  static void verifyListenerIsProtected(Settings settings) {
    String host = settings.getValue(NodeSettings.BIND_HOST);
    if (Transport.isBeyondLoopback(host)
        && settings.getValue(RpcSettings.CLUSTER_SECRET).isEmpty()
        && !settings.getValue(RpcSettings.ALLOW_UNAUTHENTICATED)) {
      throw new ConfigurationException(
          "bind.host="
              + host
              + " exposes RPC beyond the loopback interface. Set cluster.secret, or rpc.allow.unauthenticated=true on a trusted network");
    }
  }
}
