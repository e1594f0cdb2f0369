package io.tidelog.broker.network;

import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Creates the state of a connection whose client names no software. */
public final class SimulatedClientStates {
  private SimulatedClientStates() {}

  public static ClientState createClient() {
    return new ClientState(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1), "PLAINTEXT");
  }
}
