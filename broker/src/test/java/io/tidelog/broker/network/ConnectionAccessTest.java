package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.EventLoopScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The end of a client's access starts no further request, and drops no response. */
class ConnectionAccessTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Integer> startedIds = new ArrayList<>();
  private Connection connection;
  private boolean revoked;
  private boolean expired;
  private boolean answering;

  @BeforeEach
  void openConnection() {
    RequestProcessor processor =
        (_, correlationId, _) -> {
          startedIds.add(correlationId);
          return output -> {
            if (answering) {
              output.getWriter(false).getBuffer().writeInt(correlationId);
            }
            return answering;
          };
        };
    var endpoint = new ApiEndpoint((short) 0, (short) 0, _ -> processor);
    ClientState client = ClientStates.createClient();
    client.setAccessChecks(() -> revoked, () -> expired);
    connection =
        new Connection(
            channel,
            client,
            Map.of(ApiKeys.PRODUCE, endpoint, ApiKeys.SASL_HANDSHAKE, endpoint),
            ListenerResources.createFromSettings(new Settings(Map.of()), new PrometheusRegistry()),
            new NetworkLoop(
                0, channel.eventLoop(), new EventLoopScheduler(channel.eventLoop(), new Object())));
    channel.pipeline().addLast(connection);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void answersAStartedRequestBeforeItCloses(boolean isRevocation, boolean sendsAnother) {
    sendRequest(ApiKeys.PRODUCE, 1);
    revoked = isRevocation;
    expired = !isRevocation;
    if (sendsAnother) {
      sendRequest(ApiKeys.PRODUCE, 2);
    }
    runPeriodicCheck();
    assertTrue(channel.isOpen());

    answering = true;
    connection.resumeNow();
    if (!sendsAnother) {
      runPeriodicCheck();
    }
    channel.runPendingTasks();

    ByteBuf response = channel.readOutbound();
    assertEquals(1, response.readInt());
    response.release();
    assertFalse(channel.isOpen());
    assertEquals(List.of(1), startedIds);
  }

  @Test
  void closesBetweenTwoRequestsBeforeAnExit() {
    sendRequest(ApiKeys.PRODUCE, 1);
    connection.closeAfterResponses();
    sendRequest(ApiKeys.SASL_HANDSHAKE, 2);
    assertTrue(channel.isOpen());

    channel.freezeTime();
    answering = true;
    connection.resumeNow();
    channel.runPendingTasks();
    assertTrue(channel.isOpen());
    channel.advanceTimeBy(Connection.CLOSE_DELAY_MS, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
    channel.runPendingTasks();

    ByteBuf response = channel.readOutbound();
    assertEquals(1, response.readInt());
    response.release();
    assertFalse(channel.isOpen());
    assertEquals(List.of(1), startedIds);
  }

  @Test
  void acceptsALateAuthentication() {
    expired = true;
    sendRequest(ApiKeys.SASL_HANDSHAKE, 1);
    assertEquals(List.of(1), startedIds);
    assertTrue(channel.isOpen());
  }

  @Test
  void keepsTheIdleConnectionOfAShareConsumerUntilItsNextRequest() {
    connection.getClient().markAsShareConsumer();
    expired = true;
    runPeriodicCheck();
    assertTrue(channel.isOpen());

    sendRequest(ApiKeys.PRODUCE, 1);
    channel.runPendingTasks();

    assertFalse(channel.isOpen());
    assertEquals(List.of(), startedIds);
  }

  private void sendRequest(ApiKeys apiKey, int correlationId) {
    channel.writeInbound(
        Unpooled.buffer().writeInt(8).writeShort(apiKey.id).writeShort(0).writeInt(correlationId));
  }

  private void runPeriodicCheck() {
    connection.checkTimeouts(connection.getTimeNs());
    channel.runPendingTasks();
  }
}
