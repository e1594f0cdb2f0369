package io.tidelog.log;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Wal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The WALs that this broker follows, which share one memory limit. Confined to the log's thread.
 */
final class FollowerTable {
  private final LogContext context;
  private final long maxMemoryBytes;
  private final Map<Long, WalFollower> followersByWalEpoch = new TreeMap<>();

  FollowerTable(LogContext context) {
    this.context = context;
    maxMemoryBytes = context.getSetting(LogSettings.FOLLOWER_MEMORY_BYTES);
  }

  /** Follows exactly the WALs that the view assigns to the registration {@code brokerEpoch}. */
  void reconcileFollowers(long brokerEpoch) {
    Map<Long, Wal> wals = context.getView().wals();
    for (long walEpoch : List.copyOf(followersByWalEpoch.keySet())) {
      Wal wal = wals.get(walEpoch);
      if (wal == null || wal.followerEpoch() != brokerEpoch) {
        requireNonNull(followersByWalEpoch.remove(walEpoch)).close();
      }
    }
    for (Wal wal : wals.values()) {
      if (wal.followerEpoch() == brokerEpoch
          && maxMemoryBytes > 0
          && !followersByWalEpoch.containsKey(wal.walEpoch())) {
        var follower =
            new WalFollower(context, wal, () -> maxMemoryBytes / followersByWalEpoch.size());
        followersByWalEpoch.put(wal.walEpoch(), follower);
        follower.startFollowing();
      }
    }
  }

  /** Passes the store and the state of a followed WAL to its recoverer. */
  WalFollower.@Nullable FollowedWal takeWal(long walEpoch) {
    WalFollower follower = followersByWalEpoch.remove(walEpoch);
    return follower == null ? null : follower.stopFollowing();
  }

  void closeFollowers() {
    followersByWalEpoch.values().forEach(WalFollower::close);
    followersByWalEpoch.clear();
  }
}
