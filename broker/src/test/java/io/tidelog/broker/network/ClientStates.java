package io.tidelog.broker.network;

import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Creates the state of a connection for the tests of other packages. */
public final class ClientStates {
  private ClientStates() {}

  public static ClientState createClient() {
    return new ClientState(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1), "PLAINTEXT");
  }
}
