package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.limits.HeapPlan;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.Transport;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** TLS copies a whole response when it is flushed, whether or not its client reads. */
class EncryptedResponseTest implements ConnectionAdmission {
  /** Exceeds the buffers of both sockets. */
  private static final int RESPONSE_BYTES = 16 << 20;

  private TestTls tls;
  private volatile Channel accepted;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  @Timeout(120)
  void chargesTheCopyOfALargeResponseUntilItIsSentOrDropped(
      boolean shared, boolean closedByBroker, @TempDir Path directory) throws Exception {
    tls = new TestTls(directory);
    var settings =
        new Settings(Map.of("network.threads", "2", "kafka.port", "0", "bind.host", "127.0.0.1"));
    var loops = new NetworkLoops(settings, new Pacer(settings, System.nanoTime()));
    var metrics = new PrometheusRegistry();
    var executors = new RequestExecutors((_, _) -> 0, new HeapPlan(2L << 30, 1 << 20), metrics);
    EncodingHandler handler =
        (_, _) ->
            CompletableFuture.completedFuture(
                new ResponseBody(
                    RESPONSE_BYTES,
                    shared ? 0 : RESPONSE_BYTES,
                    _ -> Unpooled.buffer(RESPONSE_BYTES).writeZero(RESPONSE_BYTES)));
    var endpoint =
        new ApiEndpoint(
            (short) 0,
            (short) 0,
            connection -> new HandlerProcessor(connection, handler, executors));
    try (executors;
        var server =
            new SocketServer(
                settings, loops, Map.of(ApiKeys.LIST_GROUPS, endpoint), this, metrics)) {
      server.startAccepting();
      try (Socket client = tls.connectClient(server.getPort())) {
        client.setReceiveBufferSize(64 << 10);
        DataInputStream response = sendRequest(client);
        int sizeBytes = response.readInt();
        assertEquals(RESPONSE_BYTES, executors.largeResponses.getUsedBytes());

        response.readFully(new byte[sizeBytes]);
        waitUntilReleased(executors);
        assertEquals(sizeBytes, sendRequest(client).readInt());

        if (closedByBroker) {
          Connection connection = accepted.pipeline().get(Connection.class);
          accepted.eventLoop().execute(() -> connection.closeChannel("it reads slowly"));
          waitUntilReleased(executors);
        }
        client.setSoLinger(true, 0);
      }
      waitUntilReleased(executors);
    } finally {
      Transport.closeGroup(loops);
    }
  }

  @Override
  public boolean requiresHandshake(String listenerName) {
    return true;
  }

  @Override
  public void admitChannel(Channel channel, ClientState state, Runnable onAdmitted) {
    accepted = channel;
    tls.addServerHandler(channel);
    onAdmitted.run();
  }

  @Override
  public void admitTunnel(Channel channel, ClientState state) {}

  private static DataInputStream sendRequest(Socket client) throws IOException {
    var request = ByteBuffer.allocate(14).putInt(10).putShort(ApiKeys.LIST_GROUPS.id);
    client.getOutputStream().write(request.array());
    return new DataInputStream(client.getInputStream());
  }

  private static void waitUntilReleased(RequestExecutors executors) throws InterruptedException {
    while (executors.largeResponses.getUsedBytes() > 0) {
      Thread.sleep(10);
    }
  }
}
