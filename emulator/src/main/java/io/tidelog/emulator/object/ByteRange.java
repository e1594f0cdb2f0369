package io.tidelog.emulator.object;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A part of an object. */
record ByteRange(long position, long sizeBytes) {
  private static final Pattern RANGE = Pattern.compile("bytes=([0-9]{0,18})-([0-9]{0,18})");

  /**
   * Resolves a Range header. Returns null for a malformed, reversed or multiple range, which S3
   * ignores.
   */
  static @Nullable ByteRange parseHeader(String header, long objectBytes) {
    Matcher range = RANGE.matcher(header);
    if (!range.matches() || header.equals("bytes=-")) {
      return null;
    }
    long firstPosition;
    long lastPosition = objectBytes - 1;
    if (range.group(1).isEmpty()) {
      firstPosition = Math.max(0, objectBytes - Long.parseLong(range.group(2)));
    } else {
      firstPosition = Long.parseLong(range.group(1));
      if (!range.group(2).isEmpty()) {
        long requestedLastPosition = Long.parseLong(range.group(2));
        if (requestedLastPosition < firstPosition) {
          return null;
        }
        lastPosition = Math.min(lastPosition, requestedLastPosition);
      }
    }
    if (firstPosition >= objectBytes) {
      throw new S3Error(
          416, "InvalidRange", "The range starts past the object's " + objectBytes + " bytes");
    }
    return new ByteRange(firstPosition, lastPosition - firstPosition + 1);
  }

  /** Returns the value of the Content-Range header. */
  String formatHeader(long objectBytes) {
    return "bytes " + position + "-" + (position + sizeBytes - 1) + "/" + objectBytes;
  }
}
