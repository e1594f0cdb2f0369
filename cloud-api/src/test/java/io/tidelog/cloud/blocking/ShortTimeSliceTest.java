package io.tidelog.cloud.blocking;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;

class ShortTimeSliceTest {
  private static final Path STATISTICS_FILE = Path.of("/proc/thread-self/sched");

  @Test
  void shortensTheSliceOfItsThreadsButNotOfThoseThatTheyStart() throws Exception {
    String[] release = System.getProperty("os.version").split("\\D+", -1);
    assumeTrue(
        100 * Integer.parseInt(release[0]) + Integer.parseInt(release[1]) >= 612
            && Files.exists(STATISTICS_FILE),
        "Needs Linux 6.12 with scheduler statistics");
    ThreadFactory plainFactory = Thread.ofPlatform().factory();

    List<Long> slicesNs =
        callOnThread(
            ShortTimeSlice.wrapFactory(plainFactory),
            () ->
                List.of(
                    readSliceNs(), callOnThread(plainFactory, ShortTimeSliceTest::readSliceNs)));

    assertEquals(List.of(ShortTimeSlice.SLICE_NS, readSliceNs()), slicesNs);
  }

  private static <T> T callOnThread(ThreadFactory factory, Callable<T> task) throws Exception {
    try (var executor = Executors.newSingleThreadExecutor(factory)) {
      return executor.submit(task).get();
    }
  }

  private static long readSliceNs() throws IOException {
    return Long.parseLong(
        Files.readString(STATISTICS_FILE).replaceAll("(?s).*\\nse\\.slice\\s*:\\s*(\\d+).*", "$1"));
  }
}
