package io.tidelog.broker.diagnostics;

import org.jspecify.annotations.Nullable;

/**
 * The traffic of one connection. Each counter has one writer at a time, so counting needs no atomic
 * operation. {@link ClientTraffic} reads them from other threads, and may see an older value.
 */
public final class ClientCounters {
  private static final int MAX_TEXT_LENGTH = 128;

  /** A value of all counters. */
  record Totals(
      long producedBytes,
      long producedRecordCount,
      long fetchedBytes,
      long requestCount,
      long errorCount) {
    static final Totals ZERO = new Totals(0, 0, 0, 0, 0);

    Totals addTotals(Totals other, int factor) {
      return new Totals(
          producedBytes + factor * other.producedBytes,
          producedRecordCount + factor * other.producedRecordCount,
          fetchedBytes + factor * other.fetchedBytes,
          requestCount + factor * other.requestCount,
          errorCount + factor * other.errorCount);
    }
  }

  // The connection's network loop writes these. A 64-bit JVM does not tear them.
  private long producedBytes;
  private long producedRecordCount;
  private long produceCount;
  private long fetchedBytes;
  private long fetchCount;
  private long errorCount;

  /** The connection's handlers run one at a time. */
  private long otherRequestCount;

  private volatile String rack = "";

  /** What {@link #takeIncrease} has returned so far. */
  private Totals takenTotals = Totals.ZERO;

  public void recordProduce(long sizeBytes, long recordCount) {
    producedBytes += sizeBytes;
    producedRecordCount += recordCount;
    produceCount++;
  }

  public void recordFetch(long sizeBytes) {
    fetchedBytes += sizeBytes;
    fetchCount++;
  }

  public long getFetchCount() {
    return fetchCount;
  }

  public void recordError() {
    errorCount++;
  }

  public void recordOtherRequest() {
    otherRequestCount++;
  }

  /** Records the {@code client.rack} of a Fetch request. */
  public void setRack(@Nullable String newRack) {
    rack = truncateText(newRack);
  }

  String getRack() {
    return rack;
  }

  /** Returns the increase since the previous call. One thread at a time may call it. */
  Totals takeIncrease() {
    Totals previous = takenTotals;
    takenTotals =
        new Totals(
            producedBytes,
            producedRecordCount,
            fetchedBytes,
            produceCount + fetchCount + otherRequestCount,
            errorCount);
    return takenTotals.addTotals(previous, -1);
  }

  static String truncateText(@Nullable String text) {
    return text == null
        ? ""
        : text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "…";
  }
}
