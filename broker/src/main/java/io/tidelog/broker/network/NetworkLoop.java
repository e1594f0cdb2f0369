package io.tidelog.broker.network;

import static java.util.Objects.requireNonNullElse;

import io.netty.channel.EventLoop;
import io.tidelog.common.Scheduler;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One network thread, and the connections that it serves. Confined to that thread, except where a
 * method says otherwise.
 */
public final class NetworkLoop {
  /** The index of a loop whose connections do not use the local Produce and Fetch services. */
  public static final int NO_INDEX = -1;

  private static final long TIMEOUT_CHECK_INTERVAL_MS = 1000;

  /** A connection below this cost has been idle for seconds, and moves only once it is used. */
  private static final long MIN_ACTIVE_COST = 4000;

  /** A move costs each loop about 20 microseconds. */
  private static final int MAX_MOVE_COUNT = 256;

  private final int index;
  private final EventLoop eventLoop;
  private final Scheduler scheduler;
  private final PollTimes pollTimes;
  private final SharedBuffers sharedBuffers = new SharedBuffers();
  private final Set<Connection> connections = new LinkedHashSet<>();
  private volatile int connectionCount;
  private boolean checkScheduled;
  private @Nullable NetworkLoop isolationLoop;
  private @Nullable NetworkLoop returnLoop;
  private List<NetworkLoop> bulkLoops = List.of();
  private int bulkMoveCount;

  /** {@code scheduler} must run its tasks on {@code eventLoop}. */
  public NetworkLoop(int index, EventLoop eventLoop, Scheduler scheduler) {
    this(index, eventLoop, scheduler, new PollTimes());
  }

  NetworkLoop(int index, EventLoop eventLoop, Scheduler scheduler, PollTimes pollTimes) {
    this.pollTimes = pollTimes;
    this.index = index;
    this.eventLoop = eventLoop;
    this.scheduler = scheduler;
  }

  /** Returns the index by which services find their state for this loop. Thread-safe. */
  public int getIndex() {
    return index;
  }

  /** Thread-safe. */
  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns the estimated time since the arrival of a request that the last poll found. */
  public long estimateReadDelayNs(long nowNs) {
    return pollTimes.estimateReadDelayNs(nowNs);
  }

  /** Thread-safe. */
  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Thread-safe. */
  int getConnectionCount() {
    return connectionCount;
  }

  /** Applies {@code action} to each connection, in a later task. Thread-safe. */
  void forEachConnection(Consumer<Connection> action) {
    scheduler.execute(() -> List.copyOf(connections).forEach(action));
  }

  /** Makes this loop's connections move to {@code target} for costly requests. Precedes any use. */
  void setIsolationLoop(NetworkLoop target) {
    isolationLoop = target;
    target.sharedBuffers.expectLargeResponses();
    target.returnLoop = requireNonNullElse(target.returnLoop, this);
    sharedBuffers.reader.refuseCostlyRequests();
  }

  NetworkLoop getIsolationLoop() {
    return requireNonNullElse(isolationLoop, this);
  }

  /**
   * Makes this loop's consumers move to {@code targets} while they are behind. Precedes any use.
   */
  void setBulkLoops(List<NetworkLoop> targets) {
    bulkLoops = targets;
    targets.forEach(target -> target.returnLoop = requireNonNullElse(target.returnLoop, this));
  }

  /** Returns each bulk loop in turn, or null if consumers that are behind stay on this loop. */
  @Nullable NetworkLoop selectBulkLoop() {
    return bulkLoops.isEmpty()
        ? null
        : bulkLoops.get(Math.floorMod(bulkMoveCount++, bulkLoops.size()));
  }

  /** Returns where connections go afterwards, if this is the isolation loop or a bulk loop. */
  @Nullable NetworkLoop getReturnLoop() {
    return returnLoop;
  }

  SharedBuffers getSharedBuffers() {
    return sharedBuffers;
  }

  void addConnection(Connection connection) {
    connections.add(connection);
    connectionCount = connections.size();
    scheduleTimeoutCheck();
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
    connectionCount = connections.size();
  }

  /**
   * Moves connections that caused at most {@code fraction} of the recent work to {@code target}.
   * Producers gather on the first loops and consumers on the last, so that each loop runs less
   * code, and fewer loops pass requests to the log's.
   */
  void moveConnections(double fraction, NetworkLoop target) {
    List<Connection> candidates =
        connections.stream()
            .filter(
                connection ->
                    connection.getRecentCost() >= MIN_ACTIVE_COST && !connection.isMoving())
            .sorted(
                Comparator.comparing(
                    connection -> connection.getClient().isConsumer() == (target.index < index)))
            .toList();
    double remainingCost =
        fraction * (double) candidates.stream().mapToLong(Connection::getRecentCost).sum();
    int moveCount = 0;
    for (Connection connection : candidates) {
      double cost = (double) connection.getRecentCost();
      if (fraction >= 1 || cost < 1.5 * remainingCost) {
        remainingCost -= cost;
        connection.moveToLoop(target);
        if (++moveCount == MAX_MOVE_COUNT) {
          return;
        }
      }
    }
  }

  private void scheduleTimeoutCheck() {
    if (!checkScheduled && !connections.isEmpty()) {
      checkScheduled = true;
      scheduler.scheduleTick(TIMEOUT_CHECK_INTERVAL_MS, this::checkTimeouts);
    }
  }

  private void checkTimeouts() {
    long nowNs = scheduler.getTimeNs();
    connections.forEach(connection -> connection.checkTimeouts(nowNs));
    if (connections.isEmpty()) {
      sharedBuffers.releaseBuffers();
    }
    checkScheduled = false;
    scheduleTimeoutCheck();
  }
}
