package io.tidelog.rpc;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives secrets and TLS contexts from the settings, and refuses unsafe combinations. */
final class RpcSecurity {
  private RpcSecurity() {}

  /** Returns the secrets of which a peer must know one. */
  static List<String> listSecrets(Settings settings) {
    String secret = settings.getValue(RpcSettings.CLUSTER_SECRET);
    String previousSecret = settings.getValue(RpcSettings.PREVIOUS_CLUSTER_SECRET);
    if (previousSecret.isEmpty()) {
      return List.of(secret);
    }
    if (secret.isEmpty()) {
      throw new ConfigurationException("Setting cluster.previous.secret needs a cluster.secret");
    }
    return List.of(secret, previousSecret);
  }

  /** Returns null if TLS is off. */
  static @Nullable ReloadingTlsContext createServerContext(Settings settings) {
    String certificateFile = settings.getValue(RpcSettings.TLS_CERTIFICATE_FILE);
    String keyFile = settings.getValue(RpcSettings.TLS_KEY_FILE);
    boolean tlsEnabled = isTlsEnabled(settings);
    if (certificateFile.isEmpty() == tlsEnabled || keyFile.isEmpty() == tlsEnabled) {
      throw new ConfigurationException(
          "Set all or none of rpc.tls.trust.file, rpc.tls.certificate.file and rpc.tls.key.file");
    }
    return TlsContexts.loadServerContext(
        settings, RpcSettings.TLS_CERTIFICATE_FILE, RpcSettings.TLS_KEY_FILE);
  }

  static void verifyListenerIsProtected(Settings settings) {
    String host = settings.getValue(NodeSettings.BIND_HOST);
    if (!Transport.isBeyondLoopback(host)) {
      return;
    }
    if (settings.getValue(RpcSettings.CLUSTER_SECRET).isEmpty()
        && !settings.getValue(RpcSettings.ALLOW_UNAUTHENTICATED)) {
      throw new ConfigurationException(
          "bind.host="
              + host
              + " exposes RPC beyond the loopback interface. Set cluster.secret, or rpc.allow.unauthenticated=true on a trusted network");
    }
    if (!isTlsEnabled(settings)) {
      EncryptionPolicy.requireUnencryptedAllowed(
          settings,
          "RPC on bind.host=" + host,
          "Set rpc.tls.trust.file, rpc.tls.certificate.file and rpc.tls.key.file");
    }
  }

  static void verifyConnectionIsProtected(Settings settings, InetSocketAddress address) {
    if (!isTlsEnabled(settings)
        && !address.isUnresolved()
        && !address.getAddress().isLoopbackAddress()) {
      EncryptionPolicy.requireUnencryptedAllowed(settings, "RPC", "Set rpc.tls.trust.file");
    }
  }

  private static boolean isTlsEnabled(Settings settings) {
    return !settings.getValue(RpcSettings.TLS_TRUST_FILE).isEmpty();
  }
}
