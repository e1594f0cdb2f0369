package io.tidelog.tools.bench.protocol;

import static io.tidelog.common.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.tidelog.common.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A pipelined connection to a broker, at the highest version of each API that both sides know.
 * Confined to its event loop. Once closed, it has failed every request and is not reopened.
 */
final class BrokerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  /**
   * Receives the response, which is valid only during the call, or null if the connection closed.
   */
  interface ResponseHandler<R> {
    void onResponse(@Nullable R response);
  }

  private record PendingRequest(
      ApiMessage body, int correlationId, long startTimeNs, ResponseHandler<ApiMessage> handler) {}

  /** The newest version that every broker from Kafka 2.4 on accepts. */
  private static final short API_VERSIONS_VERSION = 3;

  private static final long SLOW_REQUEST_NS = 1_000_000_000;
  private static final long CHECK_INTERVAL_MS = 250;

  private final Address address;
  private final long timeoutNs;
  private final Channel channel;
  private final Consumer<Address> slowRequestListener;
  private final ArrayDeque<PendingRequest> requests = new ArrayDeque<>();
  private final Map<ApiKeys, Short> versionByApi =
      new EnumMap<>(Map.of(ApiKeys.API_VERSIONS, API_VERSIONS_VERSION));
  private int nextCorrelationId;
  private boolean negotiated;
  private boolean closed;

  /** {@code slowRequestListener} is called repeatedly while a request is over a second old. */
  BrokerConnection(
      EventLoop loop, Address address, Duration timeout, Consumer<Address> slowRequestListener) {
    this.address = address;
    this.timeoutNs = timeout.toNanos();
    this.slowRequestListener = slowRequestListener;
    sendRequest(
        new ApiVersionsRequestData()
            .setClientSoftwareName("tidelog-bench")
            .setClientSoftwareVersion("1"),
        ApiVersionsResponseData.class,
        this::applyVersions);
    ChannelFuture connection =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(512, 2048, 1 << 20))
            .handler(KafkaFrames.createDecoder())
            .connect(address.host(), address.port());
    channel = connection.channel();
    var timer =
        loop.scheduleAtFixedRate(
            this::checkOldestRequest, CHECK_INTERVAL_MS, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    // Handlers run as new tasks, never within the call that caused the failure.
    connection.addListener(
        result ->
            loop.execute(
                () -> {
                  if (result.isSuccess() && !closed) {
                    channel.pipeline().addLast(this);
                    writeRequest(requests.getFirst());
                  } else {
                    close();
                  }
                }));
    channel
        .closeFuture()
        .addListener(
            _ -> {
              timer.cancel(false);
              if (!loop.isShuttingDown()) {
                loop.execute(this::close);
              }
            });
  }

  Address getAddress() {
    return address;
  }

  boolean isClosed() {
    return closed;
  }

  <R extends ApiMessage> void sendRequest(
      ApiMessage body, Class<R> responseType, ResponseHandler<R> handler) {
    var request =
        new PendingRequest(
            body,
            nextCorrelationId++,
            System.nanoTime(),
            response -> handler.onResponse(responseType.cast(response)));
    requests.add(request);
    if (negotiated) {
      writeRequest(request);
    }
  }

  void close() {
    closed = true;
    // A socket that could not be created, such as at the limit of open files, has no event loop.
    if (channel.isRegistered()) {
      var _ = channel.close();
    }
    for (PendingRequest request = requests.poll(); request != null; request = requests.poll()) {
      request.handler().onResponse(null);
    }
  }

  private void applyVersions(@Nullable ApiVersionsResponseData response) {
    if (response != null) {
      for (ApiVersionsResponseData.ApiVersion range : response.apiKeys()) {
        if (ApiKeys.hasId(range.apiKey())) {
          ApiKeys api = ApiKeys.forId(range.apiKey());
          versionByApi.put(api, (short) Math.min(range.maxVersion(), api.latestVersion(false)));
        }
      }
      negotiated = true;
      requests.forEach(this::writeRequest);
    }
  }

  private void writeRequest(PendingRequest request) {
    ApiKeys api = ApiKeys.forId(request.body().apiKey());
    short version = getVersion(api);
    var header =
        new RequestHeaderData()
            .setRequestApiKey(api.id)
            .setRequestApiVersion(version)
            .setCorrelationId(request.correlationId())
            .setClientId("tidelog-bench");
    var _ =
        channel.writeAndFlush(
            KafkaFrames.encodeFrame(
                channel.alloc(),
                header,
                api.requestHeaderVersion(version),
                request.body(),
                version));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (closed) {
      return;
    }
    PendingRequest request = requests.getFirst();
    ApiKeys api = ApiKeys.forId(request.body().apiKey());
    short version = getVersion(api);
    var input = new ByteBufferAccessor(frame.nioBuffer());
    int correlationId =
        new ResponseHeaderData(input, api.responseHeaderVersion(version)).correlationId();
    checkState(
        correlationId == request.correlationId(),
        "Received correlationId=%d, expected %d",
        correlationId,
        request.correlationId());
    ApiMessage response = api.messageType.newResponse();
    response.read(input, version);
    requests.removeFirst();
    request.handler().onResponse(response);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LoggerFactory.getLogger(BrokerConnection.class)
          .error("Closing the connection to {}", address, cause);
    }
    close();
  }

  private short getVersion(ApiKeys api) {
    return requireNonNull(versionByApi.get(api), "The broker does not support a required API");
  }

  private void checkOldestRequest() {
    long ageNs = requests.isEmpty() ? 0 : System.nanoTime() - requests.getFirst().startTimeNs();
    if (ageNs > timeoutNs) {
      close();
    } else if (ageNs > SLOW_REQUEST_NS) {
      slowRequestListener.accept(address);
    }
  }
}
