package io.tidelog.cli.config;

import io.tidelog.common.settings.ConfigurationException;
import java.util.Map;
import java.util.regex.Pattern;

/** Refuses secrets that can be guessed. No message contains the value. */
public final class Secrets {
  /** For a secret that an attacker can test only by asking a node. */
  public static final int MIN_LENGTH = 16;

  /**
   * A recorded handshake allows offline guesses of cluster.secret. The object store chooses its
   * keys, and cluster.previous.secret exists to retire a weak secret.
   */
  private static final Map<String, Integer> MIN_LENGTH_BY_KEY =
      Map.of(
          "cluster.secret", 32,
          "cluster.previous.secret", 0,
          "object.access.key", 0,
          "object.secret.key", 0);

  private static final int MIN_DISTINCT_CHARACTER_COUNT = 5;
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          "(?is)\\W+|<.*>|\\$[{(].*[})]|\\{\\{.*}}|.*(\\.\\.\\.|(change|replace)[-_ ]?me|placeholder).*");
  private static final Pattern TRAILING_COMMENT = Pattern.compile("\\s(#|;|//)");

  private Secrets() {}

  static void validateSecret(String key, String secret) {
    if (PLACEHOLDER.matcher(secret).matches()) {
      throw createRefusal(key, "is a placeholder");
    }
    if (TRAILING_COMMENT.matcher(secret).find() || secret.lines().count() > 1) {
      throw new ConfigurationException(
          "Setting " + key + " has a comment or a second line, which would be part of the secret.");
    }
    int minLength = MIN_LENGTH_BY_KEY.getOrDefault(key, MIN_LENGTH);
    if (minLength > 0) {
      validateLength(key, secret, minLength);
    }
  }

  /** An empty secret is unset, and valid. */
  public static void validateLength(String key, String secret, int minLength) {
    if (!secret.isEmpty()
        && (secret.length() < minLength
            || secret.chars().distinct().count() < MIN_DISTINCT_CHARACTER_COUNT)) {
      throw createRefusal(key, "needs at least " + minLength + " random characters");
    }
  }

  private static ConfigurationException createRefusal(String key, String reason) {
    return new ConfigurationException(
        "Setting %s %s. `openssl rand -hex 24` generates a secret.".formatted(key, reason));
  }
}
