package io.tidelog.cloud.s3;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.rpc.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Sends GET and PUT requests, signed by the SDK, from one event loop. The SDK's own clients cost
 * milliseconds of CPU per request until the JIT has compiled them, and write 8 KiB at a time
 * (journal/decisions/cold-reads.md). Thread-safe.
 */
final class TransferClient implements AutoCloseable {
  private static final int BLOCKING_THREAD_COUNT = 2;
  private static final int MAX_HEAD_BYTES = 16 << 10;
  private static final int MAX_RECEIVE_BYTES = 256 << 10;
  private static final long MIN_BYTES_PER_SECOND = 2 << 20;

  /** Linux's default limit. The connection appears idle while the kernel sends these bytes. */
  private static final long SEND_BUFFER_BYTES = 4 << 20;

  private final S3Clients clients;
  private final String bucket;
  private final EventLoopGroup group;

  /** Computes checksums, and resolves credentials and host names. */
  private final ExecutorService blockingExecutor;

  private final Map<URI, ChannelPool> poolByEndpoint;
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();

  TransferClient(
      S3Clients clients, String bucket, String name, int maxConnectionCount, int maxQueuedCount) {
    this.clients = clients;
    this.bucket = bucket;
    blockingExecutor =
        new ThreadPoolExecutor(
            BLOCKING_THREAD_COUNT,
            BLOCKING_THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(maxQueuedCount),
            Thread.ofPlatform().daemon().name(name + "-prepare-", 0).factory());
    group = Transport.createGroup(name + "-transfer", 1);
    poolByEndpoint =
        clients.getEndpoints().stream()
            .distinct()
            .collect(
                Collectors.toUnmodifiableMap(
                    endpoint -> endpoint,
                    endpoint -> createPool(endpoint, maxConnectionCount, maxQueuedCount)));
  }

  /** Returns the lowest rate of a PUT at which neither of its timeouts comes near. */
  long getMinPacingRate() {
    return Math.max(
        2 * MIN_BYTES_PER_SECOND, 4 * SEND_BUFFER_BYTES * 1000 / clients.getTimeout().toMillis());
  }

  /** Runs {@code transfer} on its key's endpoint. Its timeout starts once it has a connection. */
  <T> CompletableFuture<T> startTransfer(Transfer<T> transfer) {
    try {
      blockingExecutor.execute(() -> prepareTransfer(transfer));
    } catch (RejectedExecutionException _) {
      transfer.failTransfer(Kind.UNAVAILABLE, "the client is closed, or its queue is full");
    }
    return transfer.result;
  }

  private void prepareTransfer(Transfer<?> transfer) {
    URI endpoint = clients.getEndpoints().get(clients.getEndpointIndex(transfer.key));
    ChannelPool pool = requireNonNull(poolByEndpoint.get(endpoint));
    try {
      HttpRequest request = createRequest(endpoint, transfer);
      group.execute(
          () ->
              pool.acquire()
                  .addListener(
                      acquisition -> {
                        if (acquisition.isSuccess()) {
                          sendRequest(pool, (Channel) acquisition.getNow(), request, transfer);
                        } else {
                          transfer.failTransfer(acquisition.cause());
                        }
                      }));
    } catch (SdkException e) {
      transfer.failTransfer(Kind.DENIED, "no credentials: " + e.getMessage());
    } catch (IOException | RuntimeException e) {
      transfer.failTransfer(e);
    }
  }

  /** Fails the queued requests and those in flight. */
  @Override
  public void close() {
    if (!group.isShuttingDown()) {
      blockingExecutor.shutdown();
      poolByEndpoint.values().forEach(ChannelPool::close);
      Transport.closeGroup(group);
    }
  }

