package io.tidelog.rpc;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.io.File;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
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
            verifyKeyPair(certificateFile, keyFile);
            return context;
          } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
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

  /** A context would accept a foreign key, and then fail every handshake. */
  private static void verifyKeyPair(File certificateFile, File keyFile)
      throws GeneralSecurityException, IOException {
    PrivateKey key = PemKeyReader.readKey(keyFile);
    var signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA", "DSA" -> "SHA256with" + key.getAlgorithm();
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(PemKeyReader.readPublicKey(certificateFile));
    if (!signature.verify(signatureBytes)) {
      throw new GeneralSecurityException("the key does not belong to the certificate");
    }
  }

  /** Netty offers its PEM parser only to subclasses. */
  private abstract static class PemKeyReader extends SslContext {
    static PrivateKey readKey(File file) throws GeneralSecurityException, IOException {
      PrivateKey key = toPrivateKey(file, null);
      // With Bouncy Castle on the class path, an EC key has a name that the JDK's signatures
      // refuse.
      return key.getAlgorithm().equals("ECDSA")
          ? KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded()))
          : key;
    }

    static PublicKey readPublicKey(File certificateFile) throws GeneralSecurityException {
      return toX509Certificates(certificateFile)[0].getPublicKey();
    }
  }
}
