package io.tidelog.metadata.model;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Stored;
import java.util.Map;

/**
 * How a {@link Link} connects to its source. Backups encrypt it.
 *
 * @param properties the security settings of a Kafka client, with certificates and keys as PEM text
 */
@Stored("link-credentials")
@Since(FeatureLevel.LINKS)
public record LinkCredentials(Map<String, String> properties) {
  public static final LinkCredentials NONE = new LinkCredentials(Map.of());

  /** Omits the values, which include passwords and keys. */
  @Override
  public String toString() {
    return "LinkCredentials" + properties.keySet();
  }
}
