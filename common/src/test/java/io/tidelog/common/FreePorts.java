package io.tidelog.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.Stream;

/** Finds loopback ports for nodes that restart on the same port. */
public final class FreePorts {
  private FreePorts() {}

  public static List<Integer> findFreePorts(int portCount) {
    return Stream.generate(FreePorts::findFreePort).distinct().limit(portCount).toList();
  }

  private static int findFreePort() {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
