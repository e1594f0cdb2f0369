package io.tidelog.cloud.s3;

/** A fault that hits each S3 request with a configurable probability. */
public enum ObjectFault {
  /** The response is 503 ServiceUnavailable. */
  UNAVAILABLE,
  /** The response is 503 SlowDown. */
  THROTTLE,
  /** The request has no effect and gets no response. */
  TIMEOUT,
  /** The request takes 1 to 5 additional seconds. */
  STALL,
  /** A GET's connection closes halfway through the body. */
  TRUNCATED_BODY,
  /** A GET's body stops halfway, and the connection stays open. */
  STALLED_BODY,
  /** One bit of a GET's body is inverted; the stored object is intact. */
  CORRUPT_BODY,
  /**
   * One bit of a PUT's body is inverted in transit. The object is stored unless a checksum reveals
   * it.
   */
  CORRUPT_PUT,
  /** The request takes effect, and the connection closes without a response. */
  LOST_RESPONSE,
  /** A PUT's connection closes without a response, and the object appears 1 to 5 seconds later. */
  LATE_PUT
}
