package io.tidelog.broker.partition;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TrafficBreakdownTest {
  @Test
  void exportsOnlyTheBusiestSeries() {
    Map<String, TrafficCounters> countersByName = new HashMap<>();
    for (int sizeBytes = 0; sizeBytes < 5000; sizeBytes++) {
      countersByName
          .computeIfAbsent(Integer.toString(sizeBytes), _ -> new TrafficCounters())
          .recordFetch(sizeBytes);
    }

    IntSummaryStatistics names =
        new TrafficBreakdown("topic", () -> countersByName)
            .collect().get(0).getDataPoints().stream()
                .mapToInt(point -> Integer.parseInt(point.getLabels().get("topic")))
                .summaryStatistics();

    assertEquals(2000, names.getCount());
    assertEquals(3000, names.getMin());
  }
}
