package io.tidelog.wal;

import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.model.Wal;
import java.util.concurrent.CompletableFuture;

/** Creates WALs of one replica, in the format of feature level 1. */
final class WalFixtures {
  private WalFixtures() {}

  static WalStore createStore(long walEpoch, SteppedVolume volume, ManualScheduler scheduler) {
    var wal = new Wal(walEpoch, "volume", 1 << 20, Wal.Phase.OPEN, 0, walEpoch, Wal.UNKNOWN_END);
    return new WalStore(wal, _ -> volume, scheduler);
  }

  /** Completes the operations of {@code volume} until {@code result} is available. */
  static <T> T awaitResult(SteppedVolume volume, CompletableFuture<T> result) {
    for (int step = 0; step < 20 && !result.isDone(); step++) {
      volume.completeReads();
      volume.completeWrites();
    }
    return result.resultNow();
  }
}
