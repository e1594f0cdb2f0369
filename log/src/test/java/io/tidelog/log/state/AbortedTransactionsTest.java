package io.tidelog.log.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AbortedTransactionsTest {
  @Test
  void matchesAListAfterRandomAdditionsAndRemovals() {
    var random = new SplittableRandom(1);
    var transactions = new AbortedTransactions();
    List<AbortedTransaction> expected = new ArrayList<>();
    long nextOffset = 1000;
    for (int step = 0; step < 50_000; step++) {
      long offset = nextOffset - random.nextInt(300);
      switch (random.nextInt(100)) {
        case 0, 1, 2 -> {
          transactions.removeBelow(offset);
          expected.removeIf(aborted -> aborted.markerOffset() < offset);
        }
        case 3 -> {
          transactions.removeFrom(offset);
          expected.removeIf(aborted -> aborted.markerOffset() >= offset);
          nextOffset = offset;
        }
        default -> {
          expected.add(new AbortedTransaction(step, offset - 1, nextOffset));
          transactions.addTransaction(expected.getLast());
          nextOffset += random.nextInt(1, 5);
        }
      }
      long startOffset = nextOffset - random.nextInt(400);
      long endOffset = startOffset + random.nextInt(200);

      assertEquals(expected.size(), transactions.getCount());
      assertEquals(
          expected.stream()
              .filter(aborted -> aborted.markerOffset() >= startOffset)
              .filter(aborted -> aborted.firstOffset() < endOffset)
              .toList(),
          transactions.listOverlapping(startOffset, endOffset));
    }
  }
}
