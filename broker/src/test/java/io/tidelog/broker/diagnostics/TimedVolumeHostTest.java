package io.tidelog.broker.diagnostics;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimedVolumeHostTest {
  private static final long MS = 1_000_000;

  @ParameterizedTest
  @ValueSource(
      classes = {
        TimedVolumeHost.class,
        TimedVolumeHost.TimedVolume.class,
        TimedVolumeHost.TimedStream.class
      })
  void delegatesEveryDefaultMethod(Class<?> decorator) {
    assertEquals(
        List.of(), Arrays.stream(decorator.getMethods()).filter(Method::isDefault).toList());
  }

  @Test
  void countsEachPauseOnceHoweverManyWritesWait() {
    var times = new VolumeWriteTimes("service-1", 0);
    for (long secondMs = 0; secondMs < 10_000; secondMs += 1000) {
      for (long startMs = secondMs; startMs < secondMs + 1000; startMs += 5) {
        times.recordWrite(startMs * MS, Math.max(startMs + 1, secondMs + 300) * MS, 4096);
      }
    }

    assertEquals(
        Optional.of(new Diagnostics.VolumeStall("service-1", 3000, 9300, 300, 700)),
        times.describeStalls(10_000 * MS));
    assertEquals(3.0, times.getStalledSeconds());

    times.recordWrite(60_000 * MS, 60_200 * MS, 4096);
    assertEquals(200, times.describeStalls(60_200 * MS).orElseThrow().stalledMs());
    assertEquals(Optional.empty(), times.describeStalls(600_000 * MS));
  }
}
