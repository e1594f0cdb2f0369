package io.tidelog.broker.fetch;

import io.tidelog.history.api.ReadResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link FetchEntry} that has a cold read, a lost range or an offset out of range.
 * Confined to the connection's network loop.
 */
final class EntryDetails {
  record WalSegment(long walEpoch, long number) {}

  private static final double INITIAL_INGEST_BYTES_PER_SECOND = 8 << 20;
  private static final double INGEST_TIME_CONSTANT_NS = 1e9;

  /** The start of the lost range at which reads stop, or Long.MAX_VALUE. */
  long firstLostOffset = Long.MAX_VALUE;

  /** Whether the last response had only empty batches from fetchOffset to firstLostOffset. */
  boolean reachedLostRange;

  /** The end of the empty batches at fetchOffset that were withheld from the client, or -1. */
  long withheldEndOffset = -1;

  /** Completes with whether this broker still owned the partition after it saw the fetch offset. */
  @Nullable CompletableFuture<Boolean> ownershipCheck;

  @Nullable ColdRead coldRead;

  /** The read at nextReadOffset, which follows the last response. Null while coldRead is not. */
  @Nullable ColdRead nextRead;

  long nextReadOffset;

  /** Has the entry's recordBytes, if they are not in the hot cache. */
  @Nullable ReadResult coldResult;

  /** Whether the latest read at fetchOffset failed, other than for lack of memory. */
  boolean coldReadFailed;

  long coldRetryTimeNs;

  /** Where the next read of a volume probably starts. The thread that ends a read sets it. */
  volatile @Nullable WalSegment nextSegment;

  /** Whether the latest read only looks for nextSegment, unless its batches are in memory. */
  boolean skipsVolume;

  /** The order of that read among those of the session, in the latest evaluation. */
  long tailReadRank;

  /** The memory that the latest cold read needed, or 0 if that is unknown. */
  int requiredColdBytes;

  /** An offset that is in no tail, which saves a lookup for each response. */
  long knownObjectOffset = -1;

  /** Saves a search of the hot cache for each response while the entry awaits a cold read. */
  boolean missedHotCache;

  /** The high watermark at the last response with cold records, or -1. */
  private long sentHighWatermark = -1;

  private long sentTimeNs;

  /**
   * The partition's recent ingest. Until it is measured it counts as high, so that a consumer that
   * has just left the hot cache does not wait behind a replay.
   */
  double ingestBytesPerSecond = INITIAL_INGEST_BYTES_PER_SECOND;

  /**
   * Estimates what was appended to the partition since the previous call, for a response with
   * {@code sentBytes} that are {@code offsetCount} offsets. It is at most {@code sentBytes},
   * because a higher read rate is of no use to a consumer that is slower than its partition. Also
   * updates {@link #ingestBytesPerSecond}, without that limit.
   */
  long measureGrowthBytes(long highWatermark, int sentBytes, long offsetCount, long nowNs) {
    double grownBytes = 0;
    if (sentHighWatermark >= 0) {
      grownBytes =
          (double) sentBytes
              * (double) Math.max(0, highWatermark - sentHighWatermark)
              / (double) Math.max(1, offsetCount);
      double elapsedNs = (double) Math.max(1, nowNs - sentTimeNs);
      ingestBytesPerSecond +=
          (grownBytes * 1e9 / elapsedNs - ingestBytesPerSecond)
              * -Math.expm1(-elapsedNs / INGEST_TIME_CONSTANT_NS);
    }
    sentHighWatermark = highWatermark;
    sentTimeNs = nowNs;
    return (long) Math.min(sentBytes, grownBytes);
  }

  /** Follows a change of the fetch offset. */
  void resetPosition(long fetchOffset) {
    ColdRead startedRead = fetchOffset == nextReadOffset ? nextRead : null;
    nextRead = startedRead == null ? nextRead : null;
    resetPartition();
    coldRead = startedRead;
    reachedLostRange = false;
    withheldEndOffset = -1;
    coldReadFailed = false;
  }

  /** Follows a change of the entry's partition. */
  void resetPartition() {
    missedHotCache = false;
    ownershipCheck = null;
    discardColdRead();
  }

  void discardColdRead() {
    if (nextRead != null) {
      nextRead.discardResult();
      nextRead = null;
    }
    if (coldRead != null) {
      coldReadFailed =
          coldRead.hasFailed()
              && !coldRead.getReservation().wasRefused()
              && !(skipsVolume && nextSegment != null);
      requiredColdBytes = coldRead.getReservation().getRequiredBytes();
      coldRead.discardResult();
      coldRead = null;
      coldResult = null;
    }
  }

  /** Follows a response with records of {@code result}. */
  void markAsSent(ReadResult result) {
    reachedLostRange =
        result.nextOffset() >= firstLostOffset && !EmptyBatchSkipper.hasRecords(result.batches());
    discardColdRead();
  }
}
