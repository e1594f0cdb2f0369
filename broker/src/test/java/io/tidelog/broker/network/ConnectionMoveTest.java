package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.common.Completions;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.Transport;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Also fails if a Netty upgrade changes what {@link DirectSocket} and {@link SocketPoller} use. */
class ConnectionMoveTest {
  private static final int REQUEST_COUNT = 5_000;
  private static final int CLIENT_COUNT = 4;

  private final Settings settings = new Settings(Map.of("network.threads", "2"));
  private final NetworkLoops loops =
      new NetworkLoops(settings, new Pacer(settings, System.nanoTime()));
  private final ListenerResources resources =
      ListenerResources.createFromSettings(settings, new PrometheusRegistry());
  private final AtomicInteger moveCount = new AtomicInteger();
  private final AtomicInteger pendingMoveCount = new AtomicInteger();
  private final AtomicInteger directRequestCount = new AtomicInteger();
  private final CountDownLatch closedConnections = new CountDownLatch(CLIENT_COUNT);

  @AfterEach
  void closeLoops() {
    Transport.closeGroup(loops);
  }

  @Test
  @Timeout(120)
  void answersEveryRequestInOrderWhileConnectionsMoveBetweenLoops() throws Exception {
    var endpoints =
        Map.of(ApiKeys.PRODUCE, new ApiEndpoint((short) 0, (short) 0, EchoProcessor::new));
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel
                .pipeline()
                .addLast(
                    new Connection(
                        channel,
                        new ClientState((InetSocketAddress) channel.remoteAddress(), "PLAINTEXT"),
                        endpoints,
                        resources,
                        loops.getLoop(channel.eventLoop())));
          }
        };
    var address =
        (InetSocketAddress)
            Transport.bindListener(
                    new ServerBootstrap().group(loops).childHandler(initializer),
                    "127.0.0.1",
                    0,
                    "port")
                .localAddress();

    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Completions.awaitAll(
              IntStream.range(0, CLIENT_COUNT)
                  .mapToObj(
                      _ ->
                          CompletableFuture.runAsync(
                              () -> assertDoesNotThrow(() -> runClient(address, threads)), threads))
                  .toList())
          .join();
    }

    closedConnections.await();
    assertTrue(moveCount.get() > 100, "moveCount=" + moveCount);
    assertTrue(pendingMoveCount.get() > 20, "pendingMoveCount=" + pendingMoveCount);
    assertEquals(CLIENT_COUNT * REQUEST_COUNT, directRequestCount.get());
    assertEquals(
        0, resources.requestMemory().getUsedBytes() + resources.responseMemory().getUsedBytes());
  }

  private static void runClient(InetSocketAddress address, ExecutorService threads)
      throws Exception {
    try (var socket = new Socket(address.getAddress(), address.getPort())) {
      var sending =
          threads.submit(
              () -> {
                for (int index = 0; index < REQUEST_COUNT; index++) {
                  socket.getOutputStream().write(createFrame(index));
                }
                return null;
              });
      for (int index = 0; index < REQUEST_COUNT; index++) {
        byte[] expected = createFrame(index);
        assertArrayEquals(expected, socket.getInputStream().readNBytes(expected.length));
      }
      sending.get();
    }
  }

  /** One frame in 500 exceeds the shared buffers and the socket's. */
  private static byte[] createFrame(int index) {
    var frame = new byte[index % 500 == 499 ? 6 << 20 : 12 + index % 3_000];
    new SplittableRandom(index).nextBytes(frame);
    return ByteBuffer.wrap(frame)
        .putInt(frame.length - Integer.BYTES)
        .putInt(0)
        .putInt(index)
        .array();
  }

  /**
   * Answers a request with its own bytes. Its connection moves after every 37th, and within every
   * 53rd.
   */
  private final class EchoProcessor implements RequestProcessor {
    private final Connection connection;

    EchoProcessor(Connection connection) {
      this.connection = connection;
    }

    @Override
    public PendingResponse startRequest(short version, int correlationId, WireReader reader) {
      reader.checkElementCount(correlationId % 101 == 0 ? 10_000 : 1);
      directRequestCount.addAndGet(connection.getReader().getSocket() == null ? 0 : 1);
      if (reader.getSizeBytes() > Connection.MAX_INLINE_REQUEST_BYTES || correlationId % 101 == 0) {
        assertEquals(loops.getLoops().getLast(), connection.getLoop());
      }
      if (correlationId % 37 == 0) {
        connection.moveToLoop(loops.getLoops().get(connection.getLoop().getIndex() == 0 ? 1 : 0));
      }
      byte[] request =
          ByteBufUtil.getBytes(reader.getBuffer(), reader.getStartIndex(), reader.getSizeBytes());
      return new PendingResponse() {
        private boolean awaitingMove;

        @Override
        public boolean tryWrite(ResponseOutput output) {
          if (correlationId % 53 == 0 && !awaitingMove && connection.enterBulkLoop()) {
            awaitingMove = true;
            pendingMoveCount.incrementAndGet();
            return false;
          }
          output.getWriter(false).getBuffer().writeInt(request.length).writeBytes(request);
          return true;
        }

        @Override
        public boolean allowsMove() {
          return awaitingMove;
        }
      };
    }

    @Override
    public void onJoinedLoop() {
      moveCount.incrementAndGet();
    }

    @Override
    public void onConnectionClosed() {
      closedConnections.countDown();
    }
  }
}
