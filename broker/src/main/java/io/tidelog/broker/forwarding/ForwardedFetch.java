package io.tidelog.broker.forwarding;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.RequestOrigin;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.partition.WireTopicTable;
import io.tidelog.broker.protocol.WireReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.RequestHeader;

/** A client's Fetch request. A home grants no session, so each request lists all its partitions. */
final class ForwardedFetch {
  private static final short FIRST_LOG_START_OFFSET_VERSION = 5;
  private static final short FIRST_SESSION_VERSION = 7;
  private static final short FIRST_LEADER_EPOCH_VERSION = 9;
  private static final short FIRST_READ_REPLICA_VERSION = 11;
  private static final short LAST_REPLICA_ID_VERSION = 14;
  private static final int MAX_PARTITION_COUNT = 1 << 16;
  private static final int ABSENT = -1;

  /** What a request asks of one partition. */
  record Position(
      WireTopic topic,
      int partitionIndex,
      int leaderEpoch,
      long fetchOffset,
      int lastFetchedEpoch,
      long logStartOffset,
      int maxBytes) {
    long getPartitionId() {
      return topic.getPartitionId(partitionIndex);
    }
  }

  /** The offsets that a response reports for a partition. */
  record Offsets(long highWatermark, long lastStableOffset, long logStartOffset) {
    static final Offsets UNKNOWN = new Offsets(ABSENT, ABSENT, ABSENT);
  }

  /**
   * A partition's part of an owner's response, without its tagged fields. {@code frame} is used
   * only if there are records.
   */
  record Result(
      Errors error, Offsets offsets, int recordBytes, ByteBuf frame, int index, int sizeBytes) {
    static final Result UNANSWERED =
        new Result(Errors.NOT_LEADER_OR_FOLLOWER, Offsets.UNKNOWN, 0, Unpooled.EMPTY_BUFFER, 0, 0);

    Result removeRecords() {
      return new Result(error, offsets, 0, Unpooled.EMPTY_BUFFER, 0, 0);
    }
  }

  private record PartitionKey(WireTopic topic, int partitionIndex) {}

  final RequestHeader header;
  final long deadlineNs;
  final int minBytes;
  final int maxBytes;
  final List<Position> positions;

  /** Whether the client is over its quota, and gets no records. */
  final boolean throttled;

  /** The receiver must discard the records. */
  final CompletableFuture<OwnerResults> results = new CompletableFuture<>();

  private final ClientProfile profile;
  private final short version;
  private final byte isolationLevel;
  private final int sessionEpoch;

  /** The bounds that the broker and the client's quota put on one request. */
  record Limits(int maxBytes, long maxWaitNs, boolean throttled) {}

  /** The bounds of the request to one owner. With {@code omitsRecords}, it answers at once. */
  record OwnerLimits(int maxWaitMs, int minBytes, int maxBytes, boolean omitsRecords) {}

  /** Parses the body at which {@code reader} is positioned. */
  ForwardedFetch(
      RequestHeader header,
      WireReader reader,
      WireTopicTable topics,
      ClientProfile profile,
      Limits limits,
      long nowNs) {
    this.header = header;
    this.profile = profile;
    version = header.apiVersion();
    throttled = limits.throttled();
    if (version <= LAST_REPLICA_ID_VERSION) {
      reader.skipBytes(Integer.BYTES);
    }
    deadlineNs =
        nowNs + Math.clamp(TimeUnit.MILLISECONDS.toNanos(reader.readInt()), 0, limits.maxWaitNs());
    minBytes = reader.readInt();
    maxBytes = Math.clamp(reader.readInt(), 0, limits.maxBytes());
    isolationLevel = reader.readByte();
    if (version >= FIRST_SESSION_VERSION) {
      reader.skipBytes(Integer.BYTES);
    }
    sessionEpoch = version >= FIRST_SESSION_VERSION ? reader.readInt() : FetchMetadata.FINAL_EPOCH;
    positions = isIncremental() ? List.of() : readPositions(reader, topics);
  }

