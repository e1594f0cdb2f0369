package io.tidelog.broker.security;

import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.limits.FairExecutor;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.ConnectionGate;
import io.tidelog.broker.network.EncodingHandler;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.rpc.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.IllegalSaslStateException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.security.plain.internals.PlainSaslServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles authentication, authorization and quotas for one broker. Thread-safe. */
public final class BrokerSecurity implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BrokerSecurity.class);

  private final FairExecutor handshakeThreads = HandshakeExecutor.createSharedExecutor();
  private final Settings settings;
  private final PrometheusRegistry metrics;
  private final @Nullable SslContext tls;
  private final AccessControl access;
  private final Credentials credentials;
  private final Quotas quotas;

  /**
   * Throws ConfigurationException for unsafe or incomplete settings. Does not call {@code view}.
   */
  public BrokerSecurity(Settings settings, Supplier<ClusterView> view, PrometheusRegistry metrics) {
    this.settings = settings;
    this.metrics = metrics;
    tls = ChannelAuthenticator.createTlsContext(settings);
    verifySettings(settings, tls != null);
    access = new AccessControl(settings, view);
    credentials = new Credentials(settings, view);
    quotas = new Quotas(view, metrics);
  }

  public AccessControl getAccessControl() {
    return access;
  }

  /** Returns the listener's gate, or null if neither TLS nor SASL is on. Call it once. */
  public @Nullable ConnectionGate createGate(EncodingHandler apiVersions) {
    return tls == null && settings.getValue(SecuritySettings.SASL_MECHANISMS).isEmpty()
        ? null
        : new ChannelAuthenticator(
            settings, tls, credentials, apiVersions, handshakeThreads, metrics);
  }

  /** Returns whether a thread does not return from a step of a handshake. */
  public boolean isStalled(long nowNs) {
    return handshakeThreads.isStalled(nowNs);
  }

  /** {@code apiKey} is PRODUCE or FETCH. */
  public TrafficGuard createGuard(Connection connection, ApiKeys apiKey) {
    return new TrafficGuard(access, quotas, connection, apiKey);
  }

  /** Registers the APIs that administer ACLs, credentials and quotas. */
  public void registerHandlers(
      ApiRegistry registry, Supplier<ClusterView> view, ControllerAccess controller) {
    var store = new EntryStore(view, controller);
    var acls = new AclHandlers(access, store);
    registry.registerHandler(ApiKeys.DESCRIBE_ACLS, 1, 3, acls::describeAcls);
    registry.registerHandler(ApiKeys.CREATE_ACLS, 1, 3, acls::createAcls);
    registry.registerHandler(ApiKeys.DELETE_ACLS, 1, 3, acls::deleteAcls);
    var credentialHandlers = new CredentialHandlers(credentials, store);
    registry.registerHandler(
        ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS, 0, 0, credentialHandlers::describeCredentials);
    registry.registerHandler(
        ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, 0, 0, credentialHandlers::alterCredentials);
    var quotaHandlers = new QuotaHandlers(quotas, store);
    registry.registerHandler(ApiKeys.DESCRIBE_CLIENT_QUOTAS, 0, 1, quotaHandlers::describeQuotas);
    registry.registerHandler(ApiKeys.ALTER_CLIENT_QUOTAS, 0, 1, quotaHandlers::alterQuotas);
    // These arrive here only after SaslExchange has left the pipeline, or if SASL is off.
    ApiHandler refuseSasl =
        _ ->
            CompletableFuture.failedFuture(
                new IllegalSaslStateException(
                    "SASL is off, or this connection has already authenticated"));
    registry.registerHandler(ApiKeys.SASL_HANDSHAKE, 0, 1, refuseSasl);
    registry.registerHandler(ApiKeys.SASL_AUTHENTICATE, 0, 2, refuseSasl);
  }

  @Override
  public void close() {
    handshakeThreads.close();
    quotas.close();
  }

  private static void verifySettings(Settings settings, boolean tlsEnabled) {
    List<String> mechanisms = settings.getValue(SecuritySettings.SASL_MECHANISMS);
    if (SecuritySettings.hasAdminUser(settings) && mechanisms.isEmpty()) {
      throw new ConfigurationException(
          "kafka.admin.password has no effect without kafka.sasl.mechanisms; set both or neither");
    }
    String host = settings.getValue(NodeSettings.BIND_HOST);
    if (!Transport.isBeyondLoopback(host)) {
      return;
    }
    if (!SecuritySettings.isAuthenticationRequired(settings)
        && !settings.getValue(SecuritySettings.ALLOW_UNAUTHENTICATED)) {
      throw new ConfigurationException(
          "bind.host="
              + host
              + " exposes the Kafka port beyond the loopback interface. Set kafka.sasl.mechanisms or kafka.tls.client.trust.file, or kafka.allow.unauthenticated=true on a trusted network");
    }
    if (!tlsEnabled && mechanisms.contains(PlainSaslServer.PLAIN_MECHANISM)) {
      LOGGER.warn(
          "SASL PLAIN sends passwords unencrypted, because kafka.tls.certificate.file is not set");
    }
  }
}
