package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.Channel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.common.CycleStage;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.Transport;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Edge-triggered reads on a real socket, whose every response tries to defer the next read. */
@Timeout(60)
class DirectSocketTest implements ConnectionAdmission, RequestProcessor {
  private final Settings settings =
      new Settings(Map.of("network.threads", "2", "kafka.port", "0", "bind.host", "127.0.0.1"));
  private final NetworkLoops loops =
      new NetworkLoops(settings, new Pacer(settings, System.nanoTime()));
  private final CompletableFuture<Connection> connection = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private final AtomicInteger startedCount = new AtomicInteger();
  private SocketServer server;
  private Socket client;

  @BeforeEach
  void connectClient() throws IOException {
    var endpoint =
        new ApiEndpoint(
            (short) 0,
            (short) 0,
            created -> {
              connection.complete(created);
              return this;
            });
    server =
        new SocketServer(
            settings,
            loops,
            Map.of(ApiKeys.FETCH, endpoint, ApiKeys.HEARTBEAT, endpoint),
            this,
            new PrometheusRegistry());
    server.startAccepting();
    client = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    // Otherwise a second request would wait for the delayed ACK of an unread one.
    client.setTcpNoDelay(true);
    sendRequest(ApiKeys.FETCH, 1);
    assertEquals(1, readResponse());
    assertTrue(testOnLoop(() -> connection.join().areReadsDeferred()));
  }

  @AfterEach
  void closeServer() throws IOException {
    client.close();
    server.close();
    Transport.closeGroup(loops);
  }

  @Test
  void readsADeferredRequestWhenItIsResumed() throws IOException {
    sendRequest(ApiKeys.FETCH, 2);

    assertTrue(
        testOnLoop(
            () -> {
              connection.join().resumeReads();
              return startedCount.get() == 2;
            }));
    assertEquals(2, readResponse());
  }

  @Test
  void readsADeferredRequestThatNothingResumes() throws IOException {
    sendRequest(ApiKeys.FETCH, 2);

    assertEquals(2, readResponse());
  }

  @Test
  void endsADeferralWhenInputFollowsAnUnreadRequest() throws IOException {
    boolean started = false;
    // Requests that one poll finds together are one event. Each test follows a further poll.
    for (int correlationId = 2; correlationId < 200 && !started; correlationId++) {
      sendRequest(ApiKeys.FETCH, correlationId);
      started = testOnLoop(() -> startedCount.get() > 1);
    }

    assertTrue(started);
    assertEquals(2, readResponse());
  }

  @Test
  void noticesACloseWhileReadsAreDeferred() throws IOException {
    client.close();

    assertTrue(closed.join());
  }

  @Test
  void defersNoReadOfAConnectionThatCarriesAnotherApi() throws IOException {
    sendRequest(ApiKeys.HEARTBEAT, 2);
    assertEquals(2, readResponse());
    sendRequest(ApiKeys.FETCH, 3);
    assertEquals(3, readResponse());

    assertFalse(testOnLoop(() -> connection.join().areReadsDeferred()));
  }

  @Test
  void acceptsConnectionsWhileTheirLoopIsBusy() throws Exception {
    var release = new CompletableFuture<Void>();
    var blocked = new CompletableFuture<Void>();
    loops
        .getLogScheduler()
        .createStep(
            CycleStage.SUBMIT,
            () -> {
              blocked.complete(null);
              release.join();
            })
        .requestRun();
    blocked.join();

    try (var _ = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      // The accepted connection's registration is a task of the blocked loop.
      while (((CycleLoop) loops.getLogLoop()).pendingTasks() == 0) {
        Thread.sleep(1);
      }
    } finally {
      release.complete(null);
    }
  }

  @Test
  void keepsAcceptingAfterManyConnectionsWereReset() throws IOException {
    for (int index = 0; index < 1200; index++) {
      try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
        socket.setSoLinger(true, 0);
      }
    }
    client.close();
    client = new Socket(InetAddress.getLoopbackAddress(), server.getPort());

    sendRequest(ApiKeys.HEARTBEAT, 2);

    assertEquals(2, readResponse());
  }

  @Override
  public PendingResponse startRequest(short version, int correlationId, WireReader reader) {
    startedCount.incrementAndGet();
    return output -> {
      output.getWriter(false).getBuffer().writeInt(correlationId);
      var _ = connection.join().deferReads();
      return true;
    };
  }

  @Override
  public void onConnectionClosed() {
    closed.complete(true);
  }

  @Override
  public boolean requiresHandshake(String listenerName) {
    return false;
  }

  @Override
  public void admitChannel(Channel channel, ClientState state, Runnable onAdmitted) {
    onAdmitted.run();
  }

  @Override
  public void admitTunnel(Channel channel, ClientState state) {}

  /** Uses a timer, which unlike a task always follows another poll of the sockets. */
  private boolean testOnLoop(BooleanSupplier condition) {
    var result = new CompletableFuture<Boolean>();
    connection
        .join()
        .getLoop()
        .getScheduler()
        .scheduleMs(1, () -> result.complete(condition.getAsBoolean()));
    return result.join();
  }

  private void sendRequest(ApiKeys apiKey, int correlationId) throws IOException {
    client
        .getOutputStream()
        .write(
            ByteBuffer.allocate(12)
                .putInt(8)
                .putShort(apiKey.id)
                .putShort((short) 0)
                .putInt(correlationId)
                .array());
  }

  private int readResponse() throws IOException {
    return new DataInputStream(client.getInputStream()).readInt();
  }
}
