package io.tidelog.system.compatibility;

import io.tidelog.common.Address;
import io.tidelog.system.TestCluster;
import io.tidelog.tools.client.KafkaConnection;
import java.net.Socket;

/** A {@link KafkaConnection} with the timeout of the tests. */
public final class WireClient extends KafkaConnection {
  public WireClient(Address address) {
    super(address.host(), address.port(), TestCluster.TIMEOUT);
  }

  public WireClient(Socket socket) {
    super(socket, TestCluster.TIMEOUT);
  }
}
