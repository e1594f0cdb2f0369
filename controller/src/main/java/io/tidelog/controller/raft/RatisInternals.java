package io.tidelog.controller.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every use of Ratis's private state and file layout. The only other class that depends on its
 * implementation is {@link RaftFollowerAppender}, a subclass. RatisInternalsTest checks both
 * against the Ratis version in use.
 */
final class RatisInternals {
  /** Closing any descriptor of this file releases the process's lock on the data directory. */
  static final String LOCK_FILE_NAME = "in_use.lock";

  private static final Logger LOG = LoggerFactory.getLogger(RatisInternals.class);
  private static final Pattern TERM_LINE = Pattern.compile("(?m)^term=([0-9]{1,18})$");

  private static final Method UPDATE_LAST_RPC_TIME;

  /** The constant that changes no count of requests in progress. */
  private static final Object INSTANT_UPDATE_TYPE;

  static {
    try {
      Class<?> updateType = Class.forName("org.apache.ratis.server.impl.FollowerState$UpdateType");
      UPDATE_LAST_RPC_TIME =
          Class.forName("org.apache.ratis.server.impl.RaftServerImpl")
              .getDeclaredMethod("updateLastRpcTime", updateType);
      UPDATE_LAST_RPC_TIME.setAccessible(true);
      Field constant = updateType.getDeclaredField("REQUEST_VOTE");
      constant.setAccessible(true);
      INSTANT_UPDATE_TYPE = constant.get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis's RaftServerImpl or FollowerState has changed", e);
    }
  }

  private RatisInternals() {}

  /** Returns false unless this member is a running follower. Takes no lock. */
  static boolean restartElectionTimer(RaftServer.Division division) {
    try {
      return ((Optional<?>) UPDATE_LAST_RPC_TIME.invoke(division, INSTANT_UPDATE_TYPE)).isPresent();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis's RaftServerImpl has changed", e);
    }
  }

