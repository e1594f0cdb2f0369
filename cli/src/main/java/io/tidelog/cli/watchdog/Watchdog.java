package io.tidelog.cli.watchdog;

import java.io.IOException;
import org.slf4j.LoggerFactory;

/**
 * A broker's child process, which resets the broker's incoming connections while it is frozen.
 * Clients then react as they do to a crash, and the broker can still resume. No promise depends on
 * this process. See journal/decisions/frozen-broker-clients.md.
 */
public final class Watchdog {
  /** Equals that of the heartbeats to the controller, which has the same timeout. */
  static final int HEARTBEAT_INTERVAL_MS = 200;

  static final int NO_ACCESS_EXIT_CODE = 3;
  private static final int CHECK_INTERVAL_MS = 100;
  private static final int ACCEPT_INTERVAL_MS = 10;

  private Watchdog() {}

  /** The arguments are the broker's pid and timeoutMs. Heartbeats arrive on standard input. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    long brokerPid = Long.parseLong(arguments[0]);
    long timeoutMs = Long.parseLong(arguments[1]);
    // The broker allows the access before its first heartbeat.
    if (System.in.read() < 0) {
      return;
    }
    ProcessSockets sockets;
    try {
      sockets = ProcessSockets.attachToParent(brokerPid);
    } catch (IOException e) {
      logWarning(
          "The watchdog cannot access the broker's sockets, so clients wait for their timeouts if"
              + " the broker freezes. It needs Linux 5.6, and SYS_PTRACE in a container: "
              + e.getMessage());
      System.exit(NO_ACCESS_EXIT_CODE);
      return;
    }
    while (true) {
      waitUntilFrozen(timeoutMs);
      try (ProcessSockets.Listeners listeners = sockets.openListeners()) {
        int connectionCount = sockets.resetConnections(listeners);
        logWarning(
            "The broker with pid=%d has not run for timeoutMs=%d; reset connectionCount=%d"
                .formatted(brokerPid, timeoutMs, connectionCount));
        while (!readHeartbeats()) {
          listeners.resetPendingConnections();
          Thread.sleep(ACCEPT_INTERVAL_MS);
        }
      }
    }
  }

  /** Counts intervals and reads no clock, so that a pause of the whole machine does not count. */
  private static void waitUntilFrozen(long timeoutMs) throws IOException, InterruptedException {
    long heartbeatAgeMs = 0;
    while (heartbeatAgeMs < timeoutMs) {
      Thread.sleep(CHECK_INTERVAL_MS);
      heartbeatAgeMs = readHeartbeats() ? 0 : heartbeatAgeMs + CHECK_INTERVAL_MS;
    }
  }

  /** Returns whether a heartbeat has arrived since the last call. */
  private static boolean readHeartbeats() throws IOException {
    return System.in.readNBytes(System.in.available()).length > 0;
  }

  /** Loads the logging library only now, to keep an idle watchdog small. */
  private static void logWarning(String message) {
    LoggerFactory.getLogger(Watchdog.class).warn(message);
  }
}