  private void sendRequest(
      ChannelPool pool, Channel channel, HttpRequest request, Transfer<?> transfer) {
    long timeoutMs =
        clients.getTimeout().toMillis() + transfer.sizeBytes * 1000 / MIN_BYTES_PER_SECOND;
    var deadline =
        channel
            .eventLoop()
            .schedule(
                () ->
                    transfer.failTransfer(
                        Kind.UNAVAILABLE, "no complete response within timeoutMs=" + timeoutMs),
                timeoutMs,
                TimeUnit.MILLISECONDS);
    transfer.setFinishListener(
        reusable -> {
          deadline.cancel(false);
          if (channel.pipeline().context(transfer) != null) {
            channel.pipeline().remove(transfer);
          }
          if (!reusable) {
            var _ = channel.close();
          }
          var _ = pool.release(channel);
        });
    try {
      channel.pipeline().addBefore(ConnectionCloser.NAME, null, transfer);
      transfer.sendRequest(channel, request);
    } catch (RuntimeException e) {
      transfer.failTransfer(e);
    }
  }

  /**
   * Signs with UNSIGNED-PAYLOAD, since SHA-256 costs more than the transfer and the signature
   * covers the checksum headers. The SDK allows that only for https, so it is given that scheme.
   */
  private HttpRequest createRequest(URI endpoint, Transfer<?> transfer) throws IOException {
    String path =
        SdkHttpUtils.appendUri(
            endpoint.getRawPath(),
            bucket + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(transfer.key));
    SdkHttpRequest.Builder unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.fromValue(transfer.method.name()))
            .protocol("https")
            .host(endpoint.getHost())
            .port(endpoint.getPort())
            .encodedPath(path);
    clients.getCommonHeaders().forEach(unsigned::putHeader);
    transfer.computeSignedHeaders().forEach(unsigned::putHeader);
    SdkHttpRequest signed =
        signer
            .sign(
                request ->
                    request
                        .identity(clients.getCredentials().resolveCredentials())
                        .request(unsigned.build())
                        .payload(transfer.hasTrailer() ? InputStream::nullInputStream : null)
                        .putProperty(AwsV4HttpSigner.CHUNK_ENCODING_ENABLED, transfer.hasTrailer())
                        .putProperty(
                            AwsV4HttpSigner.CHECKSUM_ALGORITHM,
                            transfer.hasTrailer() ? DefaultChecksumAlgorithm.CRC32C : null)
                        .putProperty(
                            AwsV4HttpSigner.SIGNING_CLOCK, transfer.server.getSigningClock())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, clients.getRegion().id())
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
            .request();
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, transfer.method, path);
    request.headers().set("Host", endpoint.getRawAuthority());
    signed.forEachHeader(request.headers()::set);
    return request;
  }

  private ChannelPool createPool(URI endpoint, int maxConnectionCount, int maxQueuedCount) {
    SslContext tlsContext =
        endpoint.getScheme().equals("https") ? clients.createTlsContext() : null;
    int port =
        endpoint.getPort() >= 0
            ? endpoint.getPort()
            : SdkHttpUtils.standardPort(endpoint.getScheme());
    int timeoutMs = (int) clients.getTimeout().toMillis();
    return new FixedChannelPool(
        new Bootstrap()
            .group(group)
            .resolver(new HostResolvers(blockingExecutor))
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(16 << 10, MAX_RECEIVE_BYTES, MAX_RECEIVE_BYTES))
            .remoteAddress(endpoint.getHost(), port),
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            if (tlsContext != null) {
              channel
                  .pipeline()
                  .addLast(tlsContext.newHandler(channel.alloc(), endpoint.getHost(), port));
            }
            channel
                .pipeline()
                .addLast(
                    new IdleStateHandler(0, 0, timeoutMs, TimeUnit.MILLISECONDS),
                    new HttpClientCodec(MAX_HEAD_BYTES, MAX_HEAD_BYTES, MAX_RECEIVE_BYTES))
                .addLast(ConnectionCloser.NAME, new ConnectionCloser());
          }
        },
        maxConnectionCount,
        maxQueuedCount);
  }

  /** Closes a connection that makes no progress, is unused, or fails between requests. */
  private static final class ConnectionCloser extends ChannelInboundHandlerAdapter {
    static final String NAME = "closer";

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent) {
        var _ = context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
