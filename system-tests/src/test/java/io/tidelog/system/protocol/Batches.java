package io.tidelog.system.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidelog.history.api.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;

/** Builds valid and invalid record batches, and the requests that carry them. */
public final class Batches {
  private Batches() {}

  public static MemoryRecords createBatch(String... values) {
    return MemoryRecords.withRecords(Compression.NONE, createRecords(values));
  }

  static MemoryRecords createIdempotentBatch(
      long producerId, int epoch, int sequence, String... values) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, producerId, (short) epoch, sequence, createRecords(values));
  }

  static SimpleRecord[] createRecords(String... values) {
    return Arrays.stream(values)
        .map(
            value ->
                new SimpleRecord(
                    System.currentTimeMillis(), "key".getBytes(UTF_8), value.getBytes(UTF_8)))
        .toArray(SimpleRecord[]::new);
  }

  /** Returns a copy of {@code batch} after {@code edit}, with a checksum that matches. */
  static MemoryRecords editBatch(MemoryRecords batch, Consumer<ByteBuffer> edit) {
    ByteBuffer copy = ByteBuffer.wrap(Utils.toArray(batch.buffer()));
    edit.accept(copy);
    var checksum = new CRC32C();
    checksum.update(copy.duplicate().position(RecordBatches.ATTRIBUTES_OFFSET));
    return MemoryRecords.readableRecords(
        copy.putInt(RecordBatches.CHECKSUM_OFFSET, (int) checksum.getValue()));
  }

  public static MemoryRecords corruptChecksum(MemoryRecords batch) {
    byte[] bytes = Utils.toArray(batch.buffer());
    bytes[RecordBatches.CHECKSUM_OFFSET] ^= 1;
    return MemoryRecords.readableRecords(ByteBuffer.wrap(bytes));
  }

  /** Returns a request for partition 0, for versions that name topics. */
  public static ProduceRequestData createProduceRequest(String topic, MemoryRecords batch) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(topic)
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
    return request;
  }

  /** Returns a request without a session that does not wait, for versions that name topics. */
  public static FetchRequestData createFetchRequest(String topic, long offset, int partitionCount) {
    return new FetchRequestData()
        .setSessionEpoch(-1)
        .setMaxBytes(Integer.MAX_VALUE)
        .setTopics(
            List.of(
                new FetchRequestData.FetchTopic()
                    .setTopic(topic)
                    .setPartitions(
                        IntStream.range(0, partitionCount)
                            .mapToObj(
                                index ->
                                    new FetchRequestData.FetchPartition()
                                        .setPartition(index)
                                        .setFetchOffset(offset)
                                        .setPartitionMaxBytes(1 << 20))
                            .toList())));
  }

  public static PartitionProduceResponse getOnlyResult(ProduceResponseData response) {
    return response.responses().iterator().next().partitionResponses().getFirst();
  }

  public static FetchResponseData.PartitionData getOnlyResult(FetchResponseData response) {
    return response.responses().getFirst().partitions().getFirst();
  }

  /** Validates the batches as a consumer does, and returns their values. */
  public static List<String> readValues(FetchResponseData.PartitionData partition) {
    List<String> values = new ArrayList<>();
    for (RecordBatch batch : FetchResponse.recordsOrFail(partition).batches()) {
      batch.ensureValid();
      for (Record record : batch) {
        values.add(record.hasValue() ? Utils.utf8(record.value()) : null);
      }
    }
    return values;
  }
}
