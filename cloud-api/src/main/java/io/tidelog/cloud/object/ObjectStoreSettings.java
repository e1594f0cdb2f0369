package io.tidelog.cloud.object;

import io.tidelog.common.settings.Setting;
import java.net.URI;
import java.util.List;

/** Settings of the object store client. The object service shares the bucket, region and keys. */
public final class ObjectStoreSettings {
  public static final Setting<List<URI>> ENDPOINTS =
      Setting.ofList(
          "object.endpoints",
          null,
          "Comma-separated URLs of the S3 endpoints. Keys hash over them, so every node must list the same stores in the same order, and these must not change while the bucket holds data. Nodes may reach a store under different URLs.",
          ObjectStoreSettings::parseEndpoint);
  public static final Setting<String> BUCKET =
      Setting.of(
          "object.bucket",
          "tidelog",
          "The bucket that holds the log. It must be set unless each host of object.endpoints is a private address or a name without a domain.",
          ObjectStoreSettings::parseBucket);
  public static final Setting<String> BUCKET_OWNER =
      Setting.of(
          "object.bucket.owner",
          "",
          "The id of the AWS account that owns the bucket. If it is set, S3 refuses every request to a bucket of another account.",
          ObjectStoreSettings::parseAccountId);
  public static final Setting<String> REGION =
      Setting.ofString(
          "object.region", "us-east-1", "The region of the bucket, used in request signatures.");
  public static final Setting<String> ACCESS_KEY =
      Setting.ofSecret(
          "object.access.key",
          "The access key id for the object store. If empty, requests are anonymous.");
  public static final Setting<String> SECRET_KEY =
      Setting.ofSecret("object.secret.key", "The secret access key for the object store.");
  public static final Setting<Boolean> SDK_CREDENTIALS =
      Setting.ofBoolean(
          "object.sdk.credentials",
          false,
          "Whether to take credentials from the AWS SDK's default provider chain instead of object.access.key and object.secret.key.");
  public static final Setting<String> TLS_TRUST_FILE =
      Setting.ofString(
          "object.tls.trust.file",
          "",
          "A PEM file with the certificates to trust for https endpoints. If empty, the JDK's trust store is used.");
  public static final Setting<Integer> TIMEOUT_MS =
      Setting.ofInt(
          "object.timeout.ms",
          10_000,
          1,
          600_000,
          "The longest time that an object request may make no progress. The whole request may take this long plus one second per 2 MiB.");

  public static final Setting<Boolean> DELETE_VERSIONS =
      Setting.ofBoolean(
          "object.delete.versions",
          true,
          "Whether deleting or erasing an object in a versioned bucket also deletes its earlier versions. With false, deleted records stay until a lifecycle rule of the bucket removes them.");

  private ObjectStoreSettings() {}

  private static URI parseEndpoint(String text) {
    URI endpoint = URI.create(text);
    if (!("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme()))
        || endpoint.getHost() == null) {
      throw new IllegalArgumentException("expected URLs of the form http[s]://HOST[:PORT]");
    }
    return endpoint;
  }

  private static String parseAccountId(String text) {
    if (!text.matches("([0-9]{12})?")) {
      throw new IllegalArgumentException("expected 12 digits");
    }
    return text;
  }

  private static String parseBucket(String text) {
    if (!text.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")) {
      throw new IllegalArgumentException(
          "expected 3 to 63 lowercase letters, digits, dots or hyphens");
    }
    return text;
  }
}