  boolean isIncremental() {
    return sessionEpoch != FetchMetadata.INITIAL_EPOCH && sessionEpoch != FetchMetadata.FINAL_EPOCH;
  }

  /** Returns whether the client may read a record at {@code position}. */
  boolean hasUnreadRecords(Position position, Offsets offsets) {
    return position.fetchOffset()
        < (isReadCommitted() ? offsets.lastStableOffset() : offsets.highWatermark());
  }

  ByteBuf encodeRequest(
      List<Position> selected, OwnerLimits limits, ToIntFunction<Position> getLeaderEpoch) {
    FrameBuilder builder =
        FrameBuilder.beginRequest(
            header, limits.omitsRecords() ? RequestOrigin.THROTTLED_CORRELATION_ID : 0);
    ByteBuf buffer = builder.buffer;
    if (version <= LAST_REPLICA_ID_VERSION) {
      buffer.writeInt(ABSENT);
    }
    buffer
        .writeInt(limits.maxWaitMs())
        .writeInt(limits.minBytes())
        .writeInt(limits.maxBytes())
        .writeByte(isolationLevel);
    if (version >= FIRST_SESSION_VERSION) {
      buffer.writeInt(FetchMetadata.INVALID_SESSION_ID).writeInt(sessionEpoch);
    }
    boolean flexible = FrameBuilder.isFlexible(ApiKeys.FETCH, version);
    builder.writeTopics(
        selected,
        Position::topic,
        position -> {
          buffer.writeInt(position.partitionIndex());
          if (version >= FIRST_LEADER_EPOCH_VERSION) {
            buffer.writeInt(getLeaderEpoch.applyAsInt(position));
          }
          buffer.writeLong(position.fetchOffset());
          if (flexible) {
            buffer.writeInt(position.lastFetchedEpoch());
          }
          if (version >= FIRST_LOG_START_OFFSET_VERSION) {
            buffer.writeLong(position.logStartOffset());
          }
          buffer.writeInt(position.maxBytes());
        });
    if (version >= FIRST_SESSION_VERSION) {
      builder.writer.writeLength(0); // The forgotten topics.
    }
    if (version >= FIRST_READ_REPLICA_VERSION) {
      builder.writer.writeString(""); // The rack.
    }
    builder.writer.writeTaggedFieldCount(0);
    return builder.buildFrame();
  }

  /** The results refer to {@code frame}. */
  List<Result> parseResults(ByteBuf frame, int partitionCount) {
    WireReader reader = ResponseReader.openResponse(frame, header);
    // The throttle time, and then the session's error and id.
    reader.skipBytes(
        Integer.BYTES + (version >= FIRST_SESSION_VERSION ? Short.BYTES + Integer.BYTES : 0));
    return ResponseReader.readPartitions(reader, version, partitionCount, () -> readResult(reader));
  }

  /**
   * Returns the response with its size field. It lists every partition, because Sarama fails one
   * that is missing. A partition without a result gets NOT_LEADER_OR_FOLLOWER, unless the client
   * would then discard the results of the others.
   */
  ByteBuf encodeResponse(OwnerResults ownerResults) {
    FrameBuilder builder = FrameBuilder.beginResponse(header);
    builder.buffer.writeInt(0);
    if (version >= FIRST_SESSION_VERSION) {
      builder
          .buffer
          .writeShort((isIncremental() ? Errors.FETCH_SESSION_ID_NOT_FOUND : Errors.NONE).code())
          .writeInt(FetchMetadata.INVALID_SESSION_ID);
    }
    builder.writeTopics(
        ownerResults.getResultCount() == 0 || ownerResults.getResultCount() == positions.size()
            ? positions
            : positions.stream()
                .filter(
                    position ->
                        ownerResults.findResult(position) != null
                            || !hasTrait(ClientTrait.DISCARDS_RESPONSE_WITH_ERROR, position))
                .toList(),
        Position::topic,
        position -> {
          Result result = requireNonNullElse(ownerResults.findResult(position), Result.UNANSWERED);
          if (result.recordBytes() == 0) {
            writeEmptyResult(builder, position, result);
          } else {
            builder.writeBytes(result.frame(), result.index(), result.sizeBytes());
          }
        });
    builder.writer.writeTaggedFieldCount(0);
    return builder.buildFrame();
  }

