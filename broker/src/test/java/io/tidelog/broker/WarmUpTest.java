package io.tidelog.broker;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.warmup.WarmUp;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void closesAConnectionThatSendsARequestWithoutAuthenticating() throws Exception {
    List<Integer> responseBytes = new ArrayList<>();
    try (var warmUp =
        new WarmUp(
            new Settings(Map.of()),
            (settings, backends) -> {
              WarmUp.ScratchBroker broker = BrokerNode.startScratchBroker(settings, backends);
              responseBytes.add(assertDoesNotThrow(() -> requestMetadata(broker.kafkaPort())));
              return broker;
            })) {
      assertEquals(1, warmUp.runTraffic(Duration.ofMinutes(2), Double.MAX_VALUE, 1).moveCount());
    }

    assertEquals(List.of(-1, -1), responseBytes);
  }

  /** Returns the first byte of the response to Metadata version 0, or -1 after a close. */
  private static int requestMetadata(int port) throws IOException {
    try (var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port)) {
      socket.setSoTimeout(90_000);
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(18).putInt(14).putShort(ApiKeys.METADATA.id).array());
      return socket.getInputStream().read();
    }
  }

  @Test
  void producesFetchesAndMovesPartitions() throws IOException, InterruptedException {
    try (var warmUp = new WarmUp(new Settings(Map.of()), BrokerNode::startScratchBroker)) {
      WarmUp.Result result = warmUp.runTraffic(Duration.ofMinutes(2), Double.MAX_VALUE, 2);

      assertEquals(2, result.moveCount());
      assertTrue(result.batchCount() > 0 && result.fetchedBytes() > 0, result::toString);
    }
  }
}
