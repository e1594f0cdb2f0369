package io.tidelog.broker.produce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.partition.WireTopics;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.metadata.model.Topic;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ResponseHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ProduceResponseWriterTest {
  static IntStream listVersions() {
    return IntStream.rangeClosed(ProduceRequest.MIN_VERSION, ProduceRequest.MAX_VERSION);
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void encodesAppendedCommandsAndEntriesAsKafkaReadsThem(int version) {
    WireTopic first = WireTopics.createTopic(new Topic(1, new UUID(1, 1), "first", 4, Map.of()));
    WireTopic second = WireTopics.createTopic(new Topic(2, new UUID(2, 2), "second", 1, Map.of()));
    var request = new ProduceRequest();
    request.version = (short) version;
    request.correlationId = 7;
    for (int partitionIndex : new int[] {3, 1, -5, 2}) {
      request.addBatch(first, partitionIndex, 0, 100);
    }
    request.addBatch(second, 0, 0, 100);
    for (int index : new int[] {0, 1, 3, 4}) {
      request.commands.markAsAppended(index, 100 + index, 10 + index, 1);
    }
    request.getEntry(2).setError(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertEquals(second, request.getEntry(4).topic);

    ProduceResponseData response = encodeResponse(request);

    String format = version < 5 ? "%d: %d %d -1 -1 [] null" : "%d: %d %d -1 %d [] null";
    assertEquals(
        List.of(
            List.of(
                format.formatted(3, 0, 100, 10),
                format.formatted(1, 0, 101, 11),
                format.formatted(-5, 3, -1, -1),
                format.formatted(2, 0, 103, 13)),
            List.of(format.formatted(0, 0, 104, 14))),
        response.responses().stream()
            .map(
                topic ->
                    topic.partitionResponses().stream()
                        .map(ProduceResponseWriterTest::formatPartition)
                        .toList())
            .toList());
  }

  private static ProduceResponseData encodeResponse(ProduceRequest request) {
    ByteBuf buffer = Unpooled.directBuffer(1);
    var writer = new WireWriter();
    writer.wrapBuffer(buffer, request.isFlexible());
    new ProduceResponseWriter(new LeaderHints(null)).writeResponse(request, writer, "listener");
    ByteBuffer bytes = buffer.nioBuffer();
    assertEquals(bytes.remaining() - Integer.BYTES, bytes.getInt());
    short headerVersion = ApiKeys.PRODUCE.responseHeaderVersion(request.version);
    assertEquals(7, ResponseHeader.parse(bytes, headerVersion).correlationId());
    var response = new ProduceResponseData(new ByteBufferAccessor(bytes), request.version);
    assertFalse(bytes.hasRemaining());
    buffer.release();
    return response;
  }

  private static String formatPartition(ProduceResponseData.PartitionProduceResponse partition) {
    return "%d: %d %d %d %d %s %s"
        .formatted(
            partition.index(),
            partition.errorCode(),
            partition.baseOffset(),
            partition.logAppendTimeMs(),
            partition.logStartOffset(),
            partition.recordErrors(),
            partition.errorMessage());
  }
}
