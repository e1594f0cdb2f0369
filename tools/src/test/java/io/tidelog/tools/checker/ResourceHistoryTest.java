package io.tidelog.tools.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.tools.checker.ResourceHistory.Unit;
import java.time.Duration;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ResourceHistoryTest {
  @Test
  void reportsASteadyLeak() {
    assertEquals(
        List.of("threads grew from 190 to 250"), findGrowth(60, minute -> 100 + 3L * minute));
  }

  @Test
  void acceptsAWarmUpAndALateSpike() {
    assertEquals(
        List.of(), findGrowth(60, minute -> minute > 55 ? 5000 : 10L * Math.min(minute, 20)));
  }

  @Test
  void acceptsGrowthDuringAShortRun() {
    assertEquals(List.of(), findGrowth(15, minute -> 100L * minute));
  }

  private static List<String> findGrowth(int minuteCount, IntToLongFunction valueByMinute) {
    var history = new ResourceHistory();
    for (int minute = 0; minute < minuteCount; minute++) {
      history.addSample(
          "threads", Unit.COUNT, Duration.ofMinutes(minute), valueByMinute.applyAsLong(minute));
    }
    return history.findGrowth();
  }
}
