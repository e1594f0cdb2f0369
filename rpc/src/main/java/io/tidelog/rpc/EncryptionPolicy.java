package io.tidelog.rpc;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;

/** Decides whether traffic beyond the loopback interface may be unencrypted. */
public final class EncryptionPolicy {
  private EncryptionPolicy() {}

  /**
   * Throws ConfigurationException unless the operator allows unencrypted traffic.
   *
   * @param traffic what would be unencrypted, as the subject of a sentence
   * @param remedy how to turn on TLS, as an imperative clause
   */
  public static void requireUnencryptedAllowed(Settings settings, String traffic, String remedy) {
    if (!settings.getValue(RpcSettings.ALLOW_UNENCRYPTED)) {
      throw new ConfigurationException(
          "%s would be unencrypted beyond the loopback interface. %s, or set %s=true on a trusted network"
              .formatted(traffic, remedy, RpcSettings.ALLOW_UNENCRYPTED.key()));
    }
  }
}
