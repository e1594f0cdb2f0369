package io.tidelog.rpc;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.io.File;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Loads TLS contexts from the PEM files that settings name. */
public final class TlsContexts {
  private TlsContexts() {}

  /**
   * Returns null if both settings are empty, and throws ConfigurationException if a file is invalid
   * or the key does not belong to the certificate.
   */
  public static @Nullable ReloadingTlsContext loadServerContext(
      Settings settings, Setting<String> certificateSetting, Setting<String> keySetting) {
    var certificateFile = new File(settings.getValue(certificateSetting));
    var keyFile = new File(settings.getValue(keySetting));
    if (certificateFile.getPath().isEmpty() && keyFile.getPath().isEmpty()) {
      return null;
    }
    return new ReloadingTlsContext(
        List.of(certificateFile, keyFile),
        () -> {
          try {
            SslContext context = SslContextBuilder.forServer(certificateFile, keyFile).build();
            verifyKeyPair(context);
            return context;
          } catch (SSLException | IllegalArgumentException e) {
            throw new ConfigurationException(
                "Cannot load %s and %s: %s"
                    .formatted(certificateSetting.key(), keySetting.key(), e.getMessage()));
          }
        });
  }

  /** Returns null if the setting is empty. The context verifies the server's host name. */
  static @Nullable ReloadingTlsContext loadClientContext(
      Settings settings, Setting<String> trustSetting) {
    var trustFile = new File(settings.getValue(trustSetting));
    if (trustFile.getPath().isEmpty()) {
      return null;
    }
    return new ReloadingTlsContext(
        List.of(trustFile),
        () -> {
          try {
            return SslContextBuilder.forClient()
                .trustManager(trustFile)
                .endpointIdentificationAlgorithm("HTTPS")
                .build();
          } catch (SSLException | IllegalArgumentException e) {
            throw new ConfigurationException(
                "Cannot load " + trustSetting.key() + ": " + e.getMessage());
          }
        });
  }

  /** Runs a handshake in memory, which is where a key that does not match is first detected. */
  private static void verifyKeyPair(SslContext serverContext) throws SSLException {
    SslContext clientContext =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
    var server = new EmbeddedChannel();
    var client = new EmbeddedChannel();
    server.pipeline().addLast(serverContext.newHandler(server.alloc()));
    client.pipeline().addLast(clientContext.newHandler(client.alloc()));
    try {
      transferMessages(client, server);
      transferMessages(server, client);
    } catch (DecoderException e) {
      throw new SSLException("the key does not belong to the certificate", e);
    } finally {
      for (EmbeddedChannel channel : List.of(client, server)) {
        channel.pipeline().removeFirst();
        channel.releaseOutbound();
      }
    }
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.outboundMessages().remove());
    }
  }
}
