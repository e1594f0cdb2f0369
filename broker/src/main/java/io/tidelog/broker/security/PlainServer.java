package io.tidelog.broker.security;

import java.util.function.BiPredicate;
import javax.security.auth.callback.NameCallback;
import org.apache.kafka.common.security.plain.PlainAuthenticateCallback;
import org.apache.kafka.common.security.plain.internals.PlainSaslServer;
import org.jspecify.annotations.Nullable;

/** SASL PLAIN (RFC 4616), through Kafka's server class. */
final class PlainServer implements SaslMechanism {
  private final PlainSaslServer server;

  /** {@code verifyPassword} gets the user's name and the password. */
  PlainServer(BiPredicate<String, String> verifyPassword) {
    server =
        new PlainSaslServer(
            callbacks -> {
              String user = ((NameCallback) callbacks[0]).getDefaultName();
              var check = (PlainAuthenticateCallback) callbacks[1];
              check.authenticated(verifyPassword.test(user, new String(check.password())));
            });
  }

  @Override
  public byte[] evaluateToken(byte[] token) {
    return server.evaluateResponse(token);
  }

  @Override
  public @Nullable String getAuthenticatedUser() {
    return server.isComplete() ? server.getAuthorizationID() : null;
  }
}
