package io.tidelog.link;

import io.tidelog.common.CredentialCipher;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.metadata.model.LinkCredentials;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Encrypts a link's credentials under both of the cluster's secrets, so that every broker can read
 * them while the secret is being replaced. Thread-safe.
 */
public final class LinkCipher {
  private static final RecordCodec<LinkCredentials> CODEC = RecordCodec.of(LinkCredentials.class);
  private static final RecordCodec<CredentialCipher.Ciphertext> CIPHERTEXT_CODEC =
      RecordCodec.of(CredentialCipher.Ciphertext.class);

  private final List<CredentialCipher> ciphers;

  /** An unset secret is empty. */
  public LinkCipher(String secret, String previousSecret) {
    ciphers =
        Stream.of(secret, previousSecret)
            .distinct()
            .map(value -> new CredentialCipher(value, ""))
            .filter(CredentialCipher::hasSecret)
            .toList();
  }

  /**
   * Returns {@code credentials} itself if they are empty, if the cluster has no secret, if exactly
   * this broker's secrets have encrypted them, or if none of those has.
   */
  public LinkCredentials encryptCredentials(LinkCredentials credentials) {
    LinkCredentials.Encrypted encrypted = credentials.encrypted();
    Optional<LinkCredentials> plaintext = findPlaintext(credentials);
    if (ciphers.isEmpty()
        || plaintext.isEmpty()
        || credentials.equals(LinkCredentials.NONE)
        || (encrypted != null
            && encrypted.ciphertexts().size() == ciphers.size()
            && ciphers.stream().allMatch(cipher -> decryptAny(cipher, encrypted).isPresent()))) {
      return credentials;
    }
    byte[] bytes = CODEC.encodeValue(plaintext.get());
    return new LinkCredentials(
        LinkCredentials.NONE.properties(),
        new LinkCredentials.Encrypted(
            ciphers.stream()
                .map(
                    cipher ->
                        Base64.getEncoder()
                            .encodeToString(
                                CIPHERTEXT_CODEC.encodeValue(cipher.encryptBytes(bytes))))
                .toList()));
  }

  /** Throws IllegalArgumentException unless one of this broker's secrets has encrypted them. */
  public LinkCredentials decryptCredentials(LinkCredentials credentials) {
    return findPlaintext(credentials)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "Neither cluster.secret nor cluster.previous.secret decrypts the link's credentials. Run `tidelog link update` with --source-config."));
  }

  private Optional<LinkCredentials> findPlaintext(LinkCredentials credentials) {
    LinkCredentials.Encrypted encrypted = credentials.encrypted();
    return encrypted == null
        ? Optional.of(credentials)
        : ciphers.stream().flatMap(cipher -> decryptAny(cipher, encrypted).stream()).findFirst();
  }

  private static Optional<LinkCredentials> decryptAny(
      CredentialCipher cipher, LinkCredentials.Encrypted encrypted) {
    return encrypted.ciphertexts().stream()
        .flatMap(
            text ->
                cipher
                    .decryptBytes(CIPHERTEXT_CODEC.decodeValue(Base64.getDecoder().decode(text)))
                    .stream())
        .map(CODEC::decodeValue)
        .findFirst();
  }
}
