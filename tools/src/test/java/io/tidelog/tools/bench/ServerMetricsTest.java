package io.tidelog.tools.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.tidelog.cli.http.MetricSamples;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ServerMetricsTest {
  @Test
  void excludesTheWarmupAndProcessesThatMissedAScrape() {
    ServerMetrics metrics =
        ServerMetrics.subtractScrapes(
            new ServerMetrics.Scrape(0, Map.of(1L, createHistogram(50, 50, 0.01))),
            new ServerMetrics.Scrape(
                2_000_000_000,
                Map.of(1L, createHistogram(50, 150, 0.13), 2L, createHistogram(900, 900, 0.1))));
    assertEquals(Set.of("volume"), metrics.getStageTimes().keySet());
    BenchResult.StageTime time = metrics.getStageTimes().values().iterator().next();
    assertEquals(100, time.sampleCount());
    assertEquals(1.2, time.mean(), 1e-9);
    assertEquals(1.5, time.p50(), 1e-9);
    assertNull(metrics.getVolumeTraffic());
  }

  private static MetricSamples createHistogram(
      int firstBucketCount, int totalCount, double sumSeconds) {
    return MetricSamples.parseSamples(
        """
        tidelog_produce_stage_seconds_bucket{stage="volume",le="0.001"} %1$d
        tidelog_produce_stage_seconds_bucket{stage="volume",le="0.002"} %2$d
        tidelog_produce_stage_seconds_bucket{stage="volume",le="+Inf"} %2$d
        tidelog_produce_stage_seconds_count{stage="volume"} %2$d
        tidelog_produce_stage_seconds_sum{stage="volume"} %3$s
        """
            .formatted(firstBucketCount, totalCount, sumSeconds));
  }
}
