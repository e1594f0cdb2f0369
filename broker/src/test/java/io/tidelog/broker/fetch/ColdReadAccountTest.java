package io.tidelog.broker.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.history.api.ReadResult;
import io.tidelog.metadata.model.AbortedTransaction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdReadAccountTest {
  private static final int MIB = 1 << 20;

  private final MemoryBudget memory = new MemoryBudget(16 * MIB);
  private final ColdReadAccount account = new ColdReadAccount(memory, 8 * MIB, 64 << 10);
  private final List<ReadResult> results = new ArrayList<>();

  @Test
  void releasesAFailedReadWithoutAnotherRequest() {
    assertTrue(startRead(CompletableFuture.failedFuture(new IOException())).hasFailed());

    assertEquals(0, memory.getUsedBytes());
  }

  @Test
  void admitsOneOversizeResultAndDropsTheNext() {
    var source = new CompletableFuture<ReadResult>();
    ColdRead refused = startRead(source);
    assertNotNull(startRead(CompletableFuture.completedFuture(createResult(17 * MIB))).getResult());

    source.complete(createResult(2 * MIB));

    assertTrue(refused.hasFailed() && refused.getReservation().wasRefused());
    assertEquals(2 * MIB, refused.getReservation().getRequiredBytes());
    assertEquals(0, results.getLast().batches().refCnt());
    assertEquals(17 * MIB, memory.getUsedBytes());
    assertNull(startRead(new CompletableFuture<>()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void extendsAResultOnlyIfItsAbortMarkersRemain(boolean markerRemains) {
    var aborted = List.of(new AbortedTransaction(7, 0, 5));
    ColdRead read =
        startRead(
            CompletableFuture.completedFuture(
                new ReadResult(createResult(100).batches(), 1, aborted)));

    read.setContinuation(
        startRead(
            CompletableFuture.completedFuture(
                new ReadResult(
                    createResult(50).batches(), 9, markerRemains ? aborted : List.of()))));

    assertEquals(markerRemains ? 150 : 100, read.getResult().batches().readableBytes());
    assertEquals(markerRemains ? 9 : 1, read.getResult().nextOffset());
    assertEquals(aborted, read.getResult().abortedTransactions());
  }

  @Test
  void releasesEverythingAfterRandomFailuresAndCancellations() {
    var random = new SplittableRandom(1);
    List<ColdRead> reads = new ArrayList<>();
    List<Runnable> completions = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      var source = new CompletableFuture<ReadResult>();
      ColdRead read = startRead(source);
      if (read != null) {
        completions.add(
            () -> {
              if (!read.getReservation().reserveBytes(random.nextInt(4 * MIB))
                  || random.nextInt(5) == 0) {
                source.completeExceptionally(new IOException());
              } else if (!source.isDone()) {
                source.complete(createResult(1 + random.nextInt(4096)));
              }
            });
        reads.stream()
            .filter(other -> other.getResult() != null && !other.hasContinuation())
            .findFirst()
            .ifPresentOrElse(other -> other.setContinuation(read), () -> reads.add(read));
      }
      while (!completions.isEmpty() && random.nextInt(3) > 0) {
        completions.remove(random.nextInt(completions.size())).run();
      }
      if (!reads.isEmpty() && random.nextInt(4) == 0) {
        reads.remove(random.nextInt(reads.size())).discardResult();
      }
      assertTrue(memory.getUsedBytes() <= 12 * MIB);
    }
    reads.forEach(ColdRead::discardResult);
    completions.forEach(Runnable::run);

    assertEquals(0, memory.getUsedBytes());
    assertFalse(results.isEmpty());
    results.forEach(result -> assertEquals(0, result.batches().refCnt()));
  }

  private ColdRead startRead(CompletableFuture<ReadResult> source) {
    ColdReadAccount.Reservation reservation =
        account.reserveRead(0, MIB, 4 * MIB, memory.getLimitBytes());
    return reservation == null ? null : new ColdRead(source, reservation, 100, true, MIB, () -> {});
  }

  private ReadResult createResult(int sizeBytes) {
    results.add(new ReadResult(Unpooled.wrappedBuffer(new byte[sizeBytes]), 1, List.of()));
    return results.getLast();
  }
}
