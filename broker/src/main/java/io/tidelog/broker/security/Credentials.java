package io.tidelog.broker.security;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.EntrySizes;
import java.nio.charset.StandardCharsets;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.security.sasl.SaslException;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.metadata.UserScramCredentialRecord;
import org.apache.kafka.common.security.plain.internals.PlainSaslServer;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.image.ScramImage;
import org.apache.kafka.metadata.ScramCredentialData;
import org.jspecify.annotations.Nullable;

/**
 * The users that SASL accepts: those with SCRAM credentials in the controller, and the admin user
 * of the settings. PLAIN checks passwords against the same salted hashes. Thread-safe.
 */
final class Credentials {
  static final String ADMIN_USER = "admin";
  static final int MIN_ITERATIONS = 4096;
  static final EntryFormat<UserScramCredentialRecord> FORMAT =
      new EntryFormat<>(
          EntrySizes.CREDENTIAL_KEY_PREFIX,
          UserScramCredentialRecord::new,
          record ->
              new UserScramCredentialRecord()
                  .setName(record.name())
                  .setMechanism(record.mechanism()));

  private static final List<ScramMechanism> MECHANISMS =
      List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512);

  private final String adminPassword;
  private final Map<ScramMechanism, ScramCredential> adminCredentials = new ConcurrentHashMap<>();

  /**
   * A fast hash of each user's last accepted password, so that reconnecting clients cost little.
   */
  private final Map<String, byte[]> acceptedDigestsByUser = new ConcurrentHashMap<>();

  private final EntryCache<UserScramCredentialRecord, ScramImage> images;

  Credentials(Settings settings, Supplier<ClusterView> view) {
    adminPassword = settings.getValue(SecuritySettings.ADMIN_PASSWORD);
    images = new EntryCache<>(view, FORMAT, Credentials::buildImage);
  }

  ScramImage getImage() {
    return images.getValue();
  }

  boolean isDefinedBySettings(String user) {
    return !adminPassword.isEmpty() && user.equals(ADMIN_USER);
  }

  /** Returns the server side of one authentication with a supported mechanism. */
  SaslMechanism createServer(String mechanismName) {
    return new PasswordServer(mechanismName);
  }

  static ScramFormatter createFormatter(ScramMechanism mechanism) {
    try {
      return new ScramFormatter(
          org.apache.kafka.common.security.scram.internals.ScramMechanism.forMechanismName(
              mechanism.mechanismName()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private boolean verifyPassword(PasswordServer server, String user, String password) {
    for (ScramMechanism mechanism : MECHANISMS) {
      ScramCredential credential = server.selectCredential(mechanism, user);
      if (credential == null) {
        continue;
      }
      // The digest covers the stored key, so a changed credential invalidates it.
      byte[] digest =
          createFormatter(mechanism)
              .hash(
                  (HexFormat.of().formatHex(credential.storedKey()) + ":" + password)
                      .getBytes(StandardCharsets.UTF_8));
      if (MessageDigest.isEqual(digest, acceptedDigestsByUser.get(user))
          || MessageDigest.isEqual(
              credential.storedKey(), computeStoredKey(mechanism, password, credential))) {
        acceptedDigestsByUser.put(user, digest);
        return true;
      }
    }
    return false;
  }

  private @Nullable ScramCredentialData findCredential(ScramMechanism mechanism, String user) {
    return getImage().mechanisms().getOrDefault(mechanism, Map.of()).get(user);
  }

  private static byte[] computeStoredKey(
      ScramMechanism mechanism, String password, ScramCredential credential) {
    ScramFormatter formatter = createFormatter(mechanism);
    try {
      return formatter.storedKey(
          formatter.clientKey(
              formatter.saltedPassword(password, credential.salt(), credential.iterations())));
    } catch (InvalidKeyException e) {
      throw new IllegalStateException(e);
    }
  }

  private static ScramImage buildImage(List<UserScramCredentialRecord> records) {
    return new ScramImage(
        records.stream()
            .collect(
                Collectors.groupingBy(
                    record -> ScramMechanism.fromType(record.mechanism()),
                    Collectors.toMap(
                        UserScramCredentialRecord::name, ScramCredentialData::fromRecord))));
  }

  /** Remembers the credential that it looked up last, which is the one that the client proved. */
  private final class PasswordServer implements SaslMechanism {
    private final SaslMechanism server;
    private @Nullable BooleanSupplier revocationCheck;
    private @Nullable String claimedUser;

    PasswordServer(String mechanismName) {
      ScramMechanism mechanism = ScramMechanism.fromMechanismName(mechanismName);
      server =
          mechanismName.equals(PlainSaslServer.PLAIN_MECHANISM)
              ? new PlainServer((user, password) -> verifyPassword(this, user, password))
              : new ScramServer(
                  createFormatter(mechanism), user -> selectCredential(mechanism, user));
    }

    @Override
    public byte[] evaluateToken(byte[] token) throws SaslException, InvalidKeyException {
      return server.evaluateToken(token);
    }

    @Override
    public @Nullable String getAuthenticatedUser() {
      return server.getAuthenticatedUser();
    }

    @Override
    public @Nullable String getClaimedUser() {
      return claimedUser;
    }

    @Override
    public BooleanSupplier createRevocationCheck() {
      return requireNonNull(revocationCheck);
    }

    private @Nullable ScramCredential selectCredential(ScramMechanism mechanism, String user) {
      if (isDefinedBySettings(user)) {
        claimedUser = user;
        revocationCheck = () -> false;
        return adminCredentials.computeIfAbsent(
            mechanism,
            _ -> createFormatter(mechanism).generateCredential(adminPassword, MIN_ITERATIONS));
      }
      ScramCredentialData selected = findCredential(mechanism, user);
      if (selected == null) {
        return null;
      }
      claimedUser = user;
      revocationCheck = () -> !selected.equals(findCredential(mechanism, user));
      return selected.toCredential();
    }
  }
}
