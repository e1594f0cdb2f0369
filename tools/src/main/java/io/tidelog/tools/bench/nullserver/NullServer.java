package io.tidelog.tools.bench.nullserver;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.tidelog.common.Address;
import io.tidelog.rpc.Transport;
import io.tidelog.tools.bench.protocol.KafkaFrames;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.slf4j.LoggerFactory;

/**
 * Brokers that acknowledge at once and relay batches from memory, with no validation, durability or
 * group membership. A run against them measures the latency and CPU of the clients themselves. They
 * serve only this release's clients, on the loopback interface.
 */
public final class NullServer implements AutoCloseable {
  /** Sees each exchange on a broker's event loop, before the response is encoded. */
  public interface ExchangeListener {
    void onExchange(RequestHeader header, ApiMessage request, ApiMessage response);
  }

  private static final String HOST = "127.0.0.1";
  private static final long RETAINED_BYTES_PER_BROKER = 256 << 20;

  /** The last version in which OffsetCommit and OffsetFetch have topic names. */
  private static final short OFFSETS_VERSION = 9;

  private static final List<ApiKeys> APIS =
      List.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.METADATA,
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.PRODUCE,
          ApiKeys.FETCH,
          ApiKeys.LIST_OFFSETS,
          ApiKeys.FIND_COORDINATOR,
          ApiKeys.OFFSET_COMMIT,
          ApiKeys.OFFSET_FETCH);

  private final EventLoopGroup eventLoops;
  private final List<Address> brokers = new CopyOnWriteArrayList<>();
  private final NullTopics topics = new NullTopics(brokers);
  private final ExchangeListener listener;

  /** Listens on consecutive ports from {@code firstPort}, or on free ports if it is 0. */
  public NullServer(int firstPort, int brokerCount, ExchangeListener listener) {
    this.listener = listener;
    eventLoops = Transport.createGroup("null-broker", brokerCount);
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      var log = new BrokerLog();
      var bootstrap =
          new ServerBootstrap()
              .group(eventLoops.next())
              .childHandler(
                  new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      channel
                          .pipeline()
                          .addLast(KafkaFrames.createDecoder(), new Connection(log, channel));
                    }
                  });
      Channel channel =
          Transport.bindListener(
              bootstrap, HOST, firstPort == 0 ? 0 : firstPort + brokerId, "--port");
      brokers.add(new Address(HOST, ((InetSocketAddress) channel.localAddress()).getPort()));
    }
  }

  public String getBootstrap() {
    return brokers.getFirst().toString();
  }

  @Override
  public void close() {
    Transport.closeGroup(eventLoops);
  }

  private static ApiVersionsResponseData listVersions() {
    var response = new ApiVersionsResponseData();
    for (ApiKeys api : APIS) {
      short version =
          api == ApiKeys.OFFSET_COMMIT || api == ApiKeys.OFFSET_FETCH
              ? OFFSETS_VERSION
              : api.latestVersion(false);
      response
          .apiKeys()
          .add(
              new ApiVersionsResponseData.ApiVersion()
                  .setApiKey(api.id)
                  .setMinVersion(api == ApiKeys.API_VERSIONS ? 0 : version)
                  .setMaxVersion(version));
    }
    return response;
  }

  /** Appends to one broker's partitions, and evicts its oldest batches. */
  private final class BrokerLog {
    private final ArrayDeque<NullPartition> appendOrder = new ArrayDeque<>();
    private long retainedBytes;

    ProduceResponseData appendBatches(ProduceRequestData request) {
      var response = new ProduceResponseData();
      for (ProduceRequestData.TopicProduceData topic : request.topicData()) {
        var result = new ProduceResponseData.TopicProduceResponse().setTopicId(topic.topicId());
        for (ProduceRequestData.PartitionProduceData data : topic.partitionData()) {
          NullPartition partition = topics.getPartition(topic.topicId(), data.index());
          result
              .partitionResponses()
              .add(
                  new ProduceResponseData.PartitionProduceResponse()
                      .setIndex(data.index())
                      .setBaseOffset(partition.appendBatch((MemoryRecords) data.records())));
          appendOrder.add(partition);
          retainedBytes += data.records().sizeInBytes();
        }
        response.responses().add(result);
      }
      while (retainedBytes > RETAINED_BYTES_PER_BROKER) {
        retainedBytes -= appendOrder.removeFirst().evictBatch();
      }
      return response;
    }
  }

  /** Answers one client's requests in order. */
  private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private final BrokerLog log;
    private final NullFetchSession session;
    private CompletableFuture<?> previousResponse = CompletableFuture.completedFuture(null);

    Connection(BrokerLog log, Channel channel) {
      this.log = log;
      session = new NullFetchSession(channel.eventLoop(), topics);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      ByteBuffer buffer = frame.nioBuffer();
      RequestHeader header = RequestHeader.parse(buffer);
      ApiMessage request = header.apiKey().messageType.newRequest();
      request.read(new ByteBufferAccessor(buffer), header.apiVersion());
      CompletableFuture<? extends ApiMessage> response =
          switch (request) {
            case FetchRequestData fetch -> session.startFetch(fetch);
            case ProduceRequestData produce ->
                CompletableFuture.completedFuture(log.appendBatches(produce));
            case ApiVersionsRequestData _ -> CompletableFuture.completedFuture(listVersions());
            default -> CompletableFuture.completedFuture(topics.handleRequest(request));
          };
      previousResponse =
          response.thenAcceptBoth(
              previousResponse,
              (body, _) -> {
                listener.onExchange(header, request, body);
                var responseHeader = header.toResponseHeader();
                var _ =
                    context.writeAndFlush(
                        KafkaFrames.encodeFrame(
                            context.alloc(),
                            responseHeader.data(),
                            responseHeader.headerVersion(),
                            body,
                            header.apiVersion()));
              });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      session.removeAllPartitions();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LoggerFactory.getLogger(NullServer.class).debug("Closing a connection", cause);
      var _ = context.close();
    }
  }
}
