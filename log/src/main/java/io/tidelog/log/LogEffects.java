package io.tidelog.log;

import io.tidelog.metadata.model.PartitionKey;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * What the WALs have changed during one task. They only record it here, and {@link BrokerLog} acts
 * on it when the task ends, so no WAL is entered again while it is changing. Confined to the log's
 * thread.
 */
final class LogEffects {
  /** An event of a WAL. */
  enum Kind {
    /** A WAL may be ready to follow the view. */
    WAL_OPENED,
    /** The broker's own WAL has another holder. */
    WAL_FENCED,
    /** The view shows the broker as fenced, replaced or removed, whatever its WAL has noticed. */
    REGISTRATION_ENDED,
    COMMITS_RESOLVED,
    /** An append that found the WAL full may succeed. */
    CAPACITY_AVAILABLE
  }

  /** The partitions of which a tail was added, removed, frozen or resumed, or lost its writer. */
  final SequencedSet<PartitionKey> changedPartitionIds = new LinkedHashSet<>();

  private final EnumSet<Kind> kinds = EnumSet.noneOf(Kind.class);

  void addEffect(Kind kind) {
    kinds.add(kind);
  }

  void addChangedTail(WalTail tail) {
    changedPartitionIds.add(new PartitionKey(tail.key.partitionId()));
  }

  /** Removes an effect, and returns whether it was recorded. */
  boolean takeEffect(Kind kind) {
    return kinds.remove(kind);
  }
}
