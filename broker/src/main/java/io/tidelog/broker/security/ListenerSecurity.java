package io.tidelog.broker.security;

import io.tidelog.broker.network.ListenerDefinition;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.apache.kafka.common.security.auth.SecurityProtocol;

/**
 * What the clients of one listener must present.
 *
 * @param settings the broker's settings, with this listener's overrides applied
 */
record ListenerSecurity(
    ListenerDefinition listener,
    Settings settings,
    SecurityProtocol protocol,
    boolean requiresCertificate) {
  static List<ListenerSecurity> listListeners(Settings brokerSettings) {
    Map<String, String> overrideEntries = brokerSettings.findEntries(ListenerOverride.KEY_PREFIX);
    var unusedKeys = new TreeSet<>(overrideEntries.keySet());
    List<ListenerSecurity> listeners = new ArrayList<>();
    for (ListenerDefinition listener : ListenerDefinition.listListeners(brokerSettings)) {
      // As in Kafka, a SASL_SSL listener requires a certificate only through its own setting.
      Settings settings =
          listener.protocol() == SecurityProtocol.SASL_SSL
              ? brokerSettings.withValue(SecuritySettings.TLS_CLIENT_TRUST_FILE, "")
              : brokerSettings;
      for (Map.Entry<String, String> entry : overrideEntries.entrySet()) {
        ListenerOverride override = ListenerOverride.parseKey(entry.getKey());
        if (override != null && override.appliesTo(listener)) {
          settings = settings.withValue(override.setting(), entry.getValue());
          unusedKeys.remove(entry.getKey());
        }
      }
      listeners.add(resolveSecurity(settings, listener));
    }
    if (!unusedKeys.isEmpty()) {
      throw new ConfigurationException(
          unusedKeys.first() + " names a listener that is neither DEFAULT nor in kafka.listeners");
    }
    return listeners;
  }

  boolean usesTls() {
    return usesTls(protocol);
  }

  private static boolean usesTls(SecurityProtocol protocol) {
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
          listener, settings, configured, hasTrustFile && usesTls(configured));
    }
    boolean usesTls =
        hasTrustFile
            || !settings.getValue(SecuritySettings.TLS_CERTIFICATE_FILE).isEmpty()
            || !settings.getValue(SecuritySettings.TLS_KEY_FILE).isEmpty();
    boolean usesSasl = !settings.getValue(SecuritySettings.SASL_MECHANISMS).isEmpty();
    return new ListenerSecurity(
        listener,
        settings,
        SecurityProtocol.forName((usesSasl ? "SASL_" : "") + (usesTls ? "SSL" : "PLAINTEXT")),
        hasTrustFile);
  }
}
