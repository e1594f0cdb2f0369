package io.tidelog.tools.scenario;

import static io.tidelog.tools.scenario.ClusterSampler.COLD_BYTES;
import static io.tidelog.tools.scenario.ClusterSampler.CPU_SECONDS;
import static io.tidelog.tools.scenario.ClusterSampler.FETCH_RESPONSES;
import static io.tidelog.tools.scenario.ClusterSampler.PRODUCED_BYTES;
import static io.tidelog.tools.scenario.ClusterSampler.PRODUCE_REQUESTS;
import static io.tidelog.tools.scenario.RunResults.findMax;

import com.google.errorprone.annotations.FormatMethod;
import io.tidelog.cloud.s3.ObjectUsage;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.scenario.ClusterRecording.Sample;
import io.tidelog.tools.scenario.RunResults.Interval;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Summarizes a run as Markdown tables with one row per phase. */
final class MarkdownReport {

  private final RunResults run;
  private final StringBuilder text = new StringBuilder();

  private MarkdownReport(RunResults run) {
    this.run = run;
  }

  static String formatReport(RunResults run) {
    var report = new MarkdownReport(run);
    report.appendThroughput();
    report.appendLatencies();
    report.appendObjectUsage();
    report.appendEvents();
    report.appendVerification();
    return report.text.toString();
  }

  private void appendThroughput() {
    appendHeader(
        "Phase",
        "Brokers at its end: running / desired",
        "In MB/s",
        "Out MB/s",
        "Replay MB/s",
        "Produce/s",
        "Fetch/s",
        "Mean Produce time in a broker ms",
        "Broker cores",
        "Broker CPU s/GB",
        "Leader cores",
        "Largest broker RSS MB");
    for (Phase phase : Phase.listIntervals()) {
      Interval interval = run.getInterval(phase);
      List<Sample> samples = run.listClusterSamples(interval);
      if (samples.size() > 1) {
        double inMbPerSecond =
            run.computeRate(
                ScenarioRole.listWriters(), interval, BenchResult.Sample::inMbPerSecond);
        double cores = computeCounterRate(samples, CPU_SECONDS);
        int leaderId = samples.getLast().leaderId();
        appendLine(
            "| %s | %d / %d | %,.0f | %,.0f | %,.0f | %,.0f | %,.0f | %.0f | %.1f | %.1f | %.2f | %,.0f |",
            phase.getTitle(),
            samples.getLast().brokerCount(),
            samples.getLast().desiredBrokerCount(),
            inMbPerSecond,
            run.computeRate(
                ScenarioRole.listWriters(), interval, BenchResult.Sample::outMbPerSecond),
            run.computeRate(
                List.of(ScenarioRole.REPLAY), interval, BenchResult.Sample::outMbPerSecond),
            computeCounterRate(samples, PRODUCE_REQUESTS),
            computeCounterRate(samples, FETCH_RESPONSES),
            1e3
                * computeCounterRate(samples, ClusterSampler.PRODUCE_LATENCY_SECONDS)
                / computeCounterRate(samples, PRODUCE_REQUESTS),
            cores,
            cores * 1e3 / inMbPerSecond,
            computeRate(
                samples, sample -> sample.cpuSecondsByController().getOrDefault(leaderId, 0.0)),
            findMax(samples, Sample::maxBrokerResidentBytes) / 1e6);
      }
    }
  }

  private void appendLatencies() {
    for (ScenarioRole part : ScenarioRole.listWriters()) {
      appendHeader(
          "Phase, " + part + " clients",
          "Round trip p50 / p99 ms",
          "Ack p50 / p99 / p99.9 ms",
          "End-to-end p99 ms",
          "Longest pause: write / consume / commit ms");
      for (Phase phase : Phase.listIntervals()) {
        List<BenchResult.Sample> samples = run.listLoadSamples(part, run.getInterval(phase));
        double[] roundTripsMs =
            run.listClusterSamples(run.getInterval(phase)).stream()
                .flatMap(sample -> sample.roundTripsMs().stream())
                .mapToDouble(value -> value)
                .sorted()
                .toArray();
        BenchResult.Latency acknowledgement =
            BenchResult.Latency.mergeAll(
                samples.stream().map(BenchResult.Sample::acknowledgementMs).toList());
        appendLine(
            "| %s | %.1f / %.1f | %,.1f / %,.1f / %,.0f | %,.0f | %,.0f / %,.0f / %,.0f |",
            phase.getTitle(),
            getQuantile(roundTripsMs, 0.5),
            getQuantile(roundTripsMs, 0.99),
            acknowledgement.p50(),
            acknowledgement.p99(),
            acknowledgement.p999(),
            BenchResult.Latency.mergeAll(
                    samples.stream().map(BenchResult.Sample::endToEndMs).toList())
                .p99(),
            findMax(samples, sample -> sample.longestPauseMs().write()),
            findMax(samples, sample -> sample.longestPauseMs().consume()),
            findMax(samples, sample -> sample.longestPauseMs().commit()));
      }
    }
  }

