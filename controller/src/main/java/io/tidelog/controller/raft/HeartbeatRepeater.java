package io.tidelog.controller.raft;

import io.tidelog.common.Scheduler;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Repeats a leader's last heartbeat to one follower from the network's event loop, for as long as
 * the reply stays the same. An idle group thus wakes none of Ratis's threads for its heartbeats,
 * and {@link RaftEndpoints} answers a repetition on the follower's event loop. Thread-safe.
 */
final class HeartbeatRepeater {
  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<byte[]>> sendHeartbeat;
  private final byte[] expectedReply;
  private final BooleanSupplier isCurrent;
  private final Runnable onReply;
  private final Runnable onEnded;
  private volatile boolean stopped;

  /**
   * Creates a repeater, whose callbacks must not block.
   *
   * @param isCurrent whether the leader would still send the same heartbeat
   * @param onEnded runs if the repetition ends without {@link #stopRepeating}
   */
  HeartbeatRepeater(
      Scheduler scheduler,
      Supplier<CompletableFuture<byte[]>> sendHeartbeat,
      byte[] expectedReply,
      BooleanSupplier isCurrent,
      Runnable onReply,
      Runnable onEnded) {
    this.scheduler = scheduler;
    this.sendHeartbeat = sendHeartbeat;
    this.expectedReply = expectedReply;
    this.isCurrent = isCurrent;
    this.onReply = onReply;
    this.onEnded = onEnded;
  }

  void scheduleHeartbeat() {
    scheduler.scheduleTick(RaftConfiguration.HEARTBEAT_INTERVAL_MS, this::repeatHeartbeat);
  }

  void stopRepeating() {
    stopped = true;
  }

  private void repeatHeartbeat() {
    if (stopped) {
      return;
    }
    if (!isCurrent.getAsBoolean()) {
      onEnded.run();
      return;
    }
    var _ =
        sendHeartbeat
            .get()
            .whenComplete(
                (reply, _) -> {
                  if (Arrays.equals(reply, expectedReply)) {
                    onReply.run();
                    scheduleHeartbeat();
                  } else if (!stopped) {
                    onEnded.run();
                  }
                });
  }
}
