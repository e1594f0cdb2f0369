package io.tidelog.tools.bench;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.Locale;
import java.util.stream.Collectors;

/** Formats progress and results for a terminal. */
public final class ResultFormatter {
  private ResultFormatter() {}

  public static String formatSample(BenchResult.Sample sample) {
    return String.format(
        Locale.ROOT,
        "%4d s  in %7.1f MB/s  out %7.1f MB/s  ack p50 %6.1f p99 %7.1f ms  end-to-end p99 %7.1f ms  cores: %s, steal %.2f%s",
        sample.second(),
        sample.inMbPerSecond(),
        sample.outMbPerSecond(),
        sample.acknowledgementMs().p50(),
        sample.acknowledgementMs().p99(),
        sample.endToEndMs().p99(),
        sample.cores().entrySet().stream()
            .map(entry -> String.format(Locale.ROOT, "%s %.2f", entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(", ")),
        sample.stealCores(),
        sample.warmup() ? "  (warm-up)" : "");
  }

  public static String formatResult(BenchResult result) {
    var text = new StringBuilder();
    appendRow(
        text,
        "Workload",
        "%s, %s clients, %d brokers, %d topics, %d partitions, %d producers, %.0f s measured",
        result.shape(),
        result.client(),
        result.brokerCount(),
        result.topicCount(),
        result.partitionCount(),
        result.producerCount(),
        result.measuredSeconds());
    appendRow(
        text,
        "Throughput",
        "%.1f MB/s in (%.1f offered), %.1f MB/s out, %.0f records/s",
        result.inMbPerSecond(),
        result.offeredMbPerSecond(),
        result.outMbPerSecond(),
        result.recordsPerSecond());
    if (result.producerCount() > 0) {
      appendLatency(text, "Acknowledgement", result.acknowledgementMs());
      appendLatency(text, "End to end", result.endToEndMs());
      appendRow(
          text,
          "Longest pause",
          "write %.0f ms, consume %.0f ms, commit %.0f ms",
          result.longestPauseMs().write(),
          result.longestPauseMs().consume(),
          result.longestPauseMs().commit());
    }
    result
        .cpu()
        .forEach(
            (name, usage) ->
                appendRow(
                    text,
                    "CPU " + name,
                    "%.2f cores, %.2f s/GB, %.2f us/record",
                    usage.cores(),
                    usage.secondsPerGb(),
                    usage.microsecondsPerRecord()));
    appendRow(
        text,
        "Steal time",
        "%.2f cores, at most %.2f in one second",
        result.stealCores(),
        result.timeline().stream()
            .filter(sample -> !sample.warmup())
            .mapToDouble(BenchResult.Sample::stealCores)
            .max()
            .orElse(0));
    result
        .produceStageMs()
        .forEach(
            (stage, time) ->
                appendRow(
                    text,
                    "Stage " + stage,
                    "mean %.3f ms, p50 %.3f ms, p99 %.3f ms, %d samples",
                    time.mean(),
                    time.p50(),
                    time.p99(),
                    time.sampleCount()));
    BenchResult.VolumeTraffic volumes = result.volumeTraffic();
    if (volumes != null) {
      appendRow(
          text,
          "Volume traffic",
          "%.1f MB/s written, %.1f MB/s read, %.0f operations/s",
          volumes.writeMbPerSecond(),
          volumes.readMbPerSecond(),
          volumes.operationsPerSecond());
    }
    appendRow(
        text,
        "Records",
        "%d acknowledged, delivered to each group %s, %d redelivered",
        result.acknowledgedRecordCount(),
        result.deliveredRecordCounts(),
        result.redeliveredRecordCount());
    appendRow(
        text,
        "Verification",
        "%s",
        result.verified() ? "passed" : "FAILED " + result.violationCounts());
    result.violationExamples().forEach(example -> appendRow(text, "", "%s", example));
    return text.toString();
  }

  private static void appendLatency(StringBuilder text, String label, BenchResult.Latency latency) {
    appendRow(
        text,
        label,
        "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms",
        latency.p50(),
        latency.p99(),
        latency.p999(),
        latency.max());
  }

  @FormatMethod
  private static void appendRow(
      StringBuilder text, String label, @FormatString String format, Object... arguments) {
    text.append("%-20s".formatted(label))
        .append(String.format(Locale.ROOT, format, arguments))
        .append('\n');
  }
}
