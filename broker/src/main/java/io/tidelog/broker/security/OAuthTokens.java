package io.tidelog.broker.security;

import static java.util.Objects.requireNonNullElse;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javax.security.auth.callback.Callback;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.internals.BrokerSecurityConfigs;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.authenticator.SaslInternalConfigs;
import org.apache.kafka.common.security.oauthbearer.BrokerJwtValidator;
import org.apache.kafka.common.security.oauthbearer.JwtValidatorException;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerToken;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallback;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslServer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * SASL OAUTHBEARER (RFC 7628) with signed JSON web tokens, through Kafka's classes. Thread-safe.
 */
final class OAuthTokens implements AutoCloseable {
  static final String MECHANISM = OAuthBearerLoginModule.OAUTHBEARER_MECHANISM;

  private final BrokerJwtValidator validator = new BrokerJwtValidator();
  private final Predicate<String> isReservedName;

  OAuthTokens(Settings settings) {
    isReservedName = SecuritySettings.createReservedNameTest(settings);
    for (Setting<String> setting :
        List.of(
            SecuritySettings.OAUTH_JWKS_URL,
            SecuritySettings.OAUTH_AUDIENCE,
            SecuritySettings.OAUTH_ISSUER)) {
      if (settings.getValue(setting).isEmpty()) {
        throw new ConfigurationException("The mechanism OAUTHBEARER needs " + setting.key());
      }
    }
    String url = settings.getValue(SecuritySettings.OAUTH_JWKS_URL);
    // Kafka's classes read only the URLs that the operator has listed in this property.
    System.setProperty(BrokerSecurityConfigs.ALLOWED_SASL_OAUTHBEARER_URLS_CONFIG, url);
    try {
      validator.configure(
          new ConfigDef()
              .withClientSaslSupport()
              .parse(
                  Map.of(
                      SaslConfigs.SASL_OAUTHBEARER_JWKS_ENDPOINT_URL, url,
                      SaslConfigs.SASL_OAUTHBEARER_EXPECTED_AUDIENCE,
                          settings.getValue(SecuritySettings.OAUTH_AUDIENCE),
                      SaslConfigs.SASL_OAUTHBEARER_EXPECTED_ISSUER,
                          settings.getValue(SecuritySettings.OAUTH_ISSUER),
                      SaslConfigs.SASL_OAUTHBEARER_SUB_CLAIM_NAME,
                          settings.getValue(SecuritySettings.OAUTH_USER_CLAIM))),
          MECHANISM,
          List.of(
              new AppConfigurationEntry(
                  OAuthBearerLoginModule.class.getName(),
                  AppConfigurationEntry.LoginModuleControlFlag.REQUIRED,
                  Map.of())));
    } catch (KafkaException e) {
      throw new ConfigurationException(
          "Cannot load the keys of "
              + SecuritySettings.OAUTH_JWKS_URL.key()
              + ": "
              + requireNonNullElse(e.getCause(), e));
    }
  }

  SaslMechanism createServer() {
    var server = new OAuthBearerSaslServer(new TokenCallbackHandler());
    return new SaslMechanism() {
      @Override
      public byte[] evaluateToken(byte[] token) throws SaslException {
        return server.evaluateResponse(token);
      }

      @Override
      public @Nullable String getAuthenticatedUser() {
        return server.isComplete() ? server.getAuthorizationID() : null;
      }

      @Override
      public long getExpirationTimeMs() {
        return (Long)
            server.getNegotiatedProperty(
                SaslInternalConfigs.CREDENTIAL_LIFETIME_MS_SASL_NEGOTIATED_PROPERTY_KEY);
      }
    };
  }

  @Override
  public void close() {
    Utils.closeQuietly(validator, "JWT validator");
  }

  /** Kafka's own handler logs each refused token. */
  private final class TokenCallbackHandler implements AuthenticateCallbackHandler {
    @Override
    public void handle(Callback[] callbacks) {
      if (callbacks[0] instanceof OAuthBearerValidatorCallback callback) {
        try {
          OAuthBearerToken token = validator.validate(callback.tokenValue());
          if (isReservedName.test(token.principalName())) {
            throw new JwtValidatorException("The user needs kafka.admin.password");
          }
          callback.token(token);
        } catch (JwtValidatorException e) {
          callback.error("invalid_token", null, null);
        }
      }
    }

    @Override
    public void configure(
        Map<String, ?> configs, String mechanism, List<AppConfigurationEntry> entries) {}

    @Override
    public void close() {}
  }
}
