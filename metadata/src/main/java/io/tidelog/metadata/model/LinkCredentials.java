package io.tidelog.metadata.model;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Stored;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link Link} connects to its source. Backups encrypt it.
 *
 * @param properties the security settings of a Kafka client, with certificates and keys as PEM text
 * @param encrypted null, or else it replaces {@code properties}
 */
@Stored("link-credentials")
@Since(FeatureLevel.LINKS)
public record LinkCredentials(Map<String, String> properties, @Nullable Encrypted encrypted) {
  public static final LinkCredentials NONE = new LinkCredentials(Map.of());

  /** One ciphertext for each of the cluster's secrets, in Base64. */
  @Since(FeatureLevel.ENCRYPTED_LINK_CREDENTIALS)
  public record Encrypted(List<String> ciphertexts) {}

  public LinkCredentials(Map<String, String> properties) {
    this(properties, null);
  }

  /** Omits the values, which include passwords and keys. */
  @Override
  public String toString() {
    return "LinkCredentials" + properties.keySet();
  }
}
