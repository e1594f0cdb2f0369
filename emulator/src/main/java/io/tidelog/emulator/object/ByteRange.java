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
  static @Nullable ByteRange parse(String header, long objectBytes) {
    Matcher range = RANGE.matcher(header);
    if (!range.matches() || header.equals("bytes=-")) {
      return null;
    }
    long first;
    long last = objectBytes - 1;
    if (range.group(1).isEmpty()) {
      first = Math.max(0, objectBytes - Long.parseLong(range.group(2)));
    } else {
      first = Long.parseLong(range.group(1));
      if (!range.group(2).isEmpty()) {
        long requestedLast = Long.parseLong(range.group(2));
        if (requestedLast < first) {
          return null;
        }
        last = Math.min(last, requestedLast);
      }
    }
    if (first >= objectBytes) {
      throw new S3Error(
          416, "InvalidRange", "The range starts past the object's " + objectBytes + " bytes");
    }
    return new ByteRange(first, last - first + 1);
  }
}
