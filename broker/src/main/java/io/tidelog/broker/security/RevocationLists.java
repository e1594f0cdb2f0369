package io.tidelog.broker.security;

import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The contents of kafka.tls.client.crl.file. Unlike the JDK's checker, this class needs no list for
 * an issuer that the file does not name. Thread-safe.
 */
final class RevocationLists {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationLists.class);

  private final List<X509CRL> lists;
  private final Set<X500Principal> loggedIssuers = ConcurrentHashMap.newKeySet();

  RevocationLists(List<X509CRL> lists) {
    this.lists = lists;
  }

  boolean isRevoked(Certificate certificate) {
    return lists.stream().anyMatch(list -> list.isRevoked(certificate));
  }

  /**
   * Throws if a certificate of {@code chain} is revoked, or if its issuer has lists of which none
   * is both authentic and unexpired, so that its status is unknown.
   */
  void verifyChain(X509Certificate[] chain, X509Certificate[] trustedIssuers, Instant time)
      throws CertificateException {
    for (X509Certificate certificate : chain) {
      if (isRevoked(certificate)) {
        throw new CertificateException(
            "The certificate with serialNumber=%X is revoked"
                .formatted(certificate.getSerialNumber()));
      }
      X500Principal issuerName = certificate.getIssuerX500Principal();
      List<X509CRL> issuerLists =
          lists.stream().filter(list -> list.getIssuerX500Principal().equals(issuerName)).toList();
      if (issuerLists.isEmpty()) {
        continue;
      }
      // There is none if the certificate is itself a trust anchor, and the chain ends with it.
      List<X509Certificate> issuers =
          Stream.concat(Arrays.stream(trustedIssuers), Arrays.stream(chain))
              .filter(issuer -> issuer.getSubjectX500Principal().equals(issuerName))
              .filter(issuer -> hasValidSignature(() -> certificate.verify(issuer.getPublicKey())))
              .toList();
      if (!issuers.isEmpty()
          && issuerLists.stream().noneMatch(list -> isValidList(list, issuers.getFirst(), time))) {
        String message =
            "kafka.tls.client.crl.file has only expired or wrongly signed lists of issuer=%s, so its certificates are refused"
                .formatted(issuerName);
        if (loggedIssuers.add(issuerName)) {
          LOG.error(message);
        }
        throw new CertificateException(message);
      }
    }
  }

  /** thisUpdate is ignored: an issuer whose clock is ahead has only published newer revocations. */
  private static boolean isValidList(X509CRL list, X509Certificate issuer, Instant time) {
    return (list.getNextUpdate() == null || !time.isAfter(list.getNextUpdate().toInstant()))
        && hasValidSignature(() -> list.verify(issuer.getPublicKey()));
  }

  private static boolean hasValidSignature(SignatureCheck check) {
    try {
      check.verifySignature();
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private interface SignatureCheck {
    void verifySignature() throws GeneralSecurityException;
  }
}
