package io.tidelog.broker.produce;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.limits.HeapAccount;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.partition.WireTopics;
import io.tidelog.common.ClusterClock;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Topic;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestValidatorTest {
  private static final WireTopic TOPIC =
      WireTopics.createTopic(
          new Topic(
              1,
              new UUID(1, 1),
              "telemetry",
              1,
              Map.of("message.timestamp.before.max.ms", "1000")));

  private record FixedClock(long lowerMs, long upperMs) implements ClusterClock {
    @Override
    public long getTimeMs() {
      return upperMs;
    }

    @Override
    public long getAgreedTimeMs() {
      return lowerMs;
    }

    @Override
    public long getUncertaintyMs() {
      return upperMs - lowerMs;
    }
  }

  /** A log has no limit until its broker has a WAL, which can be after the first request. */
  @Test
  void appliesTheCurrentBatchLimitOfTheLogToEachRequest() {
    var limitBytes = new AtomicInteger(Integer.MAX_VALUE);
    var validator =
        new RequestValidator(
            createLog(limitBytes),
            new FixedClock(0, 0),
            1 << 20,
            new RecompressionBudget(0, HeapAccount.createUnlimited()));
    MemoryRecords batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1000]));
    assertEquals(Errors.NONE, validateBatch(validator, batch));

    limitBytes.set(batch.sizeInBytes() - 1);
    assertEquals(Errors.MESSAGE_TOO_LARGE, validateBatch(validator, batch));

    limitBytes.set(batch.sizeInBytes());
    assertEquals(Errors.NONE, validateBatch(validator, batch));
  }

  @ParameterizedTest
  @CsvSource({
    "8999, INVALID_TIMESTAMP",
    "9000, NONE",
    "13600000, NONE",
    "13600001, INVALID_TIMESTAMP"
  })
  void acceptsATimestampThatIsValidForAnyTimeWithinTheBounds(long timestamp, Errors expected) {
    var validator =
        new RequestValidator(
            createLog(new AtomicInteger(Integer.MAX_VALUE)),
            new FixedClock(10_000, 10_000_000),
            1 << 20,
            new RecompressionBudget(0, HeapAccount.createUnlimited()));
    MemoryRecords batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestamp, new byte[1]));

    assertEquals(expected, validateBatch(validator, batch));
  }

  @Test
  void refusesARecompressionWhileOtherCopiesFillTheirBudget() {
    WireTopic topic =
        WireTopics.createTopic(
            new Topic(2, new UUID(2, 2), "plain", 1, Map.of("compression.type", "uncompressed")));
    var budget = new RecompressionBudget(100_000, HeapAccount.createUnlimited());
    var validator =
        new RequestValidator(
            createLog(new AtomicInteger(Integer.MAX_VALUE)), new FixedClock(0, 0), 1 << 20, budget);
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.gzip().build(), 7, (short) 0, 3, new SimpleRecord(new byte[200_000]));

    ProduceEntry first = validateEntry(validator, topic, batch);
    ProduceEntry second = validateEntry(validator, topic, batch);
    budget.releaseEntry(first);

    assertEquals(Errors.NONE, first.error);
    assertEquals(Errors.NOT_ENOUGH_REPLICAS, second.error);
    assertEquals(7, second.producerId);
    assertEquals(Errors.NONE, validateEntry(validator, topic, batch).error);
  }

  private static Errors validateBatch(RequestValidator validator, MemoryRecords batch) {
    return validateEntry(validator, TOPIC, batch).error;
  }

  private static ProduceEntry validateEntry(
      RequestValidator validator, WireTopic topic, MemoryRecords batch) {
    ByteBuf buffer = Unpooled.copiedBuffer(batch.buffer());
    var request = new ProduceRequest();
    request.version = ProduceRequest.MAX_VERSION;
    request.addBatch(topic, 0, 0, batch.sizeInBytes());
    validator.validateEntries(request, buffer, 0, RequestValidator.Mode.ALL);
    return request.getEntry(0);
  }

  private static Log createLog(AtomicInteger limitBytes) {
    return (Log)
        Proxy.newProxyInstance(
            Log.class.getClassLoader(),
            new Class<?>[] {Log.class},
            (_, method, _) -> {
              assertEquals("getMaxBatchSizeBytes", method.getName());
              return limitBytes.get();
            });
  }
}
