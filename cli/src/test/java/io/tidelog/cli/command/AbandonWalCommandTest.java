package io.tidelog.cli.command;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class AbandonWalCommandTest {
  @Test
  void listsUploadedTransactionsWhoseMarkersMayBeLost() {
    var ended = new OpenTransaction(7, (short) 0, 3);
    var spanning = new OpenTransaction(8, (short) 0, 4);
    assertEquals(
        List.of(
            "offsets 10 to 19",
            "the transaction of producer 7 from offset 3, which is aborted even if it committed"),
        AbandonWalCommand.describeLosses(
            new Topic(1, new UUID(1, 1), "events", 1, Map.of()),
            new Tail(0, 1, 10, 20, List.of(ended, spanning), List.of(spanning)),
            List.of()));
  }

  @Test
  void namesTheRecordedRangeAfterTheRecovererHasUploadedIt() {
    assertEquals(
        List.of(
            "every record from offset 1 and its producer state; it continues at offset 1073741825"),
        AbandonWalCommand.describeLosses(
            new Topic(1, new UUID(1, 1), "events", 1, Map.of()),
            new Tail(3, 1, 1073741825, Tail.OPEN_END, List.of(), List.of()),
            List.of(new LostRange(2, 0, 1), new LostRange(3, 1, 1073741825))));
  }

  @Test
  void recognizesARangeThatRetentionHasRemoved() {
    long startOffset = 1073741825;
    var tail = new Tail(3, 1, startOffset, Tail.OPEN_END, List.of(), List.of());

    assertTrue(hasExpiredLoss(tail, startOffset, List.of()));
    assertFalse(hasExpiredLoss(tail, 0, List.of()));
    assertFalse(hasExpiredLoss(tail, startOffset, List.of(LostRange.of(tail))));
  }

  private static boolean hasExpiredLoss(Tail tail, long logStartOffset, List<LostRange> ranges) {
    return AbandonWalCommand.hasExpiredLoss(
        new Partition(1, 3, 1, null, logStartOffset, List.of(tail), ranges, 0), tail);
  }
}
