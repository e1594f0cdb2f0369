package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.VolumeException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides whether a ring ends at a position where a scan has found no frame. Each replica is read
/// again, after its fence and its markers. The first matching row applies:
///
///     answers                                                       result
///     any HAS_FRAME                                                 the scan continues
///     a read quorum of ABSENT                                       the end
///     not every replica has answered or is lost                     wait
///     no DAMAGED, and a read quorum of ABSENT and UNTRUSTED_ABSENT  the end
///     otherwise                                                     corruption
///
/// A confirmed frame was on a write quorum, so the fourth row misses it only if all of those
/// replicas have lost it, and no marker shows that. Such an end is *unverified*, which the
/// controllers store and report. A replica that missed the opening has confirmed nothing, so it counts as
/// ABSENT even without a marker, or if it is lost.
final class EndVote {
  private enum Choice {
    HAS_FRAME,
    /** The replica has not confirmed the frame, and no longer can. */
    ABSENT,
    /** It seems so, but the replica may have an old disk, or may have lost its newest marker. */
    UNTRUSTED_ABSENT,
    /** Another replica's marker shows that it has lost writes. */
    REVERTED,
    /** Its marker covers the frame. */
    DAMAGED,
    NO_MARKER
  }

  private record Ballot(Choice choice, ByteBuf frame, WalMarkers markers) {}

  private static final Logger LOG = LoggerFactory.getLogger(EndVote.class);

  private final WalStore store;
  private final Ring ring;
  private final RangeReader reader;
  private final WalMarkerSet markerSet;
  private final Executor executor;
  private final long position;

  EndVote(
      WalStore store,
      RangeReader reader,
      WalMarkerSet markerSet,
      Executor executor,
      long position) {
    this.store = store;
    this.ring = reader.getRing();
    this.reader = reader;
    this.markerSet = markerSet;
    this.executor = executor;
    this.position = position;
  }

  /** Returns what the replicas have at the position. Without a complete frame, it is the end. */
  CompletableFuture<FrameCopies> runVote() {
    return store
        .pollReplicas(ReplicaPoll.Policy.ALL_REPLICAS, this::readBallot, this::isDecided)
        .thenApply(
            ballots -> {
              if (!isDecided(ballots.values())) {
                countUntrustedBallots(detectRevertedReplicas(ballots));
              }
              return new FrameCopies(
                  ring, position, ballots.values().stream().map(Ballot::frame).toList());
            });
  }

  private boolean isDecided(Collection<Ballot> ballots) {
    return countBallots(ballots, Choice.HAS_FRAME) > 0
        || countBallots(ballots, Choice.ABSENT) >= store.getReadQuorum();
  }

  private static Map<WalReplica, Ballot> detectRevertedReplicas(Map<WalReplica, Ballot> ballots) {
    WalMarkers latest =
        ballots.values().stream()
            .map(Ballot::markers)
            .reduce(WalMarkers.INITIAL, WalMarkers::mergeMarkers);
    Map<WalReplica, Ballot> result = new LinkedHashMap<>(ballots);
    result.replaceAll(
        (replica, ballot) ->
            ballot.choice() == Choice.UNTRUSTED_ABSENT
                    && ballot.markers().getProgress()
                        < latest.getReplicaProgress(replica.getIndex())
                ? new Ballot(Choice.REVERTED, ballot.frame(), ballot.markers())
                : ballot);
    return result;
  }

  private void countUntrustedBallots(Map<WalReplica, Ballot> ballotsByReplica) {
    if (ballotsByReplica.keySet().stream().allMatch(store::isUnopened)) {
      throw new VolumeException(VolumeException.Kind.NOT_FOUND, "Every written replica is lost");
    }
    Collection<Ballot> ballots = ballotsByReplica.values();
    String answers =
        ballotsByReplica.entrySet().stream()
            .map(entry -> entry.getKey().getVolumeId() + "=" + entry.getValue().choice())
            .collect(Collectors.joining(", "));
    long missingUnopenedCount =
        store.listUnopenedReplicas().stream()
            .filter(replica -> !ballotsByReplica.containsKey(replica))
            .count();
    if (countBallots(ballots, Choice.DAMAGED) > 0
        || countBallots(ballots, Choice.ABSENT)
                + countBallots(ballots, Choice.UNTRUSTED_ABSENT)
                + missingUnopenedCount
            < store.getReadQuorum()) {
      throw new CorruptWalException(
          "Invalid frame at position=%d, which may have been confirmed; replicaCount=%d, and those"
              + " that exist answer %s",
          position, store.getReplicaCount(), answers);
    }
    if (countBallots(ballots, Choice.ABSENT) + missingUnopenedCount >= store.getReadQuorum()) {
      return;
    }
    store.markEndUnverified();
    LOG.warn(
        "A ring of walEpoch={} ends at position={}, provided that at most one replica has lost"
            + " writes: {}",
        store.getLayout().fence().epoch(),
        position,
        answers);
  }

  private static long countBallots(Collection<Ballot> ballots, Choice choice) {
    return ballots.stream().filter(ballot -> ballot.choice() == choice).count();
  }

  private CompletableFuture<Ballot> readBallot(WalReplica replica) {
    return markerSet
        .loadMarkers(replica)
        .thenCompose(
            markers ->
                reader
                    .readFrameWindow(replica, position, 0)
                    .thenComposeAsync(
                        frame ->
                            selectChoice(replica, markers, frame)
                                .thenApply(choice -> new Ballot(choice, frame, markers.highest())),
                        executor));
  }

  private CompletableFuture<Choice> selectChoice(
      WalReplica replica, ReplicaMarkers markers, ByteBuf frame) {
    long markedPosition =
        ring.equals(store.getLayout().dataRing())
            ? markers.highest().durablePosition()
            : markers.highest().stateEndPosition();
    if (Frames.isComplete(frame, 0, ring, position)) {
      return CompletableFuture.completedFuture(Choice.HAS_FRAME);
    } else if (store.isUnopened(replica)) {
      return CompletableFuture.completedFuture(Choice.ABSENT);
    } else if (position < markedPosition) {
      return CompletableFuture.completedFuture(Choice.DAMAGED);
    } else if (markers.validBlockCount() == 0 && store.hasInitialMarkers()) {
      return CompletableFuture.completedFuture(Choice.NO_MARKER);
    }
    return replica
        .isTrusted(markers)
        .thenApply(trusted -> trusted ? Choice.ABSENT : Choice.UNTRUSTED_ABSENT);
  }
}
