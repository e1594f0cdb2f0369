package io.tidelog.controller.raft;

import io.tidelog.common.Scheduler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates the leader's log to one follower, on its own thread and one request at a time. Unlike
 * Ratis's appenders, it goes back below the match index, so that a follower that returns with an
 * empty or an old disk catches up under the same leader.
 */
final class RaftFollowerAppender extends LogAppenderBase {
  private static final Logger LOG = LoggerFactory.getLogger(RaftFollowerAppender.class);
  private static final int MAX_BATCH_SIZE_BYTES = 1 << 20;

  /** The longest time for which heartbeats are repeated without a look at Ratis's state. */
  private static final long MAX_REPETITION_MS = 2_000;

  private final RaftTransport transport;
  private final Scheduler networkScheduler;
  private final Semaphore wakeUps = new Semaphore(0);
  private boolean failing;

  /** Not null if the last request was a heartbeat that found the follower's log complete. */
  private @Nullable HeartbeatRepeater repeater;

  RaftFollowerAppender(
      RaftServer.Division division,
      LeaderState leaderState,
      FollowerInfo follower,
      RaftTransport transport,
      Scheduler networkScheduler) {
    super(division, leaderState, follower);
    this.transport = transport;
    this.networkScheduler = networkScheduler;
  }

  @Override
  public void run() throws InterruptedException, IOException {
    while (isRunning()) {
      wakeUps.drainPermits();
      repeater = null;
      if (!replicateOnce()) {
        Thread.sleep(RaftConfiguration.HEARTBEAT_INTERVAL_MS);
      } else if (!hasAppendEntries()) {
        awaitEntries();
      }
    }
  }

  private void awaitEntries() throws InterruptedException {
    HeartbeatRepeater heartbeats = repeater;
    if (heartbeats == null) {
      var _ = wakeUps.tryAcquire(RaftConfiguration.HEARTBEAT_INTERVAL_MS, TimeUnit.MILLISECONDS);
      return;
    }
    heartbeats.scheduleHeartbeat();
    try {
      var _ = wakeUps.tryAcquire(MAX_REPETITION_MS, TimeUnit.MILLISECONDS);
    } finally {
      heartbeats.stopRepeating();
    }
  }

  @Override
  public void notifyLogAppender() {
    wakeUps.release();
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  /** Returns whether the follower answered. */
  private boolean replicateOnce() throws InterruptedIOException {
    try {
      SnapshotInfo snapshot = shouldInstallSnapshot();
      if (snapshot == null) {
        sendEntries();
      } else {
        sendSnapshot(snapshot);
      }
      getFollower().updateLastRpcResponseTime();
      failing = false;
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Cannot replicate to controller {}: {}", getFollowerId(), e.getMessage());
      }
      failing = true;
    }
    return !failing;
  }

  /** Sends the next entries, or a heartbeat if there are none. */
  private void sendEntries() throws IOException {
    long nextIndex = getFollower().getNextIndex();
    TermIndex previous = getPrevious(nextIndex);
    if (previous == null && nextIndex > RaftLog.LEAST_VALID_LOG_INDEX) {
      throw new IOException("The entry before nextIndex=" + nextIndex + " was purged");
    }
    List<LogEntryProto> entries = readEntries(nextIndex);
    getFollower().updateLastRpcSendTime(entries.isEmpty());
    AppendEntriesRequestProto request =
        getLeaderState()
            .newAppendEntriesRequestProto(
                getFollower(), entries, previous, CallId.getAndIncrement());
    AppendEntriesReplyProto reply = transport.appendEntries(request);
    switch (reply.getResult()) {
      case SUCCESS -> {
        if (entries.isEmpty()) {
          repeater = createRepeater(request, reply);
        } else {
          getFollower().updateMatchIndex(entries.getLast().getIndex());
          getFollower().increaseNextIndex(entries.getLast().getIndex() + 1);
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
      }
      case INCONSISTENCY -> {
        if (reply.getNextIndex() == nextIndex
            || reply.getNextIndex() > getRaftLog().getNextIndex()) {
          throw new IOException(
              "Its log has diverged at index=%d; delete its data.directory".formatted(nextIndex));
        }
        getFollower().setNextIndex(reply.getNextIndex());
      }
      case NOT_LEADER -> stepDown(reply.getTerm());
      case UNRECOGNIZED -> throw new IOException("The reply has an unknown result");
    }
  }

  private HeartbeatRepeater createRepeater(
      AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
    return new HeartbeatRepeater(
        networkScheduler,
        transport.prepareAppend(request),
        reply.toByteArray(),
        () -> isRunning() && getRaftLog().getLastCommittedIndex() == request.getLeaderCommit(),
        getFollower()::updateLastRpcResponseTime,
        wakeUps::release);
  }

  private List<LogEntryProto> readEntries(long firstIndex) throws IOException {
    var entries = new ArrayList<LogEntryProto>();
    long sizeBytes = 0;
    for (long index = firstIndex;
        index < getRaftLog().getNextIndex() && sizeBytes < MAX_BATCH_SIZE_BYTES;
        index++) {
      LogEntryProto entry = getRaftLog().get(index);
      if (entry == null) {
        throw new IOException("The entry at index=" + index + " was purged");
      }
      entries.add(entry);
      sizeBytes += entry.getSerializedSize();
    }
    return entries;
  }

  private void sendSnapshot(SnapshotInfo snapshot) throws IOException {
    for (InstallSnapshotRequestProto request :
        newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
      InstallSnapshotReplyProto reply = getServerRpc().installSnapshot(request);
      switch (reply.getResult()) {
        case SUCCESS, ALREADY_INSTALLED -> {}
        case NOT_LEADER -> stepDown(reply.getTerm());
        default ->
            throw new IOException("The snapshot was refused with result=" + reply.getResult());
      }
    }
    getFollower().setSnapshotIndex(snapshot.getIndex());
    LOG.info(
        "Sent the snapshot at index={} to controller {}", snapshot.getIndex(), getFollowerId());
  }

  private void stepDown(long followerTerm) throws IOException {
    onFollowerTerm(followerTerm);
    throw new IOException("It follows another leader in term=" + followerTerm);
  }
}
