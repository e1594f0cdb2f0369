package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.apache.kafka.common.network.ClientInformation;
import org.junit.jupiter.api.Test;

class ClientStateTest {
  @Test
  void truncatesALongSoftwareNameAndVersion() {
    var client = new ClientState(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1), "");

    client.setInformation(new ClientInformation("n".repeat(32_000), "v".repeat(32_000)));

    assertEquals(new ClientInformation("n".repeat(256), "v".repeat(256)), client.getInformation());
  }
}
