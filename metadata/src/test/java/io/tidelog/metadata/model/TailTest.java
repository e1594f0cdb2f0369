package io.tidelog.metadata.model;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class TailTest {
  private final OpenTransaction spanning = new OpenTransaction(1, (short) 0, 1);
  private final OpenTransaction ended = new OpenTransaction(2, (short) 0, 2);
  private final OpenTransaction succeeded = new OpenTransaction(3, (short) 0, 3);
  private final Tail openTail =
      new Tail(0, 1, 0, Tail.OPEN_END).withStart(10, List.of(spanning, ended, succeeded));

  @Test
  void abortsEveryTransactionAtTheStartOfLostOpenTail() {
    assertEquals(List.of(spanning, ended, succeeded), openTail.listTransactionsToAbort());
  }

  @Test
  void abortsTransactionsThatEndedInLostSealedTailBeforeTheirSuccessorsStart() {
    Tail sealed = openTail.withEnd(20, List.of(spanning, new OpenTransaction(3, (short) 0, 11)));

    assertEquals(List.of(succeeded, ended), sealed.listTransactionsToAbort());
    assertEquals(new LostRange(0, 10, 20), LostRange.of(sealed));
  }

  @Test
  void endsLostOpenTailAtItsRecordedRange() {
    assertEquals(100, getLostEndOffset(List.of(new LostRange(0, 5, 100)), true));
    assertEquals(10, getLostEndOffset(List.of(new LostRange(0, 5, 8)), true));
  }

  @Test
  void skipsOffsetsWithoutARangeOnlyIfItMayBeUnrecorded() {
    List<LostRange> earlierRanges = List.of(new LostRange(-1, 0, 5));

    assertEquals(10, getLostEndOffset(earlierRanges, false));
    assertEquals(10 + Wal.LOST_OFFSET_COUNT, getLostEndOffset(earlierRanges, true));
  }

  private long getLostEndOffset(List<LostRange> ranges, boolean mayBeUnrecorded) {
    return new Partition(1, 0, 1, null, 0, List.of(openTail), ranges, 0)
        .getLostEndOffset(openTail, mayBeUnrecorded);
  }
}
