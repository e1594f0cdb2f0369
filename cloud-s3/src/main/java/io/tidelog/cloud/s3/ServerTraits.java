package io.tidelog.cloud.s3;

import io.netty.handler.codec.http.HttpHeaders;
import java.time.Clock;
import java.time.Duration;

/** What the responses have revealed about the S3 server. Thread-safe. */
final class ServerTraits {
  static final String CHECKSUM_HEADER = "x-amz-checksum-crc32c";

  private volatile boolean verifiesCrc32c;
  private volatile boolean versioned;
  private volatile Clock clock = Clock.systemUTC();

  /** Returns whether the latest PUT's response had its CRC32C. Some servers ignore that header. */
  boolean verifiesCrc32c() {
    return verifiesCrc32c;
  }

  /** Returns whether a response has shown that the bucket keeps versions. */
  boolean isVersioned() {
    return versioned;
  }

  /** Returns the clock for signatures, which S3 refuses if they are 15 minutes off. */
  Clock getSigningClock() {
    return clock;
  }

  void recordPutResponse(HttpHeaders headers) {
    verifiesCrc32c = headers.contains(CHECKSUM_HEADER);
    recordVersionId(headers);
  }

  void recordVersionId(HttpHeaders headers) {
    if (headers.contains("x-amz-version-id")) {
      markAsVersioned();
    }
  }

  void markAsVersioned() {
    versioned = true;
  }

  /** Makes the next PUT carry its checksums in headers, which every server accepts. */
  void recordRefusedTrailer() {
    verifiesCrc32c = false;
  }

  void recordServerTime(long timeMs) {
    clock = Clock.offset(Clock.systemUTC(), Duration.ofMillis(timeMs - System.currentTimeMillis()));
  }
}
