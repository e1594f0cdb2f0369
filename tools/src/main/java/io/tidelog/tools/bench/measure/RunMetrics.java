package io.tidelog.tools.bench.measure;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.tools.checker.DigestChecker;
import io.tidelog.tools.client.TopicLayout;
import java.util.List;

/** What the clients of one process report to. Thread-safe. */
public record RunMetrics(
    DigestChecker checker,
    LatencyRecorder acknowledgements,
    LatencyRecorder deliveries,
    PauseTracker writePauses,
    PauseTracker consumerPauses,
    PauseTracker commitPauses) {
  /** {@code startOffsets} has each partition's end offset before the load. */
  public RunMetrics(TopicLayout layout, long[] startOffsets, int groupCount) {
    this(
        new DigestChecker(layout::getPartition, startOffsets),
        new LatencyRecorder(),
        new LatencyRecorder(),
        new PauseTracker(startOffsets.length),
        new PauseTracker(startOffsets.length * groupCount),
        new PauseTracker(groupCount));
  }

  /** Throws OperationException with {@code message} if the checker has found a violation. */
  public void requireNoViolation(String message) {
    List<String> examples = checker.getViolations().getExamples();
    if (!examples.isEmpty()) {
      throw new OperationException(message + ": " + examples);
    }
  }
}
