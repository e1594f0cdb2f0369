package io.tidelog.broker.limits;

import io.tidelog.common.TokenBucket;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Logs the events that clients can cause at will. Each message becomes one printable line of
 * bounded length, and each source has a limited rate of lines. Thread-safe.
 */
public final class RateLimitedLogger {
  private static final int MAX_LINE_LENGTH = 600;
  private static final int LINES_PER_SECOND = 2;
  private static final int BURST_LINE_COUNT = 100;

  /** Sources are hashed to this many limits, which bounds the memory and the total rate. */
  private static final int LIMIT_COUNT = 32;

  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

  private final Logger logger;
  private final TokenBucket[] buckets = new TokenBucket[LIMIT_COUNT];
  private final long[] omittedCounts = new long[LIMIT_COUNT];

  public RateLimitedLogger(Logger logger) {
    this.logger = logger;
    Arrays.setAll(
        buckets, _ -> new TokenBucket(LINES_PER_SECOND, BURST_LINE_COUNT, System.nanoTime()));
  }

  /** {@code source} is the principal or the address that caused the event. */
  public void logEvent(Object source, Supplier<String> message) {
    String line = formatLine(source, message);
    if (line != null) {
      logger.info(line);
    }
  }

  /** As {@link #logEvent}, for an unexpected exception. */
  public void logError(Object source, Supplier<String> message, Throwable error) {
    String line = formatLine(source, message);
    if (line != null) {
      var printable = new Exception(toPrintableLine(error.toString()));
      printable.setStackTrace(error.getStackTrace());
      logger.error(line, printable);
    }
  }

  private @Nullable String formatLine(Object source, Supplier<String> message) {
    int index = Math.floorMod(source.hashCode(), LIMIT_COUNT);
    long omittedCount;
    synchronized (this) {
      if (!buckets[index].tryTakeToken(System.nanoTime())) {
        omittedCounts[index]++;
        return null;
      }
      omittedCount = omittedCounts[index];
      omittedCounts[index] = 0;
    }
    return toPrintableLine(message.get())
        + (omittedCount == 0 ? "" : " (" + omittedCount + " earlier messages were omitted)");
  }

  private static String toPrintableLine(String text) {
    return UNPRINTABLE
        .matcher(text.substring(0, Math.min(text.length(), MAX_LINE_LENGTH)))
        .replaceAll("?");
  }
}
