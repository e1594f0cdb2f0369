package io.tidelog.tools.bench.measure;

/** What the clients of one process report to. Thread-safe. */
public record RunMetrics(
    LoadViolations violations,
    RecordDigests acknowledged,
    LatencyRecorder acknowledgements,
    LatencyRecorder deliveries,
    PauseTracker writePauses,
    PauseTracker consumerPauses,
    PauseTracker commitPauses) {
  public static RunMetrics createMetrics(
      int partitionCount, int groupCount, LoadViolations violations) {
    return new RunMetrics(
        violations,
        new RecordDigests(partitionCount),
        new LatencyRecorder(),
        new LatencyRecorder(),
        new PauseTracker(partitionCount),
        new PauseTracker(partitionCount * groupCount),
        new PauseTracker(groupCount));
  }
}
