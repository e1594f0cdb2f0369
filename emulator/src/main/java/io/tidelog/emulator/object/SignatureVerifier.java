package io.tidelog.emulator.object;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Verifies AWS Signature Version 4 in the Authorization header. Thread-safe. */
final class SignatureVerifier {
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          "AWS4-HMAC-SHA256 Credential=([^/]+)/([^,]+), ?SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})");
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);

  /**
   * The signatures of one request: its head's, then each chunk's, which covers the previous one.
   */
  static final class SignatureChain {
    private final byte[] signingKey;
    private final String timestampAndScope;
    private String previousSignature = "";

    private SignatureChain(byte[] signingKey, String timestampAndScope) {
      this.signingKey = signingKey;
      this.timestampAndScope = timestampAndScope;
    }

    void verifyChunk(String contentHash, String signature) {
      verifySignature(
          "AWS4-HMAC-SHA256-PAYLOAD",
          previousSignature + "\n" + Digests.computeSha256Hex("") + "\n" + contentHash,
          signature);
    }

    void verifyTrailer(String canonicalTrailer, String signature) {
      verifySignature(
          "AWS4-HMAC-SHA256-TRAILER",
          previousSignature + "\n" + Digests.computeSha256Hex(canonicalTrailer),
          signature);
    }

    private void verifySignature(String algorithm, String subject, String signature) {
      String expected =
          HexFormat.of()
              .formatHex(
                  Digests.computeHmac(
                      signingKey, algorithm + "\n" + timestampAndScope + "\n" + subject));
      if (!MessageDigest.isEqual(
          expected.getBytes(StandardCharsets.UTF_8), signature.getBytes(StandardCharsets.UTF_8))) {
        throw new S3Error(
            403, "SignatureDoesNotMatch", "The signature does not match; check object.secret.key");
      }
      previousSignature = signature;
    }
  }

  private final AwsBasicCredentials credentials;
  private final String region;

  SignatureVerifier(AwsBasicCredentials credentials, String region) {
    this.credentials = credentials;
    this.region = region;
  }

  SignatureChain verifyRequest(S3Request request, Instant now) {
    Matcher authorization = AUTHORIZATION.matcher(request.getHeader("authorization"));
    if (!authorization.matches()) {
      throw new S3Error(403, "AccessDenied", "The request needs a SigV4 Authorization header");
    }
    if (!authorization.group(1).equals(credentials.accessKeyId())) {
      throw new S3Error(
          403, "InvalidAccessKeyId", "The access key is unknown; check object.access.key");
    }
    String timestamp = request.getHeader("x-amz-date");
    checkTimestamp(timestamp, now);
    String scope = timestamp.substring(0, 8) + "/" + region + "/s3/aws4_request";
    if (!authorization.group(2).equals(scope)) {
      throw new S3Error(
          400, "AuthorizationHeaderMalformed", "The credential scope must be " + scope);
    }
    byte[] signingKey = ("AWS4" + credentials.secretAccessKey()).getBytes(StandardCharsets.UTF_8);
    for (String part : scope.split("/", -1)) {
      signingKey = Digests.computeHmac(signingKey, part);
    }
    var chain = new SignatureChain(signingKey, timestamp + "\n" + scope);
    chain.verifySignature(
        "AWS4-HMAC-SHA256",
        Digests.computeSha256Hex(buildCanonicalRequest(request, authorization.group(3))),
        authorization.group(4));
    return chain;
  }

  private static void checkTimestamp(String timestamp, Instant now) {
    try {
      if (Duration.between(TIMESTAMP_FORMAT.parse(timestamp, Instant::from), now)
              .abs()
              .compareTo(MAX_CLOCK_SKEW)
          > 0) {
        throw new S3Error(
            403,
            "RequestTimeTooSkewed",
            "x-amz-date differs from the service's clock by more than 15 minutes");
      }
    } catch (DateTimeParseException e) {
      throw new S3Error(403, "AccessDenied", "The request needs a valid x-amz-date header");
    }
  }

  private static String buildCanonicalRequest(S3Request request, String signedHeaders) {
    Set<String> signedNames = new LinkedHashSet<>(List.of(signedHeaders.split(";", -1)));
    for (String name : request.headers().names()) {
      String lowercaseName = name.toLowerCase(Locale.ROOT);
      boolean mustBeSigned =
          lowercaseName.equals("host")
              || (lowercaseName.startsWith("x-amz-")
                  && !lowercaseName.equals("x-amz-content-sha256"));
      if (mustBeSigned && !signedNames.contains(lowercaseName)) {
        throw new S3Error(403, "AccessDenied", "Header " + lowercaseName + " is not signed");
      }
    }
    var valuesByName = new TreeMap<String, List<String>>();
    request
        .parameters()
        .forEach(
            (name, values) ->
                valuesByName.put(
                    SdkHttpUtils.urlEncode(name),
                    values.stream().map(SdkHttpUtils::urlEncode).sorted().toList()));
    String query =
        valuesByName.entrySet().stream()
            .flatMap(entry -> entry.getValue().stream().map(value -> entry.getKey() + "=" + value))
            .collect(Collectors.joining("&"));
    String headers =
        signedNames.stream()
            .map(
                name ->
                    name
                        + ":"
                        + String.join(",", request.headers().getAll(name)).replaceAll("\\s+", " ")
                        + "\n")
            .collect(Collectors.joining());
    return String.join(
        "\n",
        request.method(),
        SdkHttpUtils.urlEncodeIgnoreSlashes(request.path()),
        query,
        headers,
        signedHeaders,
        request.getHeader("x-amz-content-sha256"));
  }
}
