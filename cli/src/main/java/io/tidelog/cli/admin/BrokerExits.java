package io.tidelog.cli.admin;

import io.tidelog.metadata.model.Broker;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** Tells a broker that has stopped from one that is paused or cut off, and will register again. */
final class BrokerExits {
  /** Shorter than the kernel's timeout, which Java also reports as a ConnectException. */
  private static final int CONNECT_TIMEOUT_MS = 1000;

  private BrokerExits() {}

  /** Returns whether the process of this registration has exited, or is about to. */
  static boolean hasExited(Broker broker) {
    if (broker.phase() != Broker.Phase.FENCED) {
      return broker.phase() == Broker.Phase.DRAINED;
    }
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(broker.rpcAddress().host(), broker.rpcAddress().port()),
          CONNECT_TIMEOUT_MS);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }
}
