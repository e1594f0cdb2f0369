package io.tidelog.broker.security;

import io.tidelog.broker.network.ListenerDefinition;
import io.tidelog.common.settings.Settings;
import java.util.List;
import org.apache.kafka.common.security.auth.SecurityProtocol;

/** What the clients of one listener must present. */
record ListenerSecurity(
    ListenerDefinition listener, SecurityProtocol protocol, boolean requiresCertificate) {
  static List<ListenerSecurity> listListeners(Settings settings) {
    return ListenerDefinition.listListeners(settings).stream()
        .map(listener -> resolveSecurity(settings, listener))
        .toList();
  }

  boolean usesTls() {
    return protocol == SecurityProtocol.SSL || protocol == SecurityProtocol.SASL_SSL;
  }

  boolean usesSasl() {
    return protocol == SecurityProtocol.SASL_PLAINTEXT || protocol == SecurityProtocol.SASL_SSL;
  }

  boolean authenticatesClients() {
    return requiresCertificate || usesSasl();
  }

  private static ListenerSecurity resolveSecurity(Settings settings, ListenerDefinition listener) {
    boolean hasTrustFile = !settings.getValue(SecuritySettings.TLS_CLIENT_TRUST_FILE).isEmpty();
    SecurityProtocol configured = listener.protocol();
    if (configured != null) {
      return new ListenerSecurity(
          listener, configured, hasTrustFile && configured == SecurityProtocol.SSL);
    }
    boolean usesTls =
        hasTrustFile
            || !settings.getValue(SecuritySettings.TLS_CERTIFICATE_FILE).isEmpty()
            || !settings.getValue(SecuritySettings.TLS_KEY_FILE).isEmpty();
    boolean usesSasl = !settings.getValue(SecuritySettings.SASL_MECHANISMS).isEmpty();
    return new ListenerSecurity(
        listener,
        SecurityProtocol.forName((usesSasl ? "SASL_" : "") + (usesTls ? "SSL" : "PLAINTEXT")),
        hasTrustFile);
  }
}
