package io.tidelog.broker.network;

import java.util.concurrent.TimeUnit;

/**
 * Closes a connection that is idle, or that holds scarce memory for a slow transfer. Confined to
 * the connection's loop.
 */
final class ConnectionTimeouts {
  /** How long one transfer may hold memory while other connections lack it. */
  private static final long SLOW_TRANSFER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final Connection connection;
  private final RequestInput input;
  private final ResponseOutput output;
  private long lastActiveNs;
  private long receiveStartNs;

  ConnectionTimeouts(Connection connection, RequestInput input, ResponseOutput output) {
    this.connection = connection;
    this.input = input;
    this.output = output;
  }

  private boolean isReadingSlowly(long nowNs) {
    return output.isDraining() && nowNs - output.getDrainStartNs() > SLOW_TRANSFER_TIMEOUT_NS;
  }

  boolean isOutputStalled(long nowNs) {
    return output.isDraining() && nowNs - output.getProgressTimeNs() > SLOW_TRANSFER_TIMEOUT_NS;
  }

  /**
   * Runs periodically.
   *
   * @param active whether bytes were received or a response was written since the last check
   * @param receiving whether one large request has been arriving since the last check
   * @param answered whether every started request has been answered
   */
  void checkTimeouts(long nowNs, boolean active, boolean receiving, boolean answered) {
    if (active) {
      lastActiveNs = nowNs;
    }
    if (!receiving) {
      receiveStartNs = nowNs;
    }
    if (output.isDraining()) {
      try {
        output.checkProgress(nowNs);
      } catch (OutOfMemoryError _) {
        connection.closeChannel("no direct memory is left for its unsent response");
      }
    }
    ClientState client = connection.getClient();
    String accessFailure = answered && !output.isDraining() ? client.findAccessFailure(null) : null;
    if (accessFailure != null) {
      connection.closeChannel(accessFailure);
    } else if (nowNs - lastActiveNs > connection.getResources().idleTimeoutNs()
        && ((answered && !client.isForwarded()) || output.isDraining())) {
      connection.closeChannel("idle for longer than " + ListenerSettings.IDLE_TIMEOUT_MS.key());
    } else if (answered && lastActiveNs != nowNs && client.shouldCloseWhenIdle()) {
      connection.closeWithoutLogging();
    } else if (nowNs - receiveStartNs > SLOW_TRANSFER_TIMEOUT_NS && input.isHoldingScarceMemory()) {
      connection.closeChannel("its request arrives slowly while request memory is exhausted");
    } else if (isReadingSlowly(nowNs)
        && output.getWindow().isHoldingScarceMemory()
        && (isOutputStalled(nowNs) || output.getWindow().usesReserve())) {
      connection.closeChannel("it reads its response slowly while response memory is exhausted");
    } else if (isReadingSlowly(nowNs) && input.isHoldingScarceMemory()) {
      connection.closeChannel("it reads its response slowly while request memory is exhausted");
    }
  }
}
