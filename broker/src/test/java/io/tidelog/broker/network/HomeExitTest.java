package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The planned exit of a home, whose client produces with acks=0. */
class HomeExitTest implements ConnectionAdmission, RequestProcessor, PendingResponse {
  private static final int TIMEOUT_MS = 60_000;

  private final CompletableFuture<Connection> connection = new CompletableFuture<>();
  private final BlockingQueue<Integer> startedIds = new LinkedBlockingQueue<>();
  private final AtomicBoolean responseReady = new AtomicBoolean();
  private volatile boolean forwarded;
  private @Nullable TestTls tls;

  /**
   * With {@code responds}, the first request has a response, which is ready after the exit began.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void forwardsWhatAClientSendsUntilItNoticesTheClose(
      boolean encrypted, boolean responds, @TempDir Path directory) throws Exception {
    tls = encrypted ? new TestTls(directory) : null;
    var settings =
        new Settings(Map.of("network.threads", "2", "kafka.port", "0", "bind.host", "127.0.0.1"));
    var loops = new NetworkLoops(settings, new Pacer(settings, System.nanoTime()));
    var endpoint =
        new ApiEndpoint(
            (short) 0,
            (short) 0,
            created -> {
              connection.complete(created);
              return this;
            });
    try (var server =
        new SocketServer(
            settings, loops, Map.of(ApiKeys.PRODUCE, endpoint), this, new PrometheusRegistry())) {
      server.startAccepting();
      CompletableFuture<Void> exit;
      try (Socket client =
          tls == null
              ? new Socket(InetAddress.getLoopbackAddress(), server.getPort())
              : tls.connectClient(server.getPort())) {
        client.setSoTimeout(TIMEOUT_MS);
        sendRequest(client, 1);
        assertEquals(1, startedIds.poll(TIMEOUT_MS, TimeUnit.MILLISECONDS));
        exit = CompletableFuture.runAsync(() -> server.closeHomedProducers(TIMEOUT_MS, TIMEOUT_MS));

        assertEquals(-1, client.getInputStream().read());
        if (responds) {
          writeResponse();
        }
        sendRequest(client, 2);
      }
      assertEquals(2, startedIds.poll(TIMEOUT_MS, TimeUnit.MILLISECONDS));
      assertThrows(TimeoutException.class, () -> exit.get(200, TimeUnit.MILLISECONDS));

      forwarded = true;
      connection.join().wakeUp();
      exit.get(TIMEOUT_MS / 2, TimeUnit.MILLISECONDS);
    } finally {
      Transport.closeGroup(loops);
    }
  }

  @Override
  public PendingResponse startRequest(short version, int correlationId, WireReader reader) {
    connection.join().getClient().recordForwardedProduce((short) 0);
    startedIds.add(correlationId);
    return this;
  }

  @Override
  public boolean tryWrite(ResponseOutput output) {
    if (responseReady.getAndSet(false)) {
      output.getWriter(false).getBuffer().writeInt(Integer.BYTES).writeInt(1);
      return true;
    }
    return forwarded;
  }

  @Override
  public boolean allowsPipelining() {
    return true;
  }

  @Override
  public boolean outlivesConnection() {
    return true;
  }

  @Override
  public boolean requiresHandshake(String listenerName) {
    return tls != null;
  }

  @Override
  public void admitChannel(Channel channel, ClientState state, Runnable onAdmitted) {
    if (tls != null) {
      tls.addServerHandler(channel);
    }
    onAdmitted.run();
  }

  @Override
  public void admitTunnel(Channel channel, ClientState state) {}

  private void writeResponse() throws InterruptedException {
    responseReady.set(true);
    EventLoop eventLoop = connection.join().getChannel().eventLoop();
    eventLoop.submit(connection.join()::resumeNow).sync();
    assertFalse(responseReady.get());
    assertFalse(eventLoop.submit(connection.join()::isClosed).sync().getNow());
  }

  private static void sendRequest(Socket client, int correlationId) throws IOException {
    var request = ByteBuffer.allocate(12).putInt(8).putShort(ApiKeys.PRODUCE.id);
    client.getOutputStream().write(request.putShort((short) 0).putInt(correlationId).array());
  }
}
