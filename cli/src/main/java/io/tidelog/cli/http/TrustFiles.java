package io.tidelog.cli.http;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tidelog.common.settings.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** Loads trusted certificates for the JDK's HTTP clients. */
public final class TrustFiles {
  private TrustFiles() {}

  /** Throws a ConfigurationException that names {@code source} unless {@code file} is valid PEM. */
  public static SSLContext createContext(Path file, String source) {
    try {
      return ((JdkSslContext)
              SslContextBuilder.forClient()
                  .sslProvider(SslProvider.JDK)
                  .trustManager(file.toFile())
                  .build())
          .context();
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigurationException(source + " needs valid certificates: " + e.getMessage());
    }
  }
}
