package io.tidelog.log;

import io.tidelog.wal.CorruptWalException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * The consecutive {@link SegmentRun}s of one tail that are not yet uploaded. A full WAL of small
 * batches has millions, so all but the last are packed into about six bytes each: varints of the
 * difference in segmentNumber, the offset count, the difference in maxTimestamp, and sizeBytes. Not
 * thread-safe.
 */
final class SegmentRunList implements Iterable<SegmentRun> {
  /** The stored form of the packed runs, whose first difference is relative to {@code base}. */
  record PackedRuns(SegmentRun base, byte[] varints) {}

  /** The packed run at {@code index} follows {@code previous}. */
  private record SeekPoint(int index, SegmentRun previous) {}

  /** About 300 runs, which the log's thread decodes in 10 microseconds. */
  private static final int SEEK_INTERVAL_BYTES = 2048;

  private static final SegmentRun NO_RUN = new SegmentRun(0, 0, 0, 0, 0);
  private static final byte[] NO_BYTES = {};
  private static final long NO_SEGMENT = -1;
  private static final int MAX_PACKED_RUN_BYTES = 35;

  // The last run, which changes with each append.
  private long segmentNumber = NO_SEGMENT;
  private long endOffset;
  private long maxTimestamp;
  private int sizeBytes;

  /** The run before the first one. */
  private SegmentRun base = NO_RUN;

  // The run before the last one.
  private long previousSegmentNumber;
  private long previousEndOffset;
  private long previousMaxTimestamp;

  private byte[] varints = NO_BYTES;

  // The packed runs are in [varintsStart, varintsEnd).
  private int varintsStart;
  private int varintsEnd;

  /** Entry points into the packed runs of a long backlog, in offset order. */
  private List<SeekPoint> seekPoints = List.of();

  private long packedBatchBytes;

  /** Restores a list from {@link #getPackedRuns} and the runs that follow those. */
  static SegmentRunList fromSnapshot(PackedRuns packed, List<SegmentRun> laterRuns) {
    var runs = new SegmentRunList();
    SegmentRun run = packed.base();
    for (var input = ByteBuffer.wrap(packed.varints()); input.hasRemaining(); ) {
      run = unpackRun(input, run);
      runs.addStoredRun(run);
    }
    laterRuns.forEach(runs::addStoredRun);
    return runs;
  }

  /**
   * Returns a read-only copy in constant time. It shares {@code varints}, whose used part is never
   * overwritten.
   */
  SegmentRunList copyRuns() {
    var copy = new SegmentRunList();
    copy.segmentNumber = segmentNumber;
    copy.endOffset = endOffset;
    copy.maxTimestamp = maxTimestamp;
    copy.sizeBytes = sizeBytes;
    copy.base = base;
    copy.previousEndOffset = previousEndOffset;
    copy.varints = varints;
    copy.varintsStart = varintsStart;
    copy.varintsEnd = varintsEnd;
    return copy;
  }

