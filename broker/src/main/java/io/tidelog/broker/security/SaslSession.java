package io.tidelog.broker.security;

import static java.util.Objects.requireNonNull;

import java.security.InvalidKeyException;
import java.util.List;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * The SASL negotiation of one connection. Nothing that the client sent is logged. A connection has
 * one request in progress, which serializes the calls.
 */
final class SaslSession {
  private final List<String> mechanisms;
  private final Credentials credentials;
  private @Nullable SaslMechanism server;
  private boolean rawTokens;
  private @Nullable String failure;

  SaslSession(List<String> mechanisms, Credentials credentials) {
    this.mechanisms = mechanisms;
    this.credentials = credentials;
  }

  /** Returns whether a request of the API may come next. */
  boolean expectsApi(short apiId) {
    return server == null
        ? apiId == ApiKeys.API_VERSIONS.id || apiId == ApiKeys.SASL_HANDSHAKE.id
        : apiId == ApiKeys.SASL_AUTHENTICATE.id;
  }

  /** After version 0 of SaslHandshake, tokens have a size field but no Kafka header. */
  boolean expectsRawToken() {
    return rawTokens;
  }

  /** Returns why the connection must be closed after the latest response. */
  @Nullable String getFailure() {
    return failure;
  }

  @Nullable KafkaPrincipal getPrincipal() {
    String user = server == null ? null : server.getAuthenticatedUser();
    return user == null ? null : new KafkaPrincipal(KafkaPrincipal.USER_TYPE, user);
  }

  SaslHandshakeResponseData selectMechanism(SaslHandshakeRequest request) {
    var response = new SaslHandshakeResponseData().setMechanisms(mechanisms);
    if (!mechanisms.contains(request.data().mechanism())) {
      failure = "its SASL mechanism is not in " + SecuritySettings.SASL_MECHANISMS.key();
      return response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code());
    }
    server = credentials.createServer(request.data().mechanism());
    rawTokens = request.version() == 0;
    return response;
  }

  byte[] evaluateToken(byte[] token) {
    try {
      return requireNonNull(server).evaluateToken(token);
    } catch (SaslException | InvalidKeyException | RuntimeException | StackOverflowError e) {
      // Kafka parses tokens with recursive patterns, and its exceptions may quote the token.
      failure = "its SASL credentials are invalid";
      throw new SaslAuthenticationException("Authentication failed: invalid user name or password");
    }
  }
}
