package io.tidelog.cli.console;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.http.MetricSamples;
import org.junit.jupiter.api.Test;

class TrafficSampleTest {
  @Test
  void theIncomingTrafficIncludesWhatLinksCopy() {
    MetricSamples rates =
        MetricSamples.parseSamples(
            """
            tidelog_produce_bytes_total 1000
            tidelog_link_copied_bytes_total 2000000
            """);
    assertEquals(2_001_000, TrafficSample.of(0, rates).bytesInPerSecond());
  }
}
