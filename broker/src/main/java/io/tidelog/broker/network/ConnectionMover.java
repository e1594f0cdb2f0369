package io.tidelog.broker.network;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;

/**
 * Passes a connection from one {@link NetworkLoop} to another, and decides when it leaves the
 * isolation loop or a bulk loop. Confined to the loop that has the connection.
 */
final class ConnectionMover {
  /** How long after its last costly request or bulk response a connection stays on such a loop. */
  private static final long ISOLATION_NS = TimeUnit.SECONDS.toNanos(5);

  private final Connection connection;
  private long costlyRequestNs;

  ConnectionMover(Connection connection) {
    this.connection = connection;
  }

  /**
   * Moves the connection to the isolation loop, or keeps it there. Returns whether it must move.
   */
  boolean enterIsolation() {
    costlyRequestNs = connection.getTimeNs();
    NetworkLoop isolationLoop = connection.getLoop().getIsolationLoop();
    if (isolationLoop.equals(connection.getLoop())) {
      return false;
    }
    connection.moveToLoop(isolationLoop);
    return true;
  }

  /** Moves the connection to a bulk loop, or keeps it isolated. Returns whether a move begins. */
  boolean enterBulkLoop() {
    costlyRequestNs = connection.getTimeNs();
    // A move would end a homed client's fetch session.
    NetworkLoop bulkLoop =
        connection.isMoving() || connection.getClient().isHomed()
            ? null
            : connection.getLoop().selectBulkLoop();
    if (bulkLoop != null) {
      connection.moveToLoop(bulkLoop);
    }
    return bulkLoop != null;
  }

  void checkIsolation(long nowNs) {
    NetworkLoop returnLoop = connection.getLoop().getReturnLoop();
    if (returnLoop != null && nowNs - costlyRequestNs > ISOLATION_NS) {
      connection.moveToLoop(returnLoop);
    }
  }

  /** The connection's requests allow a move. Without {@code open}, its channel has closed. */
  void startMove(NetworkLoop target, boolean open) {
    if (!open) {
      transferConnection(target, false);
      return;
    }
    Channel channel = connection.getChannel();
    channel
        .deregister()
        .addListener(
            _ -> {
              // Until this task the channel could still deliver bytes, or close.
              if (channel.isOpen() && !connection.isClosed()) {
                transferConnection(target, true);
              } else {
                connection.abortMove();
              }
            });
  }

  private void transferConnection(NetworkLoop target, boolean open) {
    connection.leaveLoop();
    // The old loop still fires channelUnregistered, so a later task passes the channel on.
    connection
        .getLoop()
        .getScheduler()
        .execute(() -> target.getScheduler().execute(() -> completeMove(target, open)));
  }

  private void completeMove(NetworkLoop target, boolean open) {
    connection.joinLoop(target);
    if (open) {
      target
          .getEventLoop()
          .register(connection.getChannel())
          .addListener(_ -> connection.resumeNow());
    } else {
      connection.resumeNow();
    }
  }
}
