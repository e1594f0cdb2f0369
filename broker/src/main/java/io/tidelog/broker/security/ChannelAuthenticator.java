package io.tidelog.broker.security;

import static java.util.Objects.requireNonNullElse;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.limits.FairExecutor;
import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.ConnectionGate;
import io.tidelog.broker.network.EncodingHandler;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.io.File;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Puts TLS and SASL in front of each connection of the Kafka listener. Thread-safe. */
final class ChannelAuthenticator implements ConnectionGate {
  private static final RateLimitedLogger LOGGER =
      new RateLimitedLogger(LoggerFactory.getLogger(ChannelAuthenticator.class));
  private static final long TIMEOUT_MS = 30_000;

  private final @Nullable SslContext tls;
  private final boolean requiresCertificate;
  private final SslPrincipalMapper principalMapper;
  private final List<String> mechanisms;
  private final Credentials credentials;
  private final EncodingHandler apiVersions;
  private final FairExecutor handshakeThreads;
  private final SecurityProtocol protocol;
  private final Counter handshakes;

  ChannelAuthenticator(
      Settings settings,
      @Nullable SslContext tls,
      Credentials credentials,
      EncodingHandler apiVersions,
      FairExecutor handshakeThreads,
      PrometheusRegistry metrics) {
    this.tls = tls;
    this.credentials = credentials;
    this.apiVersions = apiVersions;
    this.handshakeThreads = handshakeThreads;
    mechanisms = settings.getValue(SecuritySettings.SASL_MECHANISMS);
    requiresCertificate = !settings.getValue(SecuritySettings.TLS_CLIENT_TRUST_FILE).isEmpty();
    principalMapper = settings.getValue(SecuritySettings.TLS_PRINCIPAL_RULES);
    if (mechanisms.isEmpty()) {
      protocol = SecurityProtocol.SSL;
    } else {
      protocol = tls == null ? SecurityProtocol.SASL_PLAINTEXT : SecurityProtocol.SASL_SSL;
    }
    handshakes =
        Counter.builder()
            .name("tidelog_kafka_authentications_total")
            .help("Client connections that completed or failed their TLS and SASL handshakes")
            .labelNames("result")
            .withoutExemplars()
            .register(metrics);
  }

  /** Returns null if TLS is off. */
  static @Nullable SslContext createTlsContext(Settings settings) {
    String certificateFile = settings.getValue(SecuritySettings.TLS_CERTIFICATE_FILE);
    String keyFile = settings.getValue(SecuritySettings.TLS_KEY_FILE);
    String trustFile = settings.getValue(SecuritySettings.TLS_CLIENT_TRUST_FILE);
    if (certificateFile.isEmpty() && keyFile.isEmpty() && trustFile.isEmpty()) {
      return null;
    }
    if (certificateFile.isEmpty() || keyFile.isEmpty()) {
      throw new ConfigurationException(
          "TLS needs both kafka.tls.certificate.file and kafka.tls.key.file");
    }
    try {
      SslContextBuilder builder =
          SslContextBuilder.forServer(new File(certificateFile), new File(keyFile));
      if (!trustFile.isEmpty()) {
        builder.trustManager(new File(trustFile)).clientAuth(ClientAuth.REQUIRE);
      }
      return builder.protocols("TLSv1.3", "TLSv1.2").build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException("Cannot load the kafka.tls files: " + e.getMessage());
    }
  }

  @Override
  public void admitChannel(Channel channel, ClientState client, Runnable onAuthenticated) {
    Promise<KafkaPrincipal> outcome = channel.eventLoop().newPromise();
    var executor = new HandshakeExecutor(handshakeThreads, channel, client.getTenant());
    if (tls != null) {
      addTls(channel, tls.newHandler(channel.alloc(), executor), outcome);
    }
    if (protocol != SecurityProtocol.SSL) {
      channel
          .pipeline()
          .addLast(
              new SaslExchange(
                  new SaslSession(mechanisms, credentials),
                  apiVersions,
                  executor,
                  client,
                  outcome));
    }
    var errorHandler =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            outcome.tryFailure(describeFailure(error));
          }
        };
    channel.pipeline().addLast(errorHandler);
    Future<?> timer =
        channel
            .eventLoop()
            .schedule(
                () ->
                    outcome.tryFailure(
                        new SSLException("it did not authenticate within " + TIMEOUT_MS + " ms")),
                TIMEOUT_MS,
                TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> outcome.cancel(false));
    outcome.addListener(
        _ -> {
          timer.cancel(false);
          if (outcome.isSuccess()) {
            handshakes.labelValues("success").inc();
            client.setIdentity(protocol, outcome.getNow());
            channel.pipeline().remove(errorHandler);
            onAuthenticated.run();
          } else if (!outcome.isCancelled()) {
            handshakes.labelValues("failure").inc();
            LOGGER.logEvent(
                client.getTenant(),
                () ->
                    "Closing the connection from "
                        + channel.remoteAddress()
                        + ": "
                        + outcome.cause().getMessage());
            var _ = channel.close();
          }
        });
  }

  private void addTls(Channel channel, SslHandler handler, Promise<KafkaPrincipal> outcome) {
    handler.setHandshakeTimeoutMillis(0);
    channel.pipeline().addLast(handler);
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.cause() instanceof ClosedChannelException) {
                outcome.cancel(false);
              } else if (!handshake.isSuccess()) {
                outcome.tryFailure(describeFailure(handshake.cause()));
              } else if (protocol == SecurityProtocol.SSL) {
                identifyClient(handler, outcome);
              }
            });
  }

  private void identifyClient(SslHandler handler, Promise<KafkaPrincipal> outcome) {
    try {
      outcome.trySuccess(
          requiresCertificate
              ? new KafkaPrincipal(
                  KafkaPrincipal.USER_TYPE,
                  principalMapper.getName(
                      handler.engine().getSession().getPeerPrincipal().getName()))
              : KafkaPrincipal.ANONYMOUS);
    } catch (IOException e) {
      outcome.tryFailure(e);
    }
  }

  /**
   * The message of NotSslRecordException may quote the client's bytes, which may hold a password.
   */
  private static Exception describeFailure(Throwable error) {
    Throwable cause =
        error instanceof DecoderException ? requireNonNullElse(error.getCause(), error) : error;
    return new SSLException(
        cause instanceof NotSslRecordException
            ? "it does not use TLS"
            : "its handshake failed: " + cause.getMessage());
  }
}
