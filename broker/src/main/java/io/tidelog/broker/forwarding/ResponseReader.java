package io.tidelog.broker.forwarding;

import static io.tidelog.common.Invariants.checkState;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.protocol.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.common.requests.RequestHeader;

/** Reads the parts that the Produce and Fetch responses of a peer have in common. */
final class ResponseReader {
  private ResponseReader() {}

  /** Returns a reader at the body of {@code frame}, which has no size field. */
  static WireReader openResponse(ByteBuf frame, RequestHeader header) {
    var reader = new WireReader();
    reader.wrapBuffer(frame, 0, frame.readableBytes());
    reader.setFlexible(FrameBuilder.isFlexible(header.apiKey(), header.apiVersion()));
    reader.skipBytes(Integer.BYTES);
    reader.skipTaggedFields();
    return reader;
  }

  /**
   * Returns a result for each partition, which a broker lists in the order of the request. Skips
   * the tagged fields, since their leader hints would lead the client away from its home.
   */
  static <T> List<T> readPartitions(
      WireReader reader, short version, int expectedCount, Supplier<T> readPartition) {
    List<T> results = new ArrayList<>(expectedCount);
    for (int topicCount = reader.readLength(); topicCount > 0; topicCount--) {
      WireTopic.skipTopic(reader, version);
      for (int partitionCount = reader.readLength(); partitionCount > 0; partitionCount--) {
        results.add(readPartition.get());
        reader.skipTaggedFields();
      }
      reader.skipTaggedFields();
    }
    checkState(
        results.size() == expectedCount,
        "A response has partitionCount=%d instead of %d",
        results.size(),
        expectedCount);
    return results;
  }
}
