package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Appends the same frames to all replicas of a WAL. A write is <em>confirmed</em> once a write
 * quorum of them has confirmed it, so every recoverer finds it.
 *
 * <p>A replica that fails or lags is <em>dropped</em>, and never written again. Its frames stay
 * readable. Once stopped, the writer runs no further callback. Confined to the scheduler.
 */
public final class WalWriter {
  /** Receives failures, each in a task of its own. */
  public interface Listener {
    /** The writer continues with the other replicas. */
    default void onReplicaDropped(String volumeId, Throwable cause) {}

    /** The writer has stopped: no quorum remains, or a RESERVATION_CONFLICT shows a fence. */
    void onFailure(Throwable error);
  }

  private record Replica(int index, String volumeId, ReplicaWriter writer) {}

  /** Bounds the frames that only a slow replica retains. */
  private static final long MAX_LAG_BYTES = 128 << 20;

  private final WalLayout layout;
  private final int replicaCount;
  private final int writeQuorum;
  private final Scheduler scheduler;
  private final Listener listener;
  private final RingProgress dataProgress;
  private final RingProgress stateProgress;

  /** Those that are not dropped. A drop replaces the list, so it may occur during an iteration. */
  private List<Replica> replicas = new ArrayList<>();

  private boolean stopped;

  WalWriter(
      WalLayout layout,
      Map<WalReplica, ReplicaWriter> writersByReplica,
      int replicaCount,
      int writeQuorum,
      Scheduler scheduler,
      Listener listener) {
    this.layout = layout;
    this.replicaCount = replicaCount;
    this.writeQuorum = writeQuorum;
    this.scheduler = scheduler;
    this.listener = listener;
    writersByReplica.forEach(
        (replica, writer) ->
            replicas.add(new Replica(replica.getIndex(), replica.getVolumeId(), writer)));
    dataProgress = new RingProgress(replicaCount, writeQuorum);
    stateProgress = new RingProgress(replicaCount, writeQuorum);
  }

  public WalLayout getLayout() {
    return layout;
  }

  /** Returns the replicas that have been opened and not dropped. */
  public List<String> getWrittenVolumeIds() {
    return replicas.stream().map(Replica::volumeId).toList();
  }

  public boolean isStopped() {
    return stopped;
  }

  public void stopWrites() {
    stopped = true;
    replicas.forEach(replica -> replica.writer().stopWrites());
  }

  /** Drops the replicas that the controller has recorded as dropped. */
  public void dropReplicas(Collection<String> volumeIds) {
    for (Replica replica : replicas) {
      if (volumeIds.contains(replica.volumeId())) {
        dropReplica(replica, "The controller has dropped it");
      }
    }
  }

  /**
   * Counts one tick and returns the age, in ticks, of the oldest unconfirmed write. Ticks rather
   * than time measure a stall, so that a pause of this process does not look like one.
   *
   * @param maxLagTickCount how long a replica that no quorum needs may lack a confirmed write
   */
  public long advanceTick(long maxLagTickCount) {
    long ageTickCount = Math.max(dataProgress.advanceTick(), stateProgress.advanceTick());
    for (Replica replica : replicas) {
      long lagTickCount =
          Math.max(
              dataProgress.getLagTickCount(replica.index()),
              stateProgress.getLagTickCount(replica.index()));
      if (lagTickCount >= maxLagTickCount && replicas.size() > writeQuorum) {
        dropReplica(replica, "Its lag exceeds the stall timeout");
      }
    }
    return ageTickCount;
  }

