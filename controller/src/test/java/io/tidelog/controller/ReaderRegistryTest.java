package io.tidelog.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.model.Reader;
import io.tidelog.metadata.protocol.ReaderQuery;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReaderRegistryTest {
  private static final long PARTITION_ID = 7;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ReaderRegistry registry = new ReaderRegistry(scheduler);

  @Test
  void listsAnImpairedReaderOnlyWhileNoOtherIsIntact() {
    var address = new Address("localhost", 1);
    var impaired = new Reader(0, address, address, "", Map.of(), 0, Map.of(), List.of("broker 1"));
    var intact = new Reader(1, address, address, "", Map.of(), 0, Map.of());
    assertEquals(
        List.of(impaired),
        registry.answerQuery(new ReaderQuery.ReportReader(impaired, false)).readers());

    ReaderQuery.Readers answer = registry.answerQuery(new ReaderQuery.ReportReader(intact, false));

    assertEquals(List.of(intact), answer.readers());
    assertEquals(List.of(impaired), answer.impairedReaders());
  }

  @Test
  void desiresTheReadersThatCarryTheLoadAtSeventyPercent() {
    assertEquals(0, registry.answerQuery(new ReaderQuery.ListReaders()).desiredCount());
    assertEquals(1, reportLoad(0, 0, 0).desiredCount());
    assertEquals(2, reportLoad(1, 100, 0).desiredCount());
    assertEquals(3, reportLoad(0, 100, 0).desiredCount());
  }

  @Test
  void keepsAPartitionHotUntilItsTotalRateHasHalved() {
    assertEquals(Set.of(), reportLoad(0, 0, 60_000_000).hotPartitionIds());
    assertEquals(Set.of(PARTITION_ID), reportLoad(1, 0, 40_000_000).hotPartitionIds());
    assertEquals(Set.of(PARTITION_ID), reportLoad(0, 0, 10_000_000).hotPartitionIds());
    assertEquals(Set.of(), reportLoad(0, 0, 0).hotPartitionIds());
  }

  @Test
  void removesAStoppingReaderAtOnce() {
    Reader reader = reportLoad(0, 0, 0).readers().getFirst();
    assertEquals(
        List.of(), registry.answerQuery(new ReaderQuery.ReportReader(reader, true)).readers());
  }

  /** The other readers' reports would be just as late. */
  @Test
  void callsItsListIncompleteAfterItsOwnPause() {
    ReaderQuery.Readers answer = reportLoad(0, 0, 0);
    assertFalse(answer.complete());
    for (int round = 0; round < 10; round++) {
      scheduler.runFor(200);
      answer = reportLoad(0, 0, 0);
    }
    assertTrue(answer.complete());
    scheduler.runFor(5_000);
    assertFalse(reportLoad(1, 0, 0).complete());
  }

  private ReaderQuery.Readers reportLoad(int readerId, int loadPercent, long tailBytesPerSecond) {
    var address = new Address("reader-" + readerId, 1);
    var reader =
        new Reader(
            readerId,
            address,
            address,
            "",
            Map.of(),
            loadPercent,
            Map.of(PARTITION_ID, tailBytesPerSecond));
    return registry.answerQuery(new ReaderQuery.ReportReader(reader, false));
  }
}