  void setThrottleTime(ByteBuf frame, int throttleMs) {
    frame.setInt(
        2 * Integer.BYTES + (FrameBuilder.isFlexible(ApiKeys.FETCH, version) ? 1 : 0), throttleMs);
  }

  /** As at an owner, the last position of a repeated partition counts. */
  private List<Position> readPositions(WireReader reader, WireTopicTable topics) {
    Map<PartitionKey, Position> positionsByKey = new LinkedHashMap<>();
    int totalCount = 0;
    int topicCount = reader.readCount(MAX_PARTITION_COUNT);
    for (int topicIndex = 0; topicIndex < topicCount; topicIndex++) {
      WireTopic topic = topics.readTopic(reader, version);
      int partitionCount = reader.readCount(MAX_PARTITION_COUNT - totalCount);
      totalCount += partitionCount;
      reader.checkElementCount(topicCount + totalCount);
      for (; partitionCount > 0; partitionCount--) {
        var position =
            new Position(
                topic,
                reader.readInt(),
                version >= FIRST_LEADER_EPOCH_VERSION ? reader.readInt() : ABSENT,
                reader.readLong(),
                reader.isFlexible() ? reader.readInt() : ABSENT,
                version >= FIRST_LOG_START_OFFSET_VERSION ? reader.readLong() : ABSENT,
                reader.readInt());
        positionsByKey.put(new PartitionKey(topic, position.partitionIndex()), position);
        reader.skipTaggedFields();
      }
      reader.skipTaggedFields();
    }
    return List.copyOf(positionsByKey.values());
  }

  private Result readResult(WireReader reader) {
    int startIndex = reader.skipBytes(Integer.BYTES);
    Errors error = Errors.forCode(reader.readShort());
    var offsets =
        new Offsets(
            reader.readLong(),
            reader.readLong(),
            version >= FIRST_LOG_START_OFFSET_VERSION ? reader.readLong() : ABSENT);
    for (int abortedCount = reader.readLength(); abortedCount > 0; abortedCount--) {
      reader.skipBytes(2 * Long.BYTES);
      reader.skipTaggedFields();
    }
    reader.skipBytes(version >= FIRST_READ_REPLICA_VERSION ? Integer.BYTES : 0);
    int recordBytes = Math.max(0, reader.readLength());
    int endIndex = reader.skipBytes(recordBytes) + recordBytes;
    return new Result(
        error, offsets, recordBytes, reader.getBuffer(), startIndex, endIndex - startIndex);
  }

  private boolean hasTrait(ClientTrait trait, Position position) {
    return sessionEpoch == FetchMetadata.FINAL_EPOCH
        && position.leaderEpoch() < 0
        && profile.hasSessionlessFetchTrait(trait, version, position.logStartOffset() >= 0);
  }

  private boolean isReadCommitted() {
    return isolationLevel == IsolationLevel.READ_COMMITTED.id();
  }

  private void writeEmptyResult(FrameBuilder builder, Position position, Result result) {
    Offsets offsets = result.offsets();
    Errors error = result.error();
    if (error == Errors.NONE
        && hasUnreadRecords(position, offsets)
        && hasTrait(ClientTrait.SKIPS_OFFSET_AFTER_EMPTY_RESPONSE, position)) {
      error = Errors.REQUEST_TIMED_OUT;
    }
    builder
        .buffer
        .writeInt(position.partitionIndex())
        .writeShort(error.code())
        .writeLong(offsets.highWatermark())
        .writeLong(offsets.lastStableOffset());
    if (version >= FIRST_LOG_START_OFFSET_VERSION) {
      builder.buffer.writeLong(offsets.logStartOffset());
    }
    builder.writer.writeLength(isReadCommitted() ? 0 : ABSENT);
    if (version >= FIRST_READ_REPLICA_VERSION) {
      builder.buffer.writeInt(ABSENT);
    }
    builder.writer.writeLength(0);
  }
}
