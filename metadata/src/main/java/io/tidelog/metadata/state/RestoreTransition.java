package io.tidelog.metadata.state;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.util.List;

/**
 * Turns a backup into a state that the cluster can continue from. The cluster ran on after the
 * backup, so every counter skips what it may have issued, and no WAL matches its record any more.
 */
final class RestoreTransition {
  private static final long SKIPPED_ID_COUNT = 1L << 36;
  private static final int SKIPPED_LEADER_EPOCH_COUNT = 1 << 20;

  private RestoreTransition() {}

  static void applyRestore(Tables tables) {
    tables.changes.beginVersion(tables.changes.getVersion() + SKIPPED_ID_COUNT);
    tables.fleet.skipIds(SKIPPED_ID_COUNT);
    for (Broker broker : List.copyOf(tables.fleet.getBrokers())) {
      new BrokerTransitions(tables).fenceBroker(broker.brokerId(), broker.brokerEpoch());
    }
    List<Wal> previouslyLostWals = tables.fleet.getWals().stream().filter(Wal::isLost).toList();
    for (Wal wal : List.copyOf(tables.fleet.getWals())) {
      if (!wal.isLost()) {
        tables.partitions.commitTransactionsIfLost(wal.walEpoch());
      }
      new WalTransitions(tables).abandonWal(wal.walEpoch());
    }
    // The lost decisions may have added partitions to any topic but an internal one.
    for (Topic topic : List.copyOf(tables.topics.getTopics())) {
      if (!topic.isInternal()) {
        tables.topics.putTopic(
            topic.withFirstOffset(
                topic.firstOffset()
                    + (long) LostRange.RESTORE_RANGE_COUNT * Wal.LOST_OFFSET_COUNT));
      }
    }
    tables.partitions.skipLeaderEpochs(SKIPPED_LEADER_EPOCH_COUNT);
    // The lost decisions may have reopened these WALs' partitions after their lost ranges.
    previouslyLostWals.forEach(wal -> tables.partitions.appendLostTails(wal.walEpoch()));
    // They may also have abandoned further WALs.
    for (int count = 1; count < LostRange.RESTORE_RANGE_COUNT; count++) {
      tables.fleet.getWals().forEach(wal -> tables.partitions.appendLostTails(wal.walEpoch()));
    }
    // A node of level 0 ignores Topic.firstOffset, and would lose an added partition's records.
    // It refuses a snapshot or a view with a higher level.
    tables.topics.raiseFeatureLevel(FeatureLevel.NONZERO_FIRST_OFFSET);
  }
}
