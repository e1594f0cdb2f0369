package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.history.HistoryFixture.Member;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.inspect.BucketVerifier;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.CorruptDataException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random appends, moves, takeovers, deletions and reads, under store and controller faults. */
class HistorySimulationTest {
  private final Map<Long, CompletableFuture<Long>> flushesByWalEpoch = new HashMap<>();
  private final Map<Long, Member> holdersByWalEpoch = new TreeMap<>();
  private HistoryFixture fixture;
  private SplittableRandom random;
  private int verifiedReadCount;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("history.seed.count", 12));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void servesEveryRecordAndFinallyDeletesEveryDataObject(int seed) {
    fixture =
        new HistoryFixture(
            seed,
            3,
            Map.of(
                "history.erase.deadline.ms",
                seed % 2 == 0 ? "120000" : "86400000",
                "history.index.shard.count",
                seed % 4 < 2 ? "32" : "128"));
    random = fixture.random;
    fixture.members.forEach(member -> holdersByWalEpoch.put(member.walEpoch(), member));
    fixture.createTopic(3, Map.of());
    fixture.createTopic(3, Map.of("retention.ms", "90000"));
    fixture.createTopic(2, Map.of("retention.bytes", "30000"));
    fixture.controller.setFaultProbability(0.05);
    Arrays.stream(FakeObjectStore.Fault.values())
        .forEach(fault -> fixture.store.setFaultProbability(fault, 0.005 * (seed % 3)));
    for (int step = 0; step < 1500; step++) {
      runStep(
          fixture.partitions.get(random.nextInt(1 + random.nextInt(fixture.partitions.size()))));
      fixture.scheduler.runFor(random.nextInt(500));
      if (step % 300 == 0) {
        fixture.verifyBucket();
      }
    }
    fixture.store.clearFaults();
    fixture.controller.setFaultProbability(0);
    for (int round = 0; round < 3; round++) {
      holdersByWalEpoch.keySet().forEach(this::startFlush);
      fixture.scheduler.runFor(20_000);
    }
    fixture.partitions.forEach(fixture::verifyPartition);
    fixture.verifyBucket();
    assertTrue(verifiedReadCount > 100, "verifiedReadCount=" + verifiedReadCount);

    IntStream.rangeClosed(1, 3).forEach(fixture.controller::deleteTopic);
    fixture.scheduler.runFor(900_000);
    BucketVerifier.Report report = fixture.verifyBucket();
    assertEquals(0, report.dataBytes());
    assertEquals(seed % 4 < 2 ? 32 : 128, fixture.controller.createSnapshot().shards().size());
    assertEquals(0, report.unreferencedObjectCount());
    assertTrue(
        report.objectCount() <= fixture.controller.createSnapshot().shards().size(),
        report.toString());
  }

  private void runStep(PartitionModel model) {
    int choice = random.nextInt(100);
    Member member = fixture.members.get(random.nextInt(fixture.members.size()));
    if (choice < 40) {
      appendRecords(model);
    } else if (choice < 65) {
      holdersByWalEpoch.keySet().stream()
          .filter(_ -> random.nextBoolean())
          .forEach(this::startFlush);
    } else if (choice < 69) {
      fixture.controller.movePartition(model.partitionId, member.walEpoch(), model.endOffset);
    } else if (choice < 70) {
      replaceMember(fixture.members.indexOf(member));
    } else if (choice < 71) {
      long startOffset = fixture.getPartition(model).logStartOffset();
      model.deletedOffset = Math.min(model.endOffset, startOffset + random.nextInt(30));
      fixture.controller.advanceLogStartOffset(model.partitionId, model.deletedOffset);
    } else if (fixture.getPartition(model).logStartOffset() < fixture.getUploadedOffset(model)) {
      startLookup(member, model, choice < 92);
    }
  }

  private void appendRecords(PartitionModel model) {
    for (int count = random.nextInt(1 + random.nextInt(20)); count >= 0; count--) {
      int choice = random.nextInt(20);
      if (choice < 2) {
        model.appendTransactional(random.nextInt(3), fixture.createRecord(50));
      } else if (choice < 3) {
        model.appendMarker(
            random.nextInt(3), random.nextBoolean(), fixture.scheduler.getWallTimeMs());
      } else if (choice > 12) {
        fixture.appendJsonBatches(model, 1, 10);
      } else {
        model.appendRecords(
            Compression.NONE,
            Stream.generate(() -> fixture.createRecord(random.nextInt(choice == 3 ? 1500 : 100)))
                .limit(1 + random.nextInt(3))
                .toArray(SimpleRecord[]::new));
      }
    }
  }

  private void startFlush(long walEpoch) {
    CompletableFuture<Long> previous = flushesByWalEpoch.get(walEpoch);
    if (previous == null || previous.isDone()) {
      assertFalse(previous != null && previous.isCompletedExceptionally());
      long holderEpoch = fixture.controller.getView().wals().get(walEpoch).holderEpoch();
      flushesByWalEpoch.put(
          walEpoch,
          holdersByWalEpoch
              .get(walEpoch)
              .history()
              .uploadFlush(walEpoch, holderEpoch, fixture.createSlices(walEpoch), 30_000));
    }
  }

  /** Restarts a broker while its old process continues with its uploads and jobs. */
  private void replaceMember(int brokerId) {
    Member previous = fixture.members.get(brokerId);
    Member current = fixture.startMember(brokerId);
    fixture.members.set(brokerId, current);
    fixture.scheduler.scheduleMs(60_000, previous.history()::close);
    for (long walEpoch : List.copyOf(holdersByWalEpoch.keySet())) {
      if (holdersByWalEpoch.get(walEpoch).equals(previous)) {
        fixture.controller.revokeWal(walEpoch, brokerId);
        holdersByWalEpoch.put(walEpoch, current);
        flushesByWalEpoch.remove(walEpoch);
      }
    }
    holdersByWalEpoch.put(current.walEpoch(), current);
  }

  private void startLookup(Member member, PartitionModel model, boolean reads) {
    long uploadedOffset = fixture.getUploadedOffset(model);
    long offset = random.nextLong(fixture.getPartition(model).logStartOffset(), uploadedOffset);
    if (reads) {
      fixture.scheduler.onCompletion(
          fixture.startRead(member, model, offset, random.nextInt(6000)),
          result -> {
            HistoryFixture.verifyRead(model, offset, uploadedOffset, result);
            verifiedReadCount++;
          },
          failure -> verifyFailure(model, offset, failure));
      return;
    }
    long timestamp =
        random.nextBoolean()
            ? RecordBatches.HIGHEST_TIMESTAMP
            : fixture.scheduler.getWallTimeMs() - random.nextInt(200_000);
    fixture.scheduler.onCompletion(
        member.history().findOffset(model.partitionId, timestamp, offset, uploadedOffset),
        found -> {
          if (fixture.getPartition(model).logStartOffset() <= offset) {
            assertEquals(model.findOffset(timestamp, offset, uploadedOffset), found);
          }
        },
        failure -> verifyFailure(model, offset, failure));
  }

  private void verifyFailure(PartitionModel model, long offset, Throwable failure) {
    boolean injected =
        failure instanceof CorruptDataException
            || (failure instanceof ObjectStoreException && !ReadFailures.isMissing(failure));
    if (!injected && fixture.getPartition(model).logStartOffset() <= offset) {
      throw new AssertionError("Lookup failed at offset=" + offset, failure);
    }
  }
}
