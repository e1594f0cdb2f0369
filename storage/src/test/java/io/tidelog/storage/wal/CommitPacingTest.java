package io.tidelog.storage.wal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.model.Wal;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs a committer whose token bucket is empty, on a volume whose writes take 1 ms. */
class CommitPacingTest implements GroupCommitter.Listener<String> {
  private static final long INTERVAL_MS = 10;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final WalLayout layout =
      WalLayout.of(new Wal(1, "volume", 64 << 20, Wal.Phase.OPEN, 0, 1, Wal.UNKNOWN_END));
  private final GroupCommitter<String> committer =
      new GroupCommitter<>(
          new WalVolume(createVolume(), layout, scheduler, Assertions::fail),
          scheduler,
          TimeUnit.MILLISECONDS.toNanos(INTERVAL_MS),
          1,
          this);

  @BeforeEach
  void exhaustTokens() {
    for (int i = 0; i < 10; i++) {
      var _ = measureConfirmationMs(false);
    }
  }

  @Test
  void confirmsExpeditedCommitInTwoWrites() {
    assertEquals(2 * INTERVAL_MS, measureConfirmationMs(false));
    assertEquals(2, measureConfirmationMs(true));
  }

  @Test
  void resumesPacingWithoutDebtAfterExpeditedCommits() {
    for (int i = 0; i < 100; i++) {
      var _ = measureConfirmationMs(true);
    }
    assertEquals(2 * INTERVAL_MS, measureConfirmationMs(false));
  }

  @Override
  public ByteBuf openSegment(long segmentNumber) {
    int sizeBytes = layout.dataRing().segmentSizeBytes();
    return Unpooled.buffer(sizeBytes).writerIndex(sizeBytes);
  }

  @Override
  public String onCommitSubmitted() {
    return "";
  }

  @Override
  public void onCommitsConfirmed(List<String> attachments) {}

  @Override
  public void onDurablePositionAdvanced() {}

  private long measureConfirmationMs(boolean expedited) {
    long startTimeNs = scheduler.getTimeNs();
    assertTrue(committer.allocateEntry(100) >= 0);
    long ticket = committer.getOpenTicket();
    if (expedited) {
      committer.expediteOpenCommit();
    }
    scheduler.runUntil(() -> committer.getConfirmedTicket() >= ticket, 1000);
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - startTimeNs);
  }

  /** Returns a volume for a caller that only writes. */
  private BlockVolume createVolume() {
    return (BlockVolume)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {BlockVolume.class},
            (_, _, arguments) -> {
              ((ByteBuf) arguments[1]).release();
              var write = new CompletableFuture<Void>();
              scheduler.scheduleMs(1, () -> write.complete(null));
              return write;
            });
  }
}
