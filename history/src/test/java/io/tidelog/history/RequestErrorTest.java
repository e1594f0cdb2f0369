package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.FakeObjectStore.Request;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.metadata.history.ObjectId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** No error response, to any kind of request, loses a record or leaves a wrong reference count. */
class RequestErrorTest {
  private final HistoryFixture fixture =
      new HistoryFixture(1, 2, Map.of("history.erase.deadline.ms", "80000"));

  /** No upload or job sends an unconditional PUT. */
  static Stream<Arguments> listRequestErrors() {
    return Arrays.stream(Request.values())
        .filter(request -> request != Request.PUT)
        .flatMap(request -> Arrays.stream(Kind.values()).map(kind -> Arguments.of(request, kind)));
  }

  @ParameterizedTest
  @MethodSource("listRequestErrors")
  void keepsEveryRecordThroughAllJobs(Request failingRequest, Kind kind) {
    List<PartitionModel> models = fixture.createTopic(6, Map.of());
    PartitionModel compacted =
        fixture.createPartition(Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"));
    var errorCount = new AtomicInteger();
    fixture.store.setErrorInjector(
        (request, _) -> {
          if (request != failingRequest || fixture.random.nextInt(3) == 0) {
            return null;
          }
          errorCount.incrementAndGet();
          return kind;
        });

    for (int round = 0; round < 12; round++) {
      models.subList(0, 3).forEach(model -> fixture.appendBatches(model, 20, 200));
      models.subList(3, 6).forEach(model -> fixture.appendBatches(model, 1, 100));
      compacted.appendRecords(
          Compression.NONE,
          new SimpleRecord(
              fixture.scheduler.getWallTimeMs(), new byte[] {(byte) (round % 3)}, new byte[2000]));
      fixture.uploadFlush();
      fixture.controller.advanceLogStartOffset(models.getFirst().partitionId, 13L * round);
      fixture.scheduler.runFor(15_000);
      fixture.verifyBucket();
    }
    fixture.store.setErrorInjector((_, _) -> null);
    fixture.scheduler.runFor(200_000);

    assertTrue(errorCount.get() > 0);
    models.forEach(fixture::verifyPartition);
    fixture.verifyBucket();
  }

  @ParameterizedTest
  @EnumSource(Kind.class)
  void commitsNoMergeWhoseOutputWasNotStored(Kind kind) {
    PartitionModel model = fixture.createPartition(Map.of());
    for (int round = 0; round < 3; round++) {
      fixture.appendBatches(model, 1, 100);
      fixture.uploadFlush();
    }
    List<String> inputKeys = fixture.store.getKeys();

    fixture.store.setErrorInjector(
        (request, _) -> request == Request.PUT || request == Request.PUT_IF_ABSENT ? kind : null);
    fixture.scheduler.runFor(120_000);
    assertEquals(inputKeys, fixture.store.getKeys());

    fixture.store.setErrorInjector((_, _) -> null);
    fixture.scheduler.runFor(60_000);
    assertEquals(1, fixture.verifyBucket().extentCount());
    fixture.verifyPartition(model);
  }

  @Test
  void commitsNoOtherContentThatItsKeyAlreadyHas() {
    PartitionModel model = fixture.createPartition(Map.of());
    for (int sequence = 0; sequence < 100; sequence++) {
      var _ =
          fixture.store.putObject(
              ObjectKeys.formatKey(
                  "test-cluster", new ObjectId(fixture.members.getFirst().walEpoch(), sequence)),
              new ByteArrayBody(new byte[100]));
    }
    fixture.scheduler.runFor(300);

    fixture.appendBatches(model, 20, 200);
    fixture.uploadFlush();

    assertEquals(100, fixture.store.getKeys().size());
    fixture.verifyPartition(model);
  }
}
