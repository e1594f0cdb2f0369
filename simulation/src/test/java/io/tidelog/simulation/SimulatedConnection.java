package io.tidelog.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/**
 * A Kafka connection to one broker process. Requests and responses stay in order, and the first
 * loss or timeout fails every pending request.
 */
final class SimulatedConnection {
  private record Call(
      RequestHeader header,
      CompletableFuture<byte[]> response,
      Consumer<Optional<ApiMessage>> callback) {}

  private static final long REQUEST_TIMEOUT_MS = 2000;

  /** How long the broker may still receive a request after the client has closed the connection. */
  private static final long CLOSE_DELAY_MS = 5000;

  private final SimulatedCluster cluster;
  private final SimulatedProcess server;
  private final Consumer<EmbeddedChannel> acceptChannel;
  private final ArrayDeque<Call> calls = new ArrayDeque<>();
  private long timeoutMs = REQUEST_TIMEOUT_MS;
  private int nextCorrelationId;
  private boolean closed;
  private BrokerChannel channel;

  SimulatedConnection(SimulatedCluster cluster, int brokerId, String softwareName) {
    this(cluster, cluster.getBroker(brokerId), softwareName);
  }

  private SimulatedConnection(
      SimulatedCluster cluster, SimulatedBroker broker, String softwareName) {
    this(
        cluster,
        broker.getProcess(),
        channel -> broker.getListener().acceptChannel(channel, softwareName));
  }

  SimulatedConnection(
      SimulatedCluster cluster, SimulatedProcess server, Consumer<EmbeddedChannel> acceptChannel) {
    this.cluster = cluster;
    this.server = server;
    this.acceptChannel = acceptChannel;
  }

  SimulatedConnection withTimeout(long newTimeoutMs) {
    timeoutMs = newTimeoutMs;
    return this;
  }

  boolean isClosed() {
    return closed;
  }

  /**
   * Passes the response to {@code callback}, or nothing if the connection fails.
   *
   * @param deadlineNs the time after which the request is lost instead of delivered
   */
  void sendRequest(
      ApiMessage request, int version, long deadlineNs, Consumer<Optional<ApiMessage>> callback) {
    var header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, "", nextCorrelationId++);
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    SimulatedProcess client = cluster.getClientProcess();
    CompletableFuture<byte[]> response =
        cluster
            .getNetwork()
            .callProcess(
                client,
                server,
                timeoutMs,
                () ->
                    client.getTimeNs() > deadlineNs
                        ? new CompletableFuture<>()
                        : getChannel().receiveRequest(header.correlationId(), body));
    calls.add(new Call(header, response, callback));
    client.onCompletion(response, _ -> completeCalls(), _ -> completeCalls());
  }

  /** Fails every pending request, as a client does before it connects again. */
  void close() {
    closeChannel();
    completeCalls();
  }

  private void closeChannel() {
    closed = true;
    server.scheduleMs(CLOSE_DELAY_MS, () -> getChannel().finishAndReleaseAll());
  }

  private void completeCalls() {
    while (!calls.isEmpty() && (closed || calls.getFirst().response().isDone())) {
      Call call = calls.removeFirst();
      if (!closed && call.response().isCompletedExceptionally()) {
        closeChannel();
      }
      call.callback()
          .accept(
              closed
                  ? Optional.empty()
                  : Optional.of(
                      AbstractResponse.parseResponse(
                              ByteBuffer.wrap(call.response().join()), call.header())
                          .data()));
    }
  }

  private BrokerChannel getChannel() {
    if (channel == null) {
      channel = new BrokerChannel();
      acceptChannel.accept(channel);
    }
    return channel;
  }

  /** The broker's end. Confined to the broker's process. */
  private static final class BrokerChannel extends EmbeddedChannel {
    private final Map<Integer, ByteBuffer> earlyRequests = new HashMap<>();
    private final Map<Integer, CompletableFuture<byte[]>> responses = new HashMap<>();
    private final ByteBuf output = Unpooled.buffer();
    private int expectedCorrelationId;

    CompletableFuture<byte[]> receiveRequest(int correlationId, ByteBuffer body) {
      var response = new CompletableFuture<byte[]>();
      responses.put(correlationId, response);
      earlyRequests.put(correlationId, body);
      while (isOpen() && earlyRequests.containsKey(expectedCorrelationId)) {
        ByteBuffer next = earlyRequests.remove(expectedCorrelationId++);
        writeInbound(Unpooled.buffer().writeInt(next.remaining()).writeBytes(next));
      }
      return response;
    }

    @Override
    protected void handleOutboundMessage(Object message) {
      output.writeBytes((ByteBuf) message);
      ((ByteBuf) message).release();
      while (output.isReadable(Integer.BYTES)
          && output.isReadable(Integer.BYTES + output.getInt(output.readerIndex()))) {
        var frame = new byte[output.readInt()];
        output.readBytes(frame).discardReadBytes();
        responses.remove(ByteBuffer.wrap(frame).getInt()).complete(frame);
      }
    }
  }
}
