package io.tidelog.cloud.s3;

import io.tidelog.cloud.object.ObjectStoreException.Kind;

/** Classifies the error responses of S3. */
final class S3Errors {
  static final String CLOCK_SKEW_CODE = "RequestTimeTooSkewed";

  private S3Errors() {}

  static Kind classifyError(int statusCode, String errorCode) {
    if (errorCode.startsWith("SlowDown")) {
      return Kind.THROTTLED;
    }
    return switch (errorCode) {
      case "NoSuchKey" -> Kind.NOT_FOUND;
      // The next attempt is signed with the server's time.
      case CLOCK_SKEW_CODE -> Kind.UNAVAILABLE;
      case "AccessDenied",
          "AuthorizationHeaderMalformed",
          "ExpiredToken",
          "InvalidBucketName",
          "InvalidToken",
          "NoSuchBucket",
          "PermanentRedirect" ->
          Kind.DENIED;
      default ->
          switch (statusCode) {
            case 401, 403 -> Kind.DENIED;
            case 412 -> Kind.ALREADY_EXISTS;
            case 416 -> Kind.INVALID_RANGE;
            case 429 -> Kind.THROTTLED;
            default -> Kind.UNAVAILABLE;
          };
    };
  }
}