  /**
   * Makes a follower act as if it had not heard from its leader for the shortest election timeout,
   * so that it grants pre-votes. The next request from a leader or a candidate reverts this.
   */
  static void expireLeader(RaftServer.Division division) {
    try {
      Object follower = findFollowerState(division);
      if (follower != null) {
        Field lastRpcTime = follower.getClass().getDeclaredField("lastRpcTime");
        lastRpcTime.setAccessible(true);
        lastRpcTime.set(
            follower,
            Timestamp.currentTime().addTime(division.properties().minRpcTimeout().negate()));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis's FollowerState has changed", e);
    }
  }

  /**
   * Makes a follower whose leader has expired a candidate for a pre-vote. Blocks on Ratis's lock.
   */
  static void startDueElection(RaftServer.Division division) {
    synchronized (division) {
      try {
        Object follower = findFollowerState(division);
        if (follower != null
            && division.getInfo().isAlive()
            && division.getInfo().isFollower()
            && !(boolean) callGetter(follower, "isCurrentLeaderValid")) {
          Method transition =
              division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
          transition.setAccessible(true);
          transition.invoke(division, false);
        }
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("Ratis's RaftServerImpl or FollowerState has changed", e);
      }
    }
  }

  private static @Nullable Object findFollowerState(RaftServer.Division division)
      throws ReflectiveOperationException {
    return ((Optional<?>) callGetter(callGetter(division, "getRole"), "getFollowerState"))
        .orElse(null);
  }

  static Path getGroupDirectory(Path dataDirectory) {
    return dataDirectory.resolve(RaftConfiguration.GROUP_ID.getUuid().toString());
  }

  /** Returns the directory of the log segments and of the file with the term and the vote. */
  static Path getLogDirectory(Path dataDirectory) {
    return getGroupDirectory(dataDirectory).resolve("current");
  }

  /**
   * Returns whether Ratis has received a snapshot and not finished loading it. It would never load
   * another one that arrives meanwhile, and its API does not expose this state.
   */
  static boolean isLoadingSnapshot(RaftServer.Division division) {
    try {
      Object updater = getUpdater(division);
      Field state = updater.getClass().getDeclaredField("state");
      Field reloading = state.getType().getDeclaredField("RELOAD");
      state.setAccessible(true);
      reloading.setAccessible(true);
      return state.get(updater).equals(reloading.get(null));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis's StateMachineUpdater has changed", e);
    }
  }

  /**
   * Ends the thread that applies entries after its current one. Closing would otherwise wait until
   * it has applied all committed entries, which it never does once a failed write has closed the
   * log.
   */
  @SuppressWarnings("unchecked") // The type of StateMachineUpdater.stopIndex.
  static void stopApplyingEntries(RaftServer.Division division) {
    try {
      ((AtomicReference<Long>) readField(getUpdater(division), "stopIndex")).set(Long.MIN_VALUE);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis's StateMachineUpdater has changed", e);
    }
  }

  /**
   * Returns whether this member is a candidate whose election thread has ended, as it does after a
   * failed write of the vote. Takes no lock, so it may also be true during a change of the role.
   */
  static boolean hasFailedElection(RaftServer.Division division) {
    try {
      Object election =
          ((AtomicReference<?>) readField(callGetter(division, "getRole"), "leaderElection")).get();
      return election != null && ((Future<?>) readField(election, "stopped")).isDone();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis's RoleInfo or LeaderElection has changed", e);
    }
  }

  /**
   * Makes the candidate of a failed election a follower, whose timer starts the next election.
   * Ratis would never start another. The term is unchanged, so nothing is written, and the vote
   * that was not stored was not sent either. Blocks on Ratis's lock.
   */
  static void abortFailedElection(RaftServer.Division division) {
    synchronized (division) {
      if (division.getInfo().isAlive() && hasFailedElection(division)) {
        try {
          Method transition =
              division
                  .getClass()
                  .getDeclaredMethod(
                      "changeToFollowerAndPersistMetadata",
                      long.class,
                      boolean.class,
                      Object.class);
          transition.setAccessible(true);
          transition.invoke(
              division, division.getInfo().getCurrentTerm(), false, "failed election");
        } catch (ReflectiveOperationException e) {
          throw new LinkageError("Ratis's RaftServerImpl has changed", e);
        }
      }
    }
  }

  /**
   * Stops the thread that closes the server after a long pause of the process. A paused leader
   * steps down without it, once it has missed its followers' replies or sees a higher term.
   */
  static void stopPauseMonitor(RaftServer server) {
    try {
      ((JvmPauseMonitor) readField(server, "pauseMonitor")).stop();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis's RaftServerProxy has changed", e);
    }
  }

  /**
   * Removes the voter's last entry from its reply. Ratis ignores the vote of an empty log, which
   * would block an election after an override of the recovery barrier. The voter's barrier has
   * already compared the candidate's log with its floor.
   */
  static RequestVoteReplyProto removeLastEntry(RequestVoteReplyProto reply) {
    return reply.toBuilder().clearLastEntry().build();
  }

  /**
   * Ratis replaces the file with the term and the vote even if writing the new one failed, so a
   * full disk leaves it empty. Damage may also lower the term below the log's. This makes it an
   * older disk, which the recovery barrier covers: the term is the last entry's, and there is no
   * vote.
   */
  static void repairMetadata(Path dataDirectory) throws IOException {
    Path logDirectory = getLogDirectory(dataDirectory);
    Path configurationFile = logDirectory.resolve("raft-meta.conf");
    if (Files.exists(configurationFile) && Files.size(configurationFile) == 0) {
      Files.delete(configurationFile);
    }
    Path metadataFile = logDirectory.resolve("raft-meta");
    if (Files.exists(metadataFile)) {
      long term = findLastTerm(getGroupDirectory(dataDirectory));
      if (readStoredTerm(metadataFile) < term) {
        LOG.warn("{} is incomplete or damaged; continuing from term={}", metadataFile, term);
        Files.writeString(metadataFile, "term=" + term + "\nvotedFor=\n");
      }
    }
  }

  /** Returns -1 unless the file has both a term and a vote. */
  private static long readStoredTerm(Path metadataFile) throws IOException {
    String text = Files.readString(metadataFile, StandardCharsets.ISO_8859_1);
    Matcher term = TERM_LINE.matcher(text);
    return term.find() && text.contains("\nvotedFor=") && text.endsWith("\n")
        ? Long.parseLong(term.group(1))
        : -1;
  }

  private static long findLastTerm(Path groupDirectory) throws IOException {
    List<Path> files;
    try (Stream<Path> tree = Files.walk(groupDirectory)) {
      files = tree.toList();
    }
    var lastTerm = new LongAccumulator(Math::max, 0);
    for (Path file : files) {
      LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
      if (segment != null) {
        LogSegment.readSegmentFile(
            file.toFile(),
            segment.getStartEnd(),
            SizeInBytes.valueOf(RaftConfiguration.MAX_ENTRY_SIZE_BYTES),
            RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
            null,
            entry -> lastTerm.accumulate(entry.getTerm()));
      } else if (SimpleStateMachineStorage.SNAPSHOT_REGEX
          .matcher(file.getFileName().toString())
          .matches()) {
        lastTerm.accumulate(
            SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()).getTerm());
      }
    }
    return lastTerm.get();
  }

  private static Object getUpdater(RaftServer.Division division)
      throws ReflectiveOperationException {
    return callGetter(callGetter(division, "getState"), "getStateMachineUpdater");
  }

  private static Object readField(Object target, String name) throws ReflectiveOperationException {
    Field field = target.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(target);
  }

  private static Object callGetter(Object target, String name) throws ReflectiveOperationException {
    Method getter = target.getClass().getDeclaredMethod(name);
    getter.setAccessible(true);
    return getter.invoke(target);
  }
}
