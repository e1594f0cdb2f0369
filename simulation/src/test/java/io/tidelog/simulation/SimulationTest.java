package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tidelog.log.LogEvent;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 1_500;
  private static final int READER_SEED_COUNT = 30;
  private static final int UNDELETE_SEED_COUNT = 40;
  private static final int LINK_SEED_COUNT = 40;

  private static final List<String> REQUIRED_PATHS =
      List.of(
          "failure.SEGMENT_ALLOCATION",
          "failure.BATCH_COPY",
          "failure.VOLUME_WRITE",
          "append.regular",
          "disk.damaged",
          "disk.empty",
          "disk.old",
          "produce.overtaking_batch",
          "produce.OUT_OF_ORDER_SEQUENCE_NUMBER",
          "coordinator.INVALID_PRODUCER_ID_MAPPING",
          "coordinator.PRODUCER_FENCED",
          "transaction.committed",
          "group.commit.NOT_COORDINATOR",
          "group.transaction.NONE",
          "group.offset.UNSTABLE_OFFSET_COMMIT",
          "removed.by_retention",
          "removed.by_compaction",
          "removed.with_topic");

  @Test
  void fixedSeedsKeepEveryInvariantAndReachEveryLogEvent() {
    Set<String> reachedPaths = ConcurrentHashMap.newKeySet();
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(seed -> reachedPaths.addAll(runSeed(seed).getCounts().keySet()));
    Set<LogEvent> missedEvents = EnumSet.allOf(LogEvent.class);
    missedEvents.removeIf(event -> reachedPaths.contains("log." + event));
    missedEvents.remove(LogEvent.WAL_CORRUPT);
    // Only about one seed in 200 has it, so DualWriteTest draws its own faults.
    missedEvents.remove(LogEvent.HANDOFF_DUAL_WRITE);
    assertEquals(Set.of(), missedEvents);
    assertEquals(
        List.of(), REQUIRED_PATHS.stream().filter(path -> !reachedPaths.contains(path)).toList());
  }

  @Test
  void aReaderKeepsEveryInvariant() {
    Set<String> reachedPaths = ConcurrentHashMap.newKeySet();
    LongStream.range(0, READER_SEED_COUNT)
        .parallel()
        .forEach(
            index ->
                reachedPaths.addAll(
                    runSeed(Simulation.FIRST_READER_SEED + index).getCounts().keySet()));
    assertEquals(
        List.of(),
        Stream.of("reader.tail_read", "fetch.OFFSET_OUT_OF_RANGE", "removed.by_compaction")
            .filter(path -> !reachedPaths.contains(path))
            .toList());
  }

  @Test
  void aLinkCopiesAndRelaysThroughFaultsAndPromotions() {
    Set<String> reachedPaths = ConcurrentHashMap.newKeySet();
    LongStream.range(Simulation.FIRST_LINK_SEED, Simulation.FIRST_LINK_SEED + LINK_SEED_COUNT)
        .parallel()
        .forEach(seed -> reachedPaths.addAll(runSeed(seed).getCounts().keySet()));
    assertEquals(
        List.of(),
        Stream.of(
                "link.promoted", "link.relayed_duplicate", "link.gap", "link.aborted_at_promotion")
            .filter(path -> !reachedPaths.contains(path))
            .toList());
    assertEquals(
        runSeed(Simulation.FIRST_LINK_SEED).getDigest(),
        runSeed(Simulation.FIRST_LINK_SEED).getDigest());
  }

  @Test
  void onlyAnUndoRevealsDeletedRecordsAndTheyAreIntact() {
    Set<String> reachedPaths = ConcurrentHashMap.newKeySet();
    LongStream.range(
            Simulation.FIRST_UNDELETE_SEED, Simulation.FIRST_UNDELETE_SEED + UNDELETE_SEED_COUNT)
        .parallel()
        .forEach(seed -> reachedPaths.addAll(runSeed(seed).getCounts().keySet()));

    assertEquals(
        List.of(),
        Stream.of("undo.topic", "undo.records", "undo.retention")
            .filter(path -> !reachedPaths.contains(path))
            .toList());
  }

  @Test
  void aSeedDeterminesItsRun() {
    for (long seed = 0; seed < 20; seed++) {
      assertEquals(runSeed(seed).getDigest(), runSeed(seed).getDigest(), "seed=" + seed);
    }
    assertNotEquals(runSeed(0).getDigest(), runSeed(1).getDigest());
  }

  private static Trace runSeed(long seed) {
    try {
      return Simulation.runSeed(seed);
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("Reproduce with: simulation/run --trace " + seed + " 1 1", e);
    }
  }
}
