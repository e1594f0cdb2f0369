package io.tidelog.metadata.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RouteLogTest {
  private static final int CHANGES_PER_VERSION = 7;
  private final RouteLog log = new RouteLog();

  @Test
  void returnsAllChangesAfterEachVersionThatItCallsComplete() {
    recordVersions(1, 10);
    RouteLog.Range earlyRange = log.getChangesAfter(8);
    int lastVersion = 200_000;
    recordVersions(11, lastVersion);

    long oldestVersion =
        LongStream.range(0, lastVersion).filter(log::isCompleteAfter).findFirst().orElseThrow();
    assertTrue(oldestVersion > 0);
    assertChanges(oldestVersion + 1, lastVersion, log.getChangesAfter(oldestVersion));
    assertChanges(9, 10, earlyRange);
    assertTrue(log.hasChangeAfter(lastVersion - 1));
    assertFalse(log.hasChangeAfter(lastVersion));
  }

  private void recordVersions(long firstVersion, long lastVersion) {
    streamPartitionIds(firstVersion, lastVersion)
        .forEach(partitionId -> log.recordChange(partitionId, partitionId / CHANGES_PER_VERSION));
  }

  private static void assertChanges(long firstVersion, long lastVersion, RouteLog.Range range) {
    assertArrayEquals(
        streamPartitionIds(firstVersion, lastVersion).toArray(),
        Arrays.copyOfRange(range.partitionIds(), range.startIndex(), range.endIndex()));
  }

  private static LongStream streamPartitionIds(long firstVersion, long lastVersion) {
    return LongStream.range(
        firstVersion * CHANGES_PER_VERSION, (lastVersion + 1) * CHANGES_PER_VERSION);
  }
}
