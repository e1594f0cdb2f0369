package io.tidelog.broker.forwarding;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.protocol.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;

/** Encodes one Produce or Fetch message with its size field. Large records are not copied. */
final class FrameBuilder {

  /** Below this size, one more buffer in a gathering write costs more than the copy. */
  private static final int MIN_UNCOPIED_BYTES = 16 << 10;

  private record Insertion(int index, ByteBuf bytes) {}

  final WireWriter writer = new WireWriter();
  final ByteBuf buffer = PooledByteBufAllocator.DEFAULT.directBuffer(4096);
  private final List<Insertion> insertions = new ArrayList<>();
  private final short version;

  private FrameBuilder(ApiKeys apiKey, short version) {
    this.version = version;
    writer.wrapBuffer(buffer.writeInt(0), isFlexible(apiKey, version));
  }

  static FrameBuilder beginRequest(RequestHeader header, int correlationId) {
    var builder = new FrameBuilder(header.apiKey(), header.apiVersion());
    builder
        .buffer
        .writeShort(header.apiKey().id)
        .writeShort(header.apiVersion())
        .writeInt(correlationId);
    // The client id has the encoding of the non-flexible versions in all versions.
    var clientIdWriter = new WireWriter();
    clientIdWriter.wrapBuffer(builder.buffer, false);
    clientIdWriter.writeString(header.clientId());
    builder.writer.writeTaggedFieldCount(0);
    return builder;
  }

  static FrameBuilder beginResponse(RequestHeader header) {
    var builder = new FrameBuilder(header.apiKey(), header.apiVersion());
    builder.buffer.writeInt(header.correlationId());
    builder.writer.writeTaggedFieldCount(0);
    return builder;
  }

  /** Writes an array of topics, each with the consecutive {@code partitions} that belong to it. */
  <T> void writeTopics(
      List<T> partitions, Function<T, WireTopic> getTopic, Consumer<T> writePartition) {
    List<List<T>> topics = new ArrayList<>();
    for (int startIndex = 0, index = 1; index <= partitions.size(); index++) {
      if (index == partitions.size()
          || !getTopic
              .apply(partitions.get(index))
              .equals(getTopic.apply(partitions.get(startIndex)))) {
        topics.add(partitions.subList(startIndex, index));
        startIndex = index;
      }
    }
    writer.writeLength(topics.size());
    for (List<T> topicPartitions : topics) {
      getTopic.apply(topicPartitions.getFirst()).writeTo(writer, version);
      writer.writeLength(topicPartitions.size());
      for (T partition : topicPartitions) {
        writePartition.accept(partition);
        writer.writeTaggedFieldCount(0);
      }
      writer.writeTaggedFieldCount(0);
    }
  }

  /** {@code source} must stay valid until {@link #buildFrame}. */
  void writeBytes(ByteBuf source, int index, int sizeBytes) {
    if (sizeBytes < MIN_UNCOPIED_BYTES) {
      buffer.writeBytes(source, index, sizeBytes);
    } else {
      insertions.add(new Insertion(buffer.writerIndex(), source.slice(index, sizeBytes)));
    }
  }

  ByteBuf buildFrame() {
    ByteBuf frame = buffer;
    if (!insertions.isEmpty()) {
      CompositeByteBuf composite = buffer.alloc().compositeDirectBuffer(Integer.MAX_VALUE);
      for (Insertion insertion : insertions) {
        composite.addComponent(
            true, buffer.readRetainedSlice(insertion.index() - buffer.readerIndex()));
        composite.addComponent(true, insertion.bytes().retain());
      }
      frame = composite.addComponent(true, buffer);
    }
    return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
  }

  static boolean isFlexible(ApiKeys apiKey, short version) {
    return apiKey.responseHeaderVersion(version) > 0;
  }
}
