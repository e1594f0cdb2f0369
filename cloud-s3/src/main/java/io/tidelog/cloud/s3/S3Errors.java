package io.tidelog.cloud.s3;

import io.tidelog.cloud.object.ObjectStoreException.Kind;
import java.util.Set;

/** Classifies the error responses of S3. */
final class S3Errors {
  static final String CLOCK_SKEW_CODE = "RequestTimeTooSkewed";

  private static final Set<Kind> OBJECT_STATES =
      Set.of(Kind.NOT_FOUND, Kind.ALREADY_EXISTS, Kind.INVALID_RANGE);

  private S3Errors() {}

  /**
   * Returns a kind that describes the object only if it is in {@code testedStates}. For example,
   * Ceph's RGW can answer an unconditional PUT with NoSuchKey.
   */
  static Kind classifyError(int statusCode, String errorCode, Set<Kind> testedStates) {
    Kind kind = classifyResponse(statusCode, errorCode);
    return OBJECT_STATES.contains(kind) && !testedStates.contains(kind) ? Kind.UNAVAILABLE : kind;
  }

  private static Kind classifyResponse(int statusCode, String errorCode) {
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