  /** Returns the runs that overlap the offsets. Consume it before the list changes. */
  Stream<SegmentRun> streamRuns(long rangeStartOffset, long rangeEndOffset) {
    var start = new SeekPoint(varintsStart, base);
    for (SeekPoint point : seekPoints) {
      if (point.index() > varintsStart && point.previous().endOffset() <= rangeStartOffset) {
        start = point;
      }
    }
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(iterateRuns(start), Spliterator.ORDERED), false)
        .takeWhile(run -> Math.max(rangeStartOffset, run.startOffset()) < rangeEndOffset)
        .filter(run -> run.endOffset() > rangeStartOffset);
  }

  PackedRuns getPackedRuns() {
    return new PackedRuns(
        varintsStart == varintsEnd ? NO_RUN : base,
        Arrays.copyOfRange(varints, varintsStart, varintsEnd));
  }

  List<SegmentRun> getUnpackedRuns() {
    return isEmpty() ? List.of() : List.of(getLastRun());
  }

  boolean isEmpty() {
    return segmentNumber == NO_SEGMENT;
  }

  SegmentRun getFirstRun() {
    return varintsStart == varintsEnd ? getLastRun() : unpackRun(wrapVarints(varintsStart), base);
  }

  SegmentRun getLastRun() {
    return new SegmentRun(segmentNumber, previousEndOffset, endOffset, maxTimestamp, sizeBytes);
  }

  /** Returns the size of the batches of all runs. */
  long getBatchBytes() {
    return packedBatchBytes + sizeBytes;
  }

  int getPackedSizeBytes() {
    return varintsEnd - varintsStart;
  }

  /** Adds batches that follow the last run, and are in its segment or a later one. */
  void addBatches(
      long newSegmentNumber, long startOffset, long newEndOffset, long timestamp, int batchBytes) {
    if (newSegmentNumber != segmentNumber) {
      SegmentRun previous;
      if (isEmpty()) {
        base = new SegmentRun(newSegmentNumber, startOffset, startOffset, timestamp, 0);
        previous = base;
      } else {
        previous = getLastRun();
        packLastRun();
      }
      previousSegmentNumber = previous.segmentNumber();
      previousEndOffset = previous.endOffset();
      previousMaxTimestamp = previous.maxTimestamp();
      segmentNumber = newSegmentNumber;
      maxTimestamp = timestamp;
      sizeBytes = 0;
    }
    endOffset = newEndOffset;
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    sizeBytes += batchBytes;
  }

  /** Removes the runs that end at or before {@code offset}. */
  void removeRuns(long offset) {
    if (offset >= endOffset) {
      segmentNumber = NO_SEGMENT;
      sizeBytes = 0;
    }
    ByteBuffer input = wrapVarints(varintsStart);
    while (input.hasRemaining()) {
      SegmentRun run = unpackRun(input, base);
      if (run.endOffset() > offset) {
        break;
      }
      base = run;
      packedBatchBytes -= run.sizeBytes();
      varintsStart = input.position();
    }
    // Copying after each flush would take time in proportion to the whole backlog.
    if (varintsStart > getPackedSizeBytes()) {
      resizeVarints(getPackedSizeBytes());
    }
  }

  /** Returns the runs in offset order. The list must not change during the iteration. */
  @Override
  public Iterator<SegmentRun> iterator() {
    return iterateRuns(new SeekPoint(varintsStart, base));
  }

  private Iterator<SegmentRun> iterateRuns(SeekPoint start) {
    return new Iterator<>() {
      private final ByteBuffer input = wrapVarints(start.index());
      private SegmentRun run = start.previous();
      private boolean finished = isEmpty();

      @Override
      public boolean hasNext() {
        return !finished;
      }

      @Override
      public SegmentRun next() {
        finished = !input.hasRemaining();
        run = finished ? getLastRun() : unpackRun(input, run);
        return run;
      }
    };
  }

  private void addStoredRun(SegmentRun run) {
    // A reader would take a negative segmentNumber for a trimmed one, and retry without a report.
    if (run.segmentNumber() <= segmentNumber || (!isEmpty() && run.startOffset() != endOffset)) {
      throw new CorruptWalException(
          "%s does not follow segmentNumber=%d, endOffset=%d", run, segmentNumber, endOffset);
    }
    addBatches(
        run.segmentNumber(),
        run.startOffset(),
        run.endOffset(),
        run.maxTimestamp(),
        run.sizeBytes());
  }

  private void packLastRun() {
    if (varints.length - varintsEnd < MAX_PACKED_RUN_BYTES) {
      resizeVarints(getPackedSizeBytes() + getPackedSizeBytes() / 4 + 2 * MAX_PACKED_RUN_BYTES);
    }
    ByteBuffer output = ByteBuffer.wrap(varints).position(varintsEnd);
    ByteUtils.writeVarlong(segmentNumber - previousSegmentNumber, output);
    ByteUtils.writeVarlong(endOffset - previousEndOffset, output);
    ByteUtils.writeVarlong(maxTimestamp - previousMaxTimestamp, output);
    ByteUtils.writeVarint(sizeBytes, output);
    varintsEnd = output.position();
    packedBatchBytes += sizeBytes;
    if (varintsEnd - (seekPoints.isEmpty() ? varintsStart : seekPoints.getLast().index())
        >= SEEK_INTERVAL_BYTES) {
      seekPoints =
          Stream.concat(seekPoints.stream(), Stream.of(new SeekPoint(varintsEnd, getLastRun())))
              .toList();
    }
  }

  /** Moves the packed runs to the start of a new array. */
  private void resizeVarints(int capacityBytes) {
    int shift = varintsStart;
    byte[] resized = new byte[capacityBytes];
    System.arraycopy(varints, shift, resized, 0, getPackedSizeBytes());
    varints = resized;
    varintsStart = 0;
    varintsEnd -= shift;
    if (shift > 0 && !seekPoints.isEmpty()) {
      seekPoints =
          seekPoints.stream()
              .filter(point -> point.index() > shift)
              .map(point -> new SeekPoint(point.index() - shift, point.previous()))
              .toList();
    }
  }

  private ByteBuffer wrapVarints(int index) {
    return ByteBuffer.wrap(varints, index, varintsEnd - index);
  }

  private static SegmentRun unpackRun(ByteBuffer input, SegmentRun previous) {
    return new SegmentRun(
        previous.segmentNumber() + ByteUtils.readVarlong(input),
        previous.endOffset(),
        previous.endOffset() + ByteUtils.readVarlong(input),
        previous.maxTimestamp() + ByteUtils.readVarlong(input),
        ByteUtils.readVarint(input));
  }
}