  /**
   * Seals and writes a frame, releases it, and returns the position of the next frame. The
   * callbacks of one ring run in the order of their writes.
   */
  long writeFrame(
      Ring ring,
      long position,
      long confirmedPosition,
      ByteBuf frame,
      int payloadSizeBytes,
      boolean endsSegment,
      Runnable onConfirmed) {
    Frames.sealFrame(frame, ring, position, confirmedPosition, payloadSizeBytes, endsSegment);
    long nextPosition = Frames.getNextPosition(frame, 0, ring);
    dropLaggingReplicas(ring, position + frame.writerIndex());
    // A single replica saves the state ring's markers, which serve only the vote on its end.
    WalMarkers markers =
        ring.equals(layout.dataRing())
            ? new WalMarkers(0, nextPosition, 0, listReplicaProgress())
            : new WalMarkers(0, 0, writeQuorum > 1 ? nextPosition : 0, listReplicaProgress());
    submitWrite(
        new RingWrite(ring, RingWrite.splitFrame(ring, position, frame), markers),
        nextPosition,
        onConfirmed);
    frame.release();
    return nextPosition;
  }

  /** Runs {@code onConfirmed} after all data frames so far, once a quorum has found no fence. */
  void checkFence(Runnable onConfirmed) {
    submitWrite(new RingWrite(layout.dataRing(), List.of(), WalMarkers.INITIAL), 0, onConfirmed);
  }

  /** Stores where recovery starts in the state ring. */
  void moveStateStart(long startPosition, Runnable onConfirmed) {
    submitWrite(
        new RingWrite(layout.stateRing(), List.of(), new WalMarkers(startPosition, 0, 0)),
        0,
        onConfirmed);
  }

  private void submitWrite(RingWrite write, long endPosition, Runnable onConfirmed) {
    RingProgress progress = getProgress(write.ring());
    RingProgress.Submission submission = progress.addSubmission(endPosition, onConfirmed);
    for (Replica replica : replicas) {
      replica
          .writer()
          .submitWrite(
              write,
              () -> confirmWrite(replica, progress, submission),
              error -> handleFailure(replica, error));
    }
  }

  /** See {@link WalMarkers#replicaProgress}. */
  private List<Long> listReplicaProgress() {
    var progress = new Long[writeQuorum > 1 ? replicaCount : 0];
    for (int index = 0; index < progress.length; index++) {
      progress[index] =
          dataProgress.getConfirmedPosition(index) + stateProgress.getConfirmedPosition(index);
    }
    return List.of(progress);
  }

  private RingProgress getProgress(Ring ring) {
    return ring.equals(layout.dataRing()) ? dataProgress : stateProgress;
  }

  private void confirmWrite(
      Replica replica, RingProgress progress, RingProgress.Submission submission) {
    progress.recordConfirmation(replica.index(), submission);
    RingProgress.Submission confirmed;
    while (!stopped && (confirmed = progress.pollConfirmed()) != null) {
      confirmed.onConfirmed().run();
    }
  }

  /** A replica must confirm a range before it is overwritten, since writes may be reordered. */
  private void dropLaggingReplicas(Ring ring, long frameEndPosition) {
    for (Replica replica : replicas) {
      int index = replica.index();
      long lagBytes = dataProgress.getLagBytes(index) + stateProgress.getLagBytes(index);
      if (lagBytes > MAX_LAG_BYTES
          || frameEndPosition - getProgress(ring).getConfirmedPosition(index)
              > ring.getSizeBytes()) {
        dropReplica(replica, "It has lagBytes=" + lagBytes);
      }
    }
  }

  private void handleFailure(Replica replica, Throwable error) {
    if (VolumeException.hasKind(error, Kind.RESERVATION_CONFLICT)) {
      failWrites(error);
    } else {
      dropReplica(replica, error);
    }
  }

  private void dropReplica(Replica replica, String reason) {
    dropReplica(replica, new VolumeException(Kind.UNAVAILABLE, reason));
  }

  private void dropReplica(Replica replica, Throwable cause) {
    if (stopped || !replicas.contains(replica)) {
      return;
    }
    replica.writer().stopWrites();
    replicas = replicas.stream().filter(other -> !other.equals(replica)).toList();
    // The current task may be in the middle of an append.
    scheduler.execute(
        () -> {
          if (replicas.size() < writeQuorum) {
            failWrites(cause);
          } else if (!stopped) {
            listener.onReplicaDropped(replica.volumeId(), cause);
          }
        });
  }

  private void failWrites(Throwable error) {
    if (!stopped) {
      stopWrites();
      listener.onFailure(error);
    }
  }
}
