package io.tidelog.log;

import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * The confirmed, unuploaded offsets of a WAL's tails at one moment. The log's thread creates it in
 * constant time per tail, and a worker then decodes the run lists. Immutable.
 */
final class FlushCandidates {
  /** The offsets [startOffset, confirmedEndOffset) of one tail. */
  private record Candidate(
      TailKey key,
      long startOffset,
      long confirmedEndOffset,
      SegmentRunList runs,
      List<AbortedTransaction> abortedTransactions) {
    List<SegmentRun> listRuns(long endSegmentNumber) {
      return runs.streamRuns(startOffset, confirmedEndOffset)
          .takeWhile(run -> run.segmentNumber() < endSegmentNumber)
          .toList();
    }
  }

  private final List<Candidate> candidates = new ArrayList<>();

  FlushCandidates(List<WalTail> tails) {
    for (WalTail tail : tails) {
      long startOffset = tail.getUploadedOffset();
      long endOffset = tail.getConfirmedEndOffset();
      candidates.add(
          new Candidate(
              tail.key,
              startOffset,
              endOffset,
              tail.copyRuns(),
              tail.state.getAbortedTransactions(startOffset, endOffset)));
    }
  }

  /** Returns one run of each needed segment below {@code endSegmentNumber}, in WAL order. */
  List<SegmentRun> listSegmentRuns(long endSegmentNumber) {
    var runsBySegmentNumber = new TreeMap<Long, SegmentRun>();
    for (Candidate candidate : candidates) {
      for (SegmentRun run : candidate.listRuns(endSegmentNumber)) {
        runsBySegmentNumber.putIfAbsent(run.segmentNumber(), run);
      }
    }
    return List.copyOf(runsBySegmentNumber.values());
  }

  /** Returns a builder for each tail that has offsets below {@code endSegmentNumber}. */
  List<SegmentSlice.Builder> createBuilders(long endSegmentNumber) {
    List<SegmentSlice.Builder> builders = new ArrayList<>();
    for (Candidate candidate : candidates) {
      List<SegmentRun> runs = candidate.listRuns(endSegmentNumber);
      if (!runs.isEmpty()) {
        long endOffset = Math.min(runs.getLast().endOffset(), candidate.confirmedEndOffset());
        builders.add(
            new SegmentSlice.Builder(
                candidate.key(),
                candidate.startOffset(),
                endOffset,
                candidate.abortedTransactions().stream()
                    .filter(transaction -> transaction.markerOffset() < endOffset)
                    .toList()));
      }
    }
    return builders;
  }
}
