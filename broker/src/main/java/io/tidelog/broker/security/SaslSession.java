package io.tidelog.broker.security;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.network.KafkaRequest;
import java.security.InvalidKeyException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.errors.IllegalSaslStateException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * The SASL negotiations of one connection: the first, and each re-authentication (KIP-368). Nothing
 * that the client sent is logged. A connection has one request in progress, which serializes the
 * calls.
 */
final class SaslSession {
  /** Limits the rate at which one connection after another can guess passwords. */
  static final long FAILURE_DELAY_MS = 100;

  /**
   * What the sessions of a broker share.
   *
   * @param maxLifetimeMs 0 if a session expires only with its token
   */
  record Configuration(
      List<String> mechanisms, Function<String, SaslMechanism> serverFactory, long maxLifetimeMs) {}

  /** Closes the connection after a delay. */
  @FunctionalInterface
  interface CloseTimer {
    void scheduleClose(long delayMs, String reason);
  }

  private final Configuration configuration;
  private final CloseTimer closeTimer;
  private @Nullable SaslMechanism server;
  private @Nullable KafkaPrincipal principal;
  private boolean rawTokens;
  private @Nullable String failure;
  private volatile @Nullable String refusedUser;
  private long lifetimeMs;
  private volatile OptionalLong expiryTimeNs = OptionalLong.empty();
  private volatile BooleanSupplier revocationCheck = () -> false;

  SaslSession(Configuration configuration, CloseTimer closeTimer) {
    this.configuration = configuration;
    this.closeTimer = closeTimer;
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

  /** Returns the existing user whose credentials were refused, if any. Thread-safe. */
  @Nullable String getRefusedUser() {
    return refusedUser;
  }

  @Nullable KafkaPrincipal getPrincipal() {
    return principal;
  }

  /** Returns whether the last accepted credential was changed or deleted. Thread-safe. */
  boolean isCredentialRevoked() {
    return revocationCheck.getAsBoolean();
  }

  /** Returns whether the last authentication's lifetime has passed. Thread-safe. */
  boolean isExpired() {
    OptionalLong timeNs = expiryTimeNs;
    return timeNs.isPresent() && System.nanoTime() - timeNs.getAsLong() >= 0;
  }

  /** Answers a SaslHandshake or SaslAuthenticate request that {@link #expectsApi} allows. */
  ApiMessage answerRequest(AbstractRequest request) {
    if (request instanceof SaslHandshakeRequest handshake) {
      return selectMechanism(handshake);
    }
    byte[] challenge = evaluateToken(((SaslAuthenticateRequest) request).data().authBytes());
    return new SaslAuthenticateResponseData()
        .setAuthBytes(challenge)
        .setSessionLifetimeMs(lifetimeMs);
  }

  /** Answers a SASL request of a connection that has authenticated. */
  CompletableFuture<ApiMessage> reauthenticateClient(KafkaRequest request) {
    if (failure != null || rawTokens || !expectsApi(request.body().apiKey().id)) {
      throw new IllegalSaslStateException(
          "The request is not the next step of a re-authentication");
    }
    try {
      return CompletableFuture.completedFuture(answerRequest(request.body()));
    } finally {
      if (failure != null) {
        closeTimer.scheduleClose(FAILURE_DELAY_MS, failure);
      }
    }
  }

  private SaslHandshakeResponseData selectMechanism(SaslHandshakeRequest request) {
    List<String> mechanisms = configuration.mechanisms();
    var response = new SaslHandshakeResponseData().setMechanisms(mechanisms);
    if (!mechanisms.contains(request.data().mechanism())) {
      failure = "its SASL mechanism is not in " + SecuritySettings.SASL_MECHANISMS.key();
      return response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code());
    }
    server = configuration.serverFactory().apply(request.data().mechanism());
    rawTokens = request.version() == 0;
    return response;
  }

  byte[] evaluateToken(byte[] token) {
    try {
      SaslMechanism current = requireNonNull(server);
      byte[] challenge = current.evaluateToken(token);
      String user = current.getAuthenticatedUser();
      if (user != null) {
        startSession(
            new KafkaPrincipal(KafkaPrincipal.USER_TYPE, user), current.getExpirationTimeMs());
      }
      return challenge;
    } catch (SaslException | InvalidKeyException | RuntimeException | StackOverflowError e) {
      // Kafka parses tokens with recursive patterns, and its exceptions may quote the token.
      failure = "its SASL credentials are invalid";
      refusedUser = server == null ? null : server.getClaimedUser();
      throw new SaslAuthenticationException("Authentication failed: invalid user name or password");
    }
  }

  private void startSession(KafkaPrincipal authenticated, long expirationTimeMs)
      throws SaslException {
    if (principal != null && !principal.equals(authenticated)) {
      throw new SaslException("A re-authentication may not change the principal");
    }
    principal = authenticated;
    revocationCheck = requireNonNull(server).createRevocationCheck();
    server = null;
    if (configuration.maxLifetimeMs() > 0 || expirationTimeMs != Long.MAX_VALUE) {
      long maxLifetimeMs =
          configuration.maxLifetimeMs() > 0 ? configuration.maxLifetimeMs() : Integer.MAX_VALUE;
      // The validator accepts a token that has just expired, and a lifetime of 0 means no limit.
      long remainingMs =
          Math.clamp(expirationTimeMs - System.currentTimeMillis(), 0, maxLifetimeMs);
      lifetimeMs = Math.max(1, remainingMs);
      expiryTimeNs =
          OptionalLong.of(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(remainingMs));
    }
  }
}
