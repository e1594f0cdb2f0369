package io.tidelog.common.settings;

/** Decides whether traffic beyond the loopback interface may be unencrypted. */
public final class EncryptionPolicy {
  public static final Setting<Boolean> ALLOW_UNENCRYPTED =
      Setting.ofBoolean(
          "cluster.allow.unencrypted",
          false,
          "Whether RPC, object requests and HTTP tokens may travel without TLS beyond the loopback interface. They carry records and credentials.");

  private EncryptionPolicy() {}

  /**
   * Throws ConfigurationException unless the operator allows unencrypted traffic.
   *
   * @param traffic what would be unencrypted, as the subject of a sentence
   * @param remedy how to turn on TLS, as an imperative clause
   */
  public static void requireUnencryptedAllowed(Settings settings, String traffic, String remedy) {
    if (!settings.getValue(ALLOW_UNENCRYPTED)) {
      throw new ConfigurationException(
          "%s would be unencrypted beyond the loopback interface. %s, or set %s=true on a trusted network"
              .formatted(traffic, remedy, ALLOW_UNENCRYPTED.key()));
    }
  }
}
