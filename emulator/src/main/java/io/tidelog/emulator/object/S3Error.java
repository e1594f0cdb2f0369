package io.tidelog.emulator.object;

import io.netty.handler.codec.http.HttpResponseStatus;

/** An error response of the S3 API. */
final class S3Error extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int statusCode;
  private final String errorCode;

  S3Error(int statusCode, String errorCode, String message) {
    super(message, null, false, false);
    this.statusCode = statusCode;
    this.errorCode = errorCode;
  }

  static S3Error ofInvalidRequest(String message) {
    return new S3Error(400, "InvalidRequest", message);
  }

  static S3Error ofNotImplemented(String feature) {
    return new S3Error(501, "NotImplemented", "The object service does not implement " + feature);
  }

  static S3Error ofWrongBodyLength(long declaredBytes) {
    return new S3Error(
        400, "IncompleteBody", "The body does not have the declared length of " + declaredBytes);
  }

  static S3Error ofMissingKey() {
    return new S3Error(404, "NoSuchKey", "The key does not exist");
  }

  HttpResponseStatus getStatus() {
    return HttpResponseStatus.valueOf(statusCode);
  }

  String getErrorCode() {
    return errorCode;
  }
}
