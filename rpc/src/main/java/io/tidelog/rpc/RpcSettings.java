package io.tidelog.rpc;

import io.tidelog.common.settings.Setting;

/** The security settings of node-to-node and administrative RPC. */
public final class RpcSettings {
  public static final Setting<String> CLUSTER_SECRET =
      Setting.ofSecret(
          "cluster.secret",
          "The secret with which nodes and administrative commands authenticate each other. Use at least 32 random characters.");
  public static final Setting<String> PREVIOUS_CLUSTER_SECRET =
      Setting.ofSecret(
          "cluster.previous.secret",
          "A second secret that is accepted and offered while cluster.secret is being replaced.");
  public static final Setting<Boolean> ALLOW_UNAUTHENTICATED =
      Setting.ofBoolean(
          "rpc.allow.unauthenticated",
          false,
          "Whether RPC may listen beyond the loopback interface without cluster.secret.");
  public static final Setting<Boolean> ALLOW_UNENCRYPTED =
      Setting.ofBoolean(
          "cluster.allow.unencrypted",
          false,
          "Whether RPC, object requests and HTTP tokens may travel without TLS beyond the loopback interface. They carry records and credentials.");
  public static final Setting<String> TLS_CERTIFICATE_FILE =
      Setting.ofString(
          "rpc.tls.certificate.file",
          "",
          "The PEM certificate chain of this node's RPC listener; it must name advertised.host.");
  public static final Setting<String> TLS_KEY_FILE =
      Setting.ofString(
          "rpc.tls.key.file", "", "The PKCS#8 PEM private key of rpc.tls.certificate.file.");
  public static final Setting<String> TLS_TRUST_FILE =
      Setting.ofString(
          "rpc.tls.trust.file",
          "",
          "The PEM certificates that RPC clients trust. Setting it turns on TLS for all RPC.");

  private RpcSettings() {}
}
