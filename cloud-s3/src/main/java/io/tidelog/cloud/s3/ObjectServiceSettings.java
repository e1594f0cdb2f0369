package io.tidelog.cloud.s3;

import io.tidelog.common.settings.Setting;

/** Settings of the object service. Its bucket, region and keys are those of the client settings. */
public final class ObjectServiceSettings {
  public static final Setting<Integer> PORT =
      Setting.ofInt("object.port", 9000, 1, 65535, "The port of the object service's S3 endpoint.");
  public static final Setting<Integer> LATENCY_MS =
      Setting.ofInt(
          "object.service.latency.ms",
          100,
          0,
          60_000,
          "The median added latency of a request. It is log-normal, with p1 at half and p99 at twice this value.");
  public static final Setting<Long> CONNECTION_BYTES_PER_SECOND =
      Setting.ofLong(
          "object.service.connection.bytes.per.second",
          55L << 20,
          1024,
          Long.MAX_VALUE,
          "The throughput of one connection.");
  public static final Setting<Integer> WRITES_PER_SECOND =
      Setting.ofInt(
          "object.service.writes.per.second",
          3500,
          1,
          Integer.MAX_VALUE,
          "The rate of written and deleted keys above which the service answers 503 SlowDown.");
  public static final Setting<Integer> READS_PER_SECOND =
      Setting.ofInt(
          "object.service.reads.per.second",
          5500,
          1,
          Integer.MAX_VALUE,
          "The rate of GET, HEAD and list requests above which the service answers 503 SlowDown.");
  public static final Setting<Integer> FAULTS_PER_MILLION =
      Setting.ofInt(
          "object.service.faults.per.million",
          100,
          0,
          1_000_000,
          "How many requests in a million have each of the faults that a healthy S3 has: a stall, a truncated body, a lost response and a late PUT.");
  public static final Setting<String> TLS_CERTIFICATE_FILE =
      Setting.ofString(
          "object.service.tls.certificate.file",
          "",
          "A PEM file with the certificate chain. If set, the endpoint speaks https.");
  public static final Setting<String> TLS_KEY_FILE =
      Setting.ofString(
          "object.service.tls.key.file",
          "",
          "A PEM file with the PKCS #8 private key of object.service.tls.certificate.file.");
  public static final Setting<Boolean> ALLOW_UNAUTHENTICATED =
      Setting.ofBoolean(
          "object.service.allow.unauthenticated",
          false,
          "Whether the object service may listen beyond the loopback interface without access keys.");

  private ObjectServiceSettings() {}
}
