package io.tidelog.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidelog.common.codec.Since;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;

/**
 * Encrypts a backup's or a link's credentials with AES-256-GCM, under a key that HKDF-SHA256
 * derives from {@code cluster.secret}. Thread-safe.
 */
public final class CredentialCipher {
  /** {@code content} ends with the authentication tag. */
  @Since(2)
  public record Ciphertext(byte[] nonce, byte[] content) {}

  private static final byte[] KEY_PURPOSE = "tidelog backup credentials".getBytes(UTF_8);
  private static final int KEY_SIZE_BYTES = 32;
  private static final int NONCE_SIZE_BYTES = 12;
  private static final int TAG_SIZE_BITS = 128;

  private final List<String> secrets;
  private final SecureRandom random = new SecureRandom();

  /** Encrypts with {@code secret}, and decrypts with either. An unset secret is empty. */
  public CredentialCipher(String secret, String previousSecret) {
    secrets = Stream.of(secret, previousSecret).filter(value -> !value.isEmpty()).toList();
  }

  public boolean hasSecret() {
    return !secrets.isEmpty();
  }

  /** Requires {@link #hasSecret}. */
  public Ciphertext encryptBytes(byte[] plaintext) {
    byte[] nonce = new byte[NONCE_SIZE_BYTES];
    random.nextBytes(nonce);
    try {
      return new Ciphertext(
          nonce, createCipher(Cipher.ENCRYPT_MODE, secrets.getFirst(), nonce).doFinal(plaintext));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns empty if neither secret has encrypted {@code ciphertext}. */
  public Optional<byte[]> decryptBytes(Ciphertext ciphertext) {
    return secrets.stream()
        .flatMap(secret -> decryptWithSecret(secret, ciphertext).stream())
        .findFirst();
  }

  private static Optional<byte[]> decryptWithSecret(String secret, Ciphertext ciphertext) {
    try {
      return Optional.of(
          createCipher(Cipher.DECRYPT_MODE, secret, ciphertext.nonce())
              .doFinal(ciphertext.content()));
    } catch (AEADBadTagException _) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Cipher createCipher(int mode, String secret, byte[] nonce)
      throws GeneralSecurityException {
    var derivation =
        HKDFParameterSpec.ofExtract()
            .addIKM(secret.getBytes(UTF_8))
            .thenExpand(KEY_PURPOSE, KEY_SIZE_BYTES);
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        KDF.getInstance("HKDF-SHA256").deriveKey("AES", derivation),
        new GCMParameterSpec(TAG_SIZE_BITS, nonce));
    return cipher;
  }
}
