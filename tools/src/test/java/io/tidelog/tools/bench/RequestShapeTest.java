package io.tidelog.tools.bench;

import static io.tidelog.tools.bench.BenchRuns.runBench;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.tools.bench.nullserver.NullServer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the light clients' requests with those of Kafka's Java clients. */
final class RequestShapeTest {
  /** The fields that do not depend on timing, and the mean sizes, which do a little. */
  private static final class ShapeRecorder implements NullServer.ExchangeListener {
    final Set<String> fields = new TreeSet<>();
    final Map<String, Integer> nextSequences = new HashMap<>();
    long requestCount;
    long batchCount;
    long recordCount;

    @Override
    public synchronized void onExchange(
        RequestHeader header, ApiMessage request, ApiMessage response) {
      if (request instanceof ProduceRequestData produce) {
        requestCount++;
        fields.add(
            "produce "
                + List.of(
                    header.apiVersion(),
                    produce.acks(),
                    produce.timeoutMs(),
                    produce.transactionalId() == null));
        fields.add(
            "topics are distinct "
                + (produce.topicData().stream()
                        .map(ProduceRequestData.TopicProduceData::topicId)
                        .distinct()
                        .count()
                    == produce.topicData().size()));
        for (var topic : produce.topicData()) {
          for (var data : topic.partitionData()) {
            recordBatch(topic.topicId() + "-" + data.index(), (MemoryRecords) data.records());
          }
        }
      } else if (request instanceof FetchRequestData fetch && fetch.sessionEpoch() >= 0) {
        fields.add(
            "fetch "
                + List.of(
                    header.apiVersion(),
                    fetch.maxWaitMs(),
                    fetch.minBytes(),
                    fetch.maxBytes(),
                    fetch.isolationLevel(),
                    fetch.sessionEpoch() > 0));
        for (var topic : fetch.topics()) {
          for (var partition : topic.partitions()) {
            fields.add(
                "position "
                    + List.of(
                        partition.partitionMaxBytes(),
                        partition.currentLeaderEpoch(),
                        partition.lastFetchedEpoch()));
          }
        }
      }
    }

    private void recordBatch(String partition, MemoryRecords records) {
      RecordBatch batch = records.firstBatch();
      batchCount++;
      recordCount += batch.countOrNull();
      Integer expectedSequence =
          nextSequences.put(partition + "-" + batch.producerId(), batch.lastSequence() + 1);
      fields.add(
          "batch "
              + List.of(
                  batch.magic(),
                  batch.baseOffset(),
                  batch.partitionLeaderEpoch(),
                  batch.producerEpoch(),
                  batch.hasProducerId(),
                  batch.compressionType(),
                  batch.timestampType(),
                  batch.isValid(),
                  batch.sizeInBytes() == records.sizeInBytes(),
                  batch.sizeInBytes() <= 16 << 10,
                  batch.baseSequence() == Objects.requireNonNullElse(expectedSequence, 0)));
      batch.forEach(
          record ->
              fields.add(
                  "record "
                      + List.of(record.keySize(), record.valueSize(), record.headers().length)));
    }
  }

  private static ShapeRecorder recordShape(String arguments) {
    var recorder = new ShapeRecorder();
    try (var server = new NullServer(0, 1, recorder)) {
      assertTrue(runBench(server.getBootstrap(), arguments).verified());
    }
    return recorder;
  }

  @Test
  void lightClientsSendWhatJavaClientsSend() {
    // A long linger keeps scheduling delays small beside the batching interval.
    String arguments =
        "--partitions 333 --topics 13 --duration 3 --rate 0.5 --linger-ms 200 --client ";
    ShapeRecorder java = recordShape(arguments + "java");
    ShapeRecorder light = recordShape(arguments + "light");
    assertEquals(java.fields, light.fields);
    assertEquals(
        1,
        ((double) light.batchCount / light.requestCount)
            / ((double) java.batchCount / java.requestCount),
        0.35);
    assertEquals(
        1,
        ((double) light.recordCount / light.batchCount)
            / ((double) java.recordCount / java.batchCount),
        0.2);
  }

  @Test
  void gatewaySendsOneRecordPerRequest() {
    ShapeRecorder gateway = recordShape("--shape gateway");
    assertEquals(gateway.recordCount, gateway.requestCount);
  }

  @ParameterizedTest
  @CsvSource({"fanout, 333, 900", "trough, 1333, 2700"})
  void fanoutShapesOpenTheirConsumersOnTheSelectedBrokerOnly(
      String shape, int partitionsPerBroker, int expectedConsumerCount) {
    var sessionCount = new AtomicInteger();
    Set<Integer> usedPartitions = ConcurrentHashMap.newKeySet();
    NullServer.ExchangeListener listener =
        (_, request, _) -> {
          if (request instanceof FetchRequestData fetch && fetch.sessionEpoch() == 0) {
            sessionCount.incrementAndGet();
            fetch
                .topics()
                .getFirst()
                .partitions()
                .forEach(data -> usedPartitions.add(data.partition()));
          } else if (request instanceof ProduceRequestData produce) {
            produce
                .topicData()
                .forEach(
                    topic ->
                        topic.partitionData().forEach(data -> usedPartitions.add(data.index())));
          }
        };
    try (var server = new NullServer(0, 2, listener)) {
      BenchResult result =
          BenchRuns.runWithShapeDefaults(
              server.getBootstrap(), "--brokers 1 --topics 1 --duration 3 --shape " + shape);
      assertTrue(result.verified(), result.violationExamples()::toString);
    }
    assertEquals(expectedConsumerCount, sessionCount.get());
    assertEquals(partitionsPerBroker, usedPartitions.size());
  }
}
