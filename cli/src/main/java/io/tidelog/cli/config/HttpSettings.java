package io.tidelog.cli.config;

import io.tidelog.common.Address;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;

/** Settings of a node's HTTP server. */
public final class HttpSettings {
  public static final Setting<String> OPERATOR_TOKEN =
      Setting.ofSecret(
          "http.operator.token",
          "The bearer token for draining and moving in the console. It also allows reading. If empty, the console is read-only.");
  public static final Setting<String> READ_TOKEN =
      Setting.ofSecret(
          "http.read.token",
          "The bearer token for /metrics and for viewing the console. A token is needed only if bind.host is not a loopback address.");
  public static final Setting<Boolean> ALLOW_ANONYMOUS_READS =
      Setting.ofBoolean(
          "http.allow.anonymous.reads",
          false,
          "Whether /metrics and the console can be read without a token beyond the loopback interface.");
  public static final Setting<Boolean> TLS_ENABLED =
      Setting.ofBoolean(
          "http.tls.enabled", false, "Whether http.port serves HTTPS, with the rpc.tls files.");

  private HttpSettings() {}

  /** Returns the URL of {@code path} on the node at {@code address}. */
  public static String formatUrl(Settings settings, Address address, String path) {
    return (settings.getValue(TLS_ENABLED) ? "https://" : "http://") + address + path;
  }
}
