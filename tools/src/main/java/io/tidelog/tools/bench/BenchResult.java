package io.tidelog.tools.bench;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.tools.bench.measure.LatencyRecorder;
import io.tidelog.tools.checker.LoadAnomaly;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a run, which is also its JSON form. MB and GB are decimal, and count record
 * values. Verification covers the whole run; the other figures exclude the warm-up.
 *
 * @param cpu by process group; per GB and per record ingested, or delivered in a replay
 * @param stealCores the mean steal time of the generator's whole machine
 * @param produceStageMs by stage, in order; empty unless local brokers expose the stage histograms
 * @param volumeTraffic null without local volume services
 * @param deliveredRecordCounts by consumer group
 */
public record BenchResult(
    int formatVersion,
    String shape,
    String client,
    int brokerCount,
    int topicCount,
    int partitionCount,
    int producerCount,
    double measuredSeconds,
    double offeredMbPerSecond,
    double inMbPerSecond,
    double outMbPerSecond,
    double recordsPerSecond,
    Latency acknowledgementMs,
    Latency endToEndMs,
    Pauses longestPauseMs,
    Map<String, CpuUsage> cpu,
    double stealCores,
    Map<String, StageTime> produceStageMs,
    @Nullable VolumeTraffic volumeTraffic,
    long acknowledgedRecordCount,
    List<Long> deliveredRecordCounts,
    long redeliveredRecordCount,
    boolean verified,
    Map<LoadAnomaly, Long> violationCounts,
    List<String> violationExamples,
    List<Sample> timeline) {
  static final int FORMAT_VERSION = 1;

  /**
   * Percentiles from the intended send time, accurate to 1%.
   *
   * @param histogram in microseconds, in HdrHistogram's compressed Base64 form
   */
  public record Latency(double p50, double p99, double p999, double max, String histogram) {
    /** Returns the percentiles over all records of {@code latencies}. */
    public static Latency mergeAll(List<Latency> latencies) {
      Histogram total = LatencyRecorder.createHistogram();
      for (Latency latency : latencies) {
        try {
          total.add(Histogram.fromString(latency.histogram));
        } catch (DataFormatException e) {
          throw new OperationException("A result has an invalid histogram: " + e.getMessage(), e);
        }
      }
      return summarizeHistogram(total);
    }

    static Latency summarizeHistogram(Histogram microseconds) {
      ByteBuffer buffer = ByteBuffer.allocate(microseconds.getNeededByteBufferCapacity());
      int sizeBytes = microseconds.encodeIntoCompressedByteBuffer(buffer);
      return new Latency(
          microseconds.getValueAtPercentile(50) / 1e3,
          microseconds.getValueAtPercentile(99) / 1e3,
          microseconds.getValueAtPercentile(99.9) / 1e3,
          microseconds.getMaxValue() / 1e3,
          Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), sizeBytes)));
    }
  }

  /**
   * The longest times without progress: of a partition's writes, its deliveries to a group, and a
   * group's commits.
   */
  public record Pauses(double write, double consume, double commit) {
    Pauses takeMax(Pauses other) {
      return new Pauses(
          Math.max(write, other.write),
          Math.max(consume, other.consume),
          Math.max(commit, other.commit));
    }
  }

  /** The user and system time of a group of processes. */
  public record CpuUsage(double cores, double secondsPerGb, double microsecondsPerRecord) {}

  /** The time in one stage of a Produce request. Percentiles are interpolated within buckets. */
  public record StageTime(double mean, double p50, double p99, long sampleCount) {}

  /** The requests that all volume services received. */
  public record VolumeTraffic(
      double writeMbPerSecond, double readMbPerSecond, double operationsPerSecond) {}

  /** The figures of the second that ended {@code second} seconds after the first send. */
  public record Sample(
      int second,
      long wallTimeMs,
      boolean warmup,
      double inMbPerSecond,
      double outMbPerSecond,
      Latency acknowledgementMs,
      Latency endToEndMs,
      Pauses longestPauseMs,
      Map<String, Double> cores,
      double stealCores,
      Map<String, Long> residentBytes) {}
}
