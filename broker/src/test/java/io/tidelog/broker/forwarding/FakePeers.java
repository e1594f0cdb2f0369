package io.tidelog.broker.forwarding;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.partition.WireTopicTable;
import io.tidelog.broker.partition.WireTopics;
import io.tidelog.broker.protocol.Messages;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** The context of a forwarder. The test decides the routes, and when and how each peer answers. */
final class FakePeers implements PeerTransport {
  static final String TOPIC = "topic";
  static final WireTopicTable TOPICS =
      WireTopics.createTable(new Topic(1, new UUID(1, 1), TOPIC, 4, Map.of()));

  record Call(RequestHeader header, ApiMessage body, CompletableFuture<ByteBuf> response) {
    void sendResponse(ApiMessage data) {
      ResponseHeader responseHeader = header.toResponseHeader();
      response.complete(
          Unpooled.wrappedBuffer(
              RequestUtils.serialize(
                  responseHeader.data(),
                  responseHeader.headerVersion(),
                  data,
                  header.apiVersion())));
    }
  }

  final ManualScheduler scheduler = new ManualScheduler();

  /** The owner of each partition in the forwarder's view. */
  final int[] ownerIds = {1, 2, 1, 2};

  final List<Integer> endedWaitBrokerIds = new ArrayList<>();
  int leaderEpoch = 5;
  boolean epochEnded;
  BooleanSupplier lastOwnershipCheck = () -> true;
  private long nextProducerId = 7;
  Supplier<CompletableFuture<Long>> allocateProducerId =
      () -> CompletableFuture.completedFuture(nextProducerId++);
  final ForwardingContext context =
      new ForwardingContext(
          0,
          scheduler,
          this,
          id ->
              id < 0
                  ? null
                  : new PartitionRoute(
                      ownerIds[PartitionIds.getPartitionIndex(id)], leaderEpoch, 3),
          new PartitionOutages(),
          () -> {
            var retry = new CompletableFuture<Void>();
            scheduler.scheduleMs(20, () -> retry.complete(null));
            return retry;
          },
          new ProducerPool(() -> allocateProducerId.get()),
          error ->
              scheduler.execute(
                  () -> {
                    throw new AssertionError(error);
                  }));

  private final Map<Integer, ArrayDeque<Call>> callsByBrokerId = new HashMap<>();

  static WireReader createReader(RequestHeader header, ApiMessage body) {
    ByteBuf bytes = Messages.encodeMessage(body, header.apiVersion());
    var reader = new WireReader();
    reader.wrapBuffer(bytes, 0, bytes.readableBytes());
    reader.setFlexible(FrameBuilder.isFlexible(header.apiKey(), header.apiVersion()));
    return reader;
  }

  /** Returns the unanswered requests to a broker, oldest first. */
  ArrayDeque<Call> getCalls(int brokerId) {
    return callsByBrokerId.computeIfAbsent(brokerId, _ -> new ArrayDeque<>());
  }

  void failTunnel(int brokerId) {
    while (!getCalls(brokerId).isEmpty()) {
      getCalls(brokerId)
          .remove()
          .response()
          .completeExceptionally(new ForwardingException("closed", /* mayHaveExecuted= */ true));
    }
  }

  @Override
  public CompletableFuture<ByteBuf> sendRequest(
      int brokerId, ByteBuf request, long timeoutMs, boolean outlivesClient) {
    ByteBuffer bytes = ByteBuffer.wrap(ByteBufUtil.getBytes(request));
    request.release();
    assertEquals(bytes.getInt(), bytes.remaining());
    RequestHeader header = RequestHeader.parse(bytes);
    ApiMessage body = header.apiKey().messageType.newRequest();
    body.read(new ByteBufferAccessor(bytes), header.apiVersion());
    var call = new Call(header, body, new CompletableFuture<>());
    getCalls(brokerId).add(call);
    return call.response();
  }

  @Override
  public CompletableFuture<ByteBuf> sendWrite(
      int brokerId, ByteBuf request, long timeoutMs, BooleanSupplier hasOwnershipEnded) {
    lastOwnershipCheck = hasOwnershipEnded;
    return sendRequest(brokerId, request, timeoutMs, false);
  }

  @Override
  public boolean hasEpochEnded() {
    return epochEnded;
  }

  @Override
  public void endWait(int brokerId) {
    endedWaitBrokerIds.add(brokerId);
  }
}
