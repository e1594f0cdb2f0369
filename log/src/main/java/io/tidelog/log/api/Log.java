package io.tidelog.log.api;

import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that this broker owns.
 *
 * <p>One lock guards all state. Callers on any thread hold {@link #getLock} for every call to this
 * interface and to {@link LeaderPartition}, once per request rather than once per batch. Listeners
 * run, and futures complete, under that lock, so they must not block.
 *
 * <p>A <em>ticket</em> names a point in the WAL. Tickets never decrease and resolve in order. No
 * append, duplicate, sequence error, out-of-range error or end offset may be reported to a client
 * before its ticket is confirmed.
 */
public interface Log {
  /** The state of a ticket. */
  enum TicketStatus {
    PENDING,
    CONFIRMED,
    /** The WAL was retired or fenced first. An append with this ticket may or may not survive. */
    FAILED
  }

  /** Receives events under the lock, never from within a call to this interface. */
  interface Listener {
    /** Tickets have resolved. {@code advanced} has new high watermarks; do not keep the list. */
    default void onTicketsResolved(List<? extends LeaderPartition> advanced) {}

    /** These partitions appeared, or changed their status or their logStartOffset. */
    default void onPartitionsChanged(List<? extends LeaderPartition> partitions) {}

    /** {@link #getView} changed. Follows the partition changes that the view caused. */
    default void onViewChanged(ClusterView view) {}

    /** An append that returned WAL_FULL may now succeed. */
    default void onCapacityAvailable() {}

    /** This broker lost its WAL to another holder, and must close all client connections. */
    default void onFenced() {}
  }

  Object getLock();

  /** Returns the view on which the log has acted. Needs no lock. */
  ClusterView getView();

  /** Returns the size of the largest batch that every written WAL can store. Needs no lock. */
  int getMaxBatchSizeBytes();

  /** Returns the total size of keyed records for which the WAL has room. Needs no lock. */
  long getMaxKeyedSizeBytes();

  void addListener(Listener listener);

  /** Returns the partition if its status is ACTIVE or PAUSED. */
  @Nullable LeaderPartition findPartition(long partitionId);

  /**
   * Returns a ticket that covers every earlier append and whose confirmation proves that each
   * partition that is ACTIVE now had no other owner now. Read the answer first, then call this, and
   * send the answer once the ticket is confirmed. Costs no extra write under load.
   */
  long requestTicket();

  TicketStatus getTicketStatus(long ticket);

  /** Completes with whether {@code ticket} was confirmed. For paths that may allocate. */
  CompletableFuture<Boolean> awaitTicket(long ticket);
}
