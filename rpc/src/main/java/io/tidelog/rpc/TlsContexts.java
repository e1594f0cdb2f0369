package io.tidelog.rpc;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.io.File;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Loads TLS contexts from the PEM files that settings name. */
public final class TlsContexts {
  private TlsContexts() {}

  /**
   * Returns null if both settings are empty, and throws ConfigurationException if a file is
   * invalid.
   */
  public static @Nullable SslContext loadServerContext(
      Settings settings, Setting<String> certificateSetting, Setting<String> keySetting) {
    String certificateFile = settings.getValue(certificateSetting);
    String keyFile = settings.getValue(keySetting);
    try {
      return certificateFile.isEmpty() && keyFile.isEmpty()
          ? null
          : SslContextBuilder.forServer(new File(certificateFile), new File(keyFile)).build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "Cannot load %s and %s: %s"
              .formatted(certificateSetting.key(), keySetting.key(), e.getMessage()));
    }
  }
}
