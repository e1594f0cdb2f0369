package io.tidelog.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetricSamplesTest {
  @Test
  void parsesOneSeriesForEachLabelValue() throws IOException {
    List<String> names =
        Stream.concat(
                IntStream.range(0, 256).mapToObj(code -> "gateway" + (char) code),
                Stream.of("", "a\u2028b", "a\rinjected 1\rb", "a\"} 1\ninjected 1\n#", "車両"))
            .toList();
    Gauge gauge = Gauge.builder().name("requests").labelNames("principal").build();
    names.forEach(name -> gauge.labelValues(name).set(1));
    byte[] body = HttpEndpoint.formatMetrics(MetricSnapshots.of(gauge.collect())).body();

    MetricSamples samples = MetricSamples.parseSamples(new String(body, UTF_8));

    assertEquals(names.size(), samples.valueBySeries().size());
    assertEquals(names.size(), samples.getSum("requests"));
  }
}
