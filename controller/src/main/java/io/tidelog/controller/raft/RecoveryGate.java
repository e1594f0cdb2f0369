package io.tidelog.controller.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a controller whose disk may be empty or old from contradicting what it did before. A
 * restart cannot be told from a rollback, so the gate applies to every start. Thread-safe.
 *
 * <p>Every vote and acknowledgement that this controller has forgotten is known to one of its
 * peers. The gate is closed until all of them have reported their term and last entry; the maxima
 * are the floor. It then refuses candidates, this controller included, whose log is below the
 * floor, votes up to the floor's term, and leaders of earlier terms.
 */
final class RecoveryGate {
  /** A peer's state at some time after this process started. */
  record PeerReport(long term, LogPosition lastEntry) {}

  private final List<Integer> peerIds;

  @GuardedBy("this")
  private final Map<Integer, LogPosition> lastEntryByPeerId = new HashMap<>();

  @GuardedBy("this")
  private long floorTerm;

  @GuardedBy("this")
  private boolean open;

  RecoveryGate(List<Integer> peerIds) {
    this.peerIds = peerIds;
    open = peerIds.isEmpty();
  }

  /**
   * Any one report per peer is sufficient, so the lowest is kept. A higher one may name an entry
   * that its peer lost before writing it, which no candidate would ever have.
   */
  synchronized void recordReport(int peerId, PeerReport report) {
    LogPosition previous = lastEntryByPeerId.get(peerId);
    if (previous == null && !open) {
      floorTerm = Math.max(floorTerm, report.term());
      lastEntryByPeerId.put(peerId, report.lastEntry());
      open = lastEntryByPeerId.size() == peerIds.size();
    } else if (previous != null && report.lastEntry().isBelow(previous)) {
      lastEntryByPeerId.put(peerId, report.lastEntry());
    }
  }

  /** Opens the gate without the peers that have not reported, unless none has. */
  synchronized void applyOverride() {
    open |= !lastEntryByPeerId.isEmpty();
  }

  /** Returns the peers for whose report the gate waits. */
  synchronized List<Integer> getAwaitedPeerIds() {
    Set<Integer> reportedIds = lastEntryByPeerId.keySet();
    return open ? List.of() : peerIds.stream().filter(id -> !reportedIds.contains(id)).toList();
  }

  /** Returns whether the gate is open and {@code lastEntry} is not below the floor. */
  synchronized boolean reachesFloor(LogPosition lastEntry) {
    return open && lastEntryByPeerId.values().stream().noneMatch(lastEntry::isBelow);
  }

  /** Applies to requests in both directions. A pre-vote does not yet have the election's term. */
  synchronized boolean permitsVote(long candidateTerm, LogPosition lastEntry, boolean preVote) {
    return reachesFloor(lastEntry) && (preVote || candidateTerm > floorTerm);
  }

  synchronized boolean permitsLeader(long leaderTerm) {
    return open && leaderTerm >= floorTerm;
  }
}
