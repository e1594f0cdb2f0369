package io.tidelog.broker.security;

import io.tidelog.broker.network.ListenerDefinition;
import io.tidelog.common.settings.Setting;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A key of the form {@code kafka.listener.name.NAME.SUFFIX}, which replaces the setting {@code
 * kafka.SUFFIX} on one listener.
 *
 * @param listenerName in upper case
 */
public record ListenerOverride(String listenerName, Setting<?> setting) {
  public static final String KEY_PREFIX = "kafka.listener.name.";

  private static final List<Setting<?>> SETTINGS =
      List.of(
          SecuritySettings.TLS_CERTIFICATE_FILE,
          SecuritySettings.TLS_KEY_FILE,
          SecuritySettings.TLS_CLIENT_TRUST_FILE,
          SecuritySettings.TLS_CLIENT_CRL_FILE,
          SecuritySettings.TLS_PRINCIPAL_RULES,
          SecuritySettings.SASL_MECHANISMS,
          SecuritySettings.OAUTH_JWKS_URL,
          SecuritySettings.OAUTH_AUDIENCE,
          SecuritySettings.OAUTH_ISSUER,
          SecuritySettings.OAUTH_USER_CLAIM,
          SecuritySettings.MAX_SESSION_MS);

  /** Returns null unless {@code key} names a listener and a setting that it can override. */
  public static @Nullable ListenerOverride parseKey(String key) {
    if (key.startsWith(KEY_PREFIX)) {
      String remainder = key.substring(KEY_PREFIX.length());
      for (Setting<?> setting : SETTINGS) {
        String suffix = setting.key().substring("kafka".length());
        if (remainder.endsWith(suffix)) {
          String name = remainder.substring(0, remainder.length() - suffix.length());
          return new ListenerOverride(name.toUpperCase(Locale.ROOT), setting);
        }
      }
    }
    return null;
  }

  /** A key from the environment has a period for each underscore of the listener's name. */
  boolean appliesTo(ListenerDefinition listener) {
    return listener.name().replace('_', '.').equals(listenerName.replace('_', '.'));
  }
}