  private void appendObjectUsage() {
    appendHeader(
        "Phase",
        "PUT/s",
        "GET/s",
        "DELETE/s",
        "Written / produced bytes",
        "Read MB/s",
        "Cold fetch MB/s",
        "Stored GB at its end",
        "Largest backlog MB");
    for (Phase phase : Phase.listIntervals()) {
      List<Sample> samples = run.listClusterSamples(run.getInterval(phase));
      if (samples.size() > 1) {
        appendLine(
            "| %s | %,.1f | %,.1f | %,.1f | %.2f | %,.0f | %,.0f | %,.1f | %,.0f |",
            phase.getTitle(),
            computeUsageRate(samples, ObjectUsage::putCount),
            computeUsageRate(samples, ObjectUsage::getCount),
            computeUsageRate(samples, ObjectUsage::deleteCount),
            computeUsageRate(samples, ObjectUsage::writtenBytes)
                / computeCounterRate(samples, PRODUCED_BYTES),
            computeUsageRate(samples, ObjectUsage::readBytes) / 1e6,
            computeCounterRate(samples, COLD_BYTES) / 1e6,
            samples.getLast().objectUsage().storedBytes() / 1e9,
            findMax(samples, Sample::maxUnuploadedBytes) / 1e6);
      }
    }
  }

  private void appendEvents() {
    appendHeader(
        "Phase",
        "Ownership change",
        "Count",
        "Partitions",
        "Longest ms",
        "Last end, s after the phase's start");
    for (Phase phase : Phase.listIntervals()) {
      Interval interval = run.getInterval(phase);
      run.cluster().events().stream()
          .filter(event -> interval.containsTime(event.startTimeMs()))
          .collect(
              Collectors.groupingBy(ClusterStatus.Event::type, TreeMap::new, Collectors.toList()))
          .forEach(
              (type, events) ->
                  appendLine(
                      "| %s | %s | %d | %,d | %,.0f | %.1f |",
                      phase.getTitle(),
                      type.name().toLowerCase(Locale.ROOT),
                      events.size(),
                      events.stream().mapToInt(ClusterStatus.Event::partitionCount).sum(),
                      findMax(events, ClusterStatus.Event::durationMs),
                      findMax(
                          events,
                          event ->
                              (event.startTimeMs() + event.durationMs() - interval.startMs())
                                  / 1e3)));
    }
  }

  private void appendVerification() {
    appendHeader("Part", "Processes", "Acknowledged records", "Delivered records");
    for (ScenarioRole part : ScenarioRole.listLoads()) {
      List<BenchResult> results = run.getResults(part);
      appendLine(
          "| %s | %d | %,d | %,d |",
          part,
          results.size(),
          results.stream().mapToLong(BenchResult::acknowledgedRecordCount).sum(),
          results.stream()
              .flatMap(result -> result.deliveredRecordCounts().stream())
              .mapToLong(count -> count)
              .sum());
    }
    List<String> failures = run.listFailures();
    appendLine("%nVerification %s.", failures.isEmpty() ? "passed" : "FAILED");
    failures.forEach(failure -> appendLine("- %s", failure));
  }

  private static double computeCounterRate(List<Sample> samples, String name) {
    return computeRate(samples, sample -> sample.brokerCounters().getOrDefault(name, 0.0));
  }

  private static double computeUsageRate(
      List<Sample> samples, ToDoubleFunction<ObjectUsage> getValue) {
    return computeRate(samples, sample -> getValue.applyAsDouble(sample.objectUsage()));
  }

  private static double computeRate(List<Sample> samples, ToDoubleFunction<Sample> getValue) {
    return (getValue.applyAsDouble(samples.getLast()) - getValue.applyAsDouble(samples.getFirst()))
        * 1e3
        / (samples.getLast().wallTimeMs() - samples.getFirst().wallTimeMs());
  }

  private static double getQuantile(double[] sortedValues, double quantile) {
    return sortedValues.length == 0
        ? Double.NaN
        : sortedValues[(int) (quantile * sortedValues.length)];
  }

  private void appendHeader(String... titles) {
    appendLine("%n| %s |%n|%s", String.join(" | ", titles), "---|".repeat(titles.length));
  }

  @FormatMethod
  private void appendLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
