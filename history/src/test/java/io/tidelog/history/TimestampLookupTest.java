package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.history.api.TimestampedOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lookups over 1,000 partitions, in simulated time with 50 to 200 ms for each request. */
class TimestampLookupTest {
  private final HistoryFixture fixture =
      new HistoryFixture(
          1, 1, Map.of("history.poll.interval.ms", "100000000", "cache.cold.bytes", "67108864"));
  private final HistoryFixture.Member member = fixture.members.getFirst();
  private final List<PartitionModel> models = fixture.createTopic(1000, Map.of());

  @BeforeEach
  void uploadRecords() {
    models.forEach(model -> fixture.appendBatches(model, 4, 1500));
    fixture.uploadFlush();
    fixture.scheduler.runFor(2000);
  }

  @Test
  void answersOnePartitionAfterAnotherWithoutAWaitForEach() {
    List<PartitionModel> shuffled = new ArrayList<>(models);
    Collections.shuffle(shuffled, fixture.random);
    long startTimeMs = fixture.scheduler.getWallTimeMs();
    shuffled.forEach(
        model ->
            assertEquals(
                model.findOffset(0, 0, 4), fixture.scheduler.awaitResult(startLookup(model))));
    long elapsedMs = fixture.scheduler.getWallTimeMs() - startTimeMs;
    assertTrue(elapsedMs < 4000, "elapsedMs=" + elapsedMs);
    assertEquals(1000, HistoryFixture.getCounter(member, "object_requests", "read"));
  }

  @Test
  void servesAConsumerDuringTheLookupsAndDropsCancelledOnes() {
    var lookups = models.stream().map(this::startLookup).toList();
    fixture.scheduler.runFor(10);
    var read = fixture.startRead(member, models.getFirst(), 2, 1);
    fixture.scheduler.runUntil(read::isDone, 300);
    assertEquals(3, HistoryFixture.verifyRead(models.getFirst(), 2, 4, read.join()));
    lookups.forEach(lookup -> lookup.cancel(false));
    fixture.scheduler.runFor(10_000);
    assertTrue(HistoryFixture.getCounter(member, "object_requests", "read") < 250);
  }

  private CompletableFuture<Optional<TimestampedOffset>> startLookup(PartitionModel model) {
    return member.history().findOffset(model.partitionId, 0, 0, 4);
  }
}
