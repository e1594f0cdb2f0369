package io.tidelog.broker.forwarding;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.forwarding.ForwardedFetch.Position;
import io.tidelog.broker.forwarding.ForwardedFetch.Result;
import io.tidelog.common.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Answers the Fetch requests of one client connection from several owners. One request waits at
 * each of them, and the first with records or an error ends the wait at the others. A response has
 * only what an owner was asked for after the client's request arrived, because anything earlier may
 * lack an acknowledged record or have a deleted one. Confined to the connection's forwarding loop.
 */
final class FetchForwarder {
  /** How long a response waits for a partition that has already failed. */
  private static final long FAILED_HOLD_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How long records wait for the other owners' answers while memory is exhausted. */
  private static final long RECORD_HOLD_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long RESPONSE_GRACE_MS = 10_000;

  /** An unanswered request to one owner. */
  private static final class OwnerFetch {
    final ForwardedFetch source;
    final List<Position> positions;
    boolean waitEnded;

    /** Whether further partitions are sent to this owner once it has answered. */
    boolean blocksPositions;

    OwnerFetch(ForwardedFetch source, List<Position> positions) {
      this.source = source;
      this.positions = positions;
    }
  }

  private final ForwardingContext context;
  private final BooleanSupplier isMemoryExhausted;
  private final BooleanSupplier isClientClosed;

  /** The fetch of an earlier request remains only if its owner has not answered in time. */
  private final Map<Integer, OwnerFetch> fetchesByOwnerId = new LinkedHashMap<>();

  /** The partitions whose outage has lasted too long to be hidden. */
  private final Set<Long> failedPartitionIds = new HashSet<>();

  /** The number of the last response with each owner's records. The lowest goes first. */
  private final Map<Integer, Long> responseNumbersByOwnerId = new HashMap<>();

  /**
   * The owners with records that the last response lacked, or that the current request has seen.
   */
  private final Set<Integer> unreadOwnerIds = new HashSet<>();

  private long responseCount;
  private boolean retryScheduled;

  // The state of the current request.
  private @Nullable ForwardedFetch request;
  private OwnerResults results = new OwnerResults();

  /** When the wait for records ends, or has ended. Only missing results delay the response then. */
  private long waitEndNs;

  /** When the request last may have waited for this broker's memory, which is no outage. */
  private long memoryWaitNs;

  /** If present, only this owner is asked for records, since those of others would be discarded. */
  private Optional<Integer> selectedOwnerId = Optional.empty();

  private Scheduler.Timer timer = () -> {};

  FetchForwarder(
      ForwardingContext context,
      BooleanSupplier isMemoryExhausted,
      BooleanSupplier isClientClosed) {
    this.context = context;
    this.isMemoryExhausted = isMemoryExhausted;
    this.isClientClosed = isClientClosed;
  }

  /** The previous request must have been answered. */
  void startRequest(ForwardedFetch newRequest) {
    request = newRequest;
    memoryWaitNs = context.scheduler().getTimeNs();
    selectedOwnerId =
        isMemoryExhausted.getAsBoolean() && !newRequest.throttled
            ? unreadOwnerIds.stream().min(Comparator.comparingLong(this::getResponseNumber))
            : Optional.empty();
    unreadOwnerIds.clear();
    waitEndNs =
        newRequest.throttled || newRequest.isIncremental()
            ? context.scheduler().getTimeNs()
            : newRequest.deadlineNs;
    routeRequest(newRequest);
  }

  /** Answers {@code waitingRequest} as soon as possible, since another request waits behind it. */
  void endWait(ForwardedFetch waitingRequest) {
    if (waitingRequest.equals(request)) {
      endRecordWait();
      evaluateRequest();
    }
  }

  /**
   * Keeps one owner's outage from blocking the consumers of the others. Called periodically while
   * memory is exhausted.
   */
  void releaseScarceMemory() {
    memoryWaitNs = context.scheduler().getTimeNs();
    if (memoryWaitNs - waitEndNs > RECORD_HOLD_NS) {
      results.discardRecords();
    }
  }

  /** Follows the close of the client's connection. */
  void discardState() {
    request = null;
    timer.cancelTask();
    fetchesByOwnerId.clear();
    results.discardRecords();
  }

  /** Asks the current owner for each partition that lacks a result, or may still get records. */
  private void routeRequest(ForwardedFetch current) {
    Set<Position> sentPositions = new HashSet<>();
    for (OwnerFetch fetch : fetchesByOwnerId.values()) {
      if (fetch.source.equals(current)) {
        sentPositions.addAll(fetch.positions);
      }
    }
    boolean awaitsRecords = awaitsRecords(current);
    Map<Integer, List<Position>> positionsByOwnerId = new LinkedHashMap<>();
    for (Position position : current.positions) {
      if (sentPositions.contains(position)
          || (!awaitsRecords && results.findResult(position) != null)) {
        continue;
      }
      PartitionRoute route = findRoute(position);
      if (route == null || route.hasOwner()) {
        // This broker answers for an unknown partition, with an error that depends on the ACLs.
        positionsByOwnerId
            .computeIfAbsent(
                route == null ? context.brokerId() : route.ownerId(), _ -> new ArrayList<>())
            .add(position);
      } else {
        recordFailure(position);
      }
    }
    Set<Integer> ownerIds = new HashSet<>(fetchesByOwnerId.keySet());
    ownerIds.addAll(positionsByOwnerId.keySet());
    int ownerMaxBytes = Math.ceilDiv(current.maxBytes, Math.max(1, ownerIds.size()));
    positionsByOwnerId.forEach(
        (ownerId, positions) -> {
          OwnerFetch unanswered = fetchesByOwnerId.get(ownerId);
          if (unanswered == null) {
            sendFetch(ownerId, new OwnerFetch(current, positions), ownerMaxBytes);
          } else {
            unanswered.blocksPositions = true;
            endOwnerWait(ownerId, unanswered);
          }
        });
    evaluateRequest();
  }

  private void sendFetch(int ownerId, OwnerFetch fetch, int maxBytes) {
    long remainingNs = Math.max(0, waitEndNs - context.scheduler().getTimeNs());
    int maxWaitMs = (int) Math.ceilDiv(remainingNs, TimeUnit.MILLISECONDS.toNanos(1));
    fetch.waitEnded = maxWaitMs == 0;
    var limits =
        new ForwardedFetch.OwnerLimits(
            maxWaitMs,
            getMinBytes(fetch.source),
            maxBytes,
            fetch.source.throttled || selectedOwnerId.orElse(ownerId) != ownerId);
    ByteBuf encoded =
        fetch.source.encodeRequest(fetch.positions, limits, this::translateLeaderEpoch);
    fetchesByOwnerId.put(ownerId, fetch);
    context.handleResponse(
        context
            .transport()
            .sendRequest(
                ownerId, encoded, maxWaitMs + RESPONSE_GRACE_MS, /* outlivesClient= */ false),
        frame -> {
          try {
            if (fetchesByOwnerId.remove(ownerId, fetch)) {
              handleResponse(ownerId, fetch, frame);
            }
          } finally {
            frame.release();
          }
        },
        _ -> {
          // A client's close also closes its tunnels, which is no outage of the partitions.
          if (fetchesByOwnerId.remove(ownerId, fetch) && !isClientClosed.getAsBoolean()) {
            fetch.positions.forEach(this::recordFailure);
            evaluateRequest();
          }
        });
  }

  private void handleResponse(int ownerId, OwnerFetch fetch, ByteBuf frame) {
    List<Result> parsed = fetch.source.parseResults(frame, fetch.positions.size());
    Map<Position, Result> accepted = new HashMap<>();
    boolean hasErrors = false;
    boolean hasRecords = false;
    for (int index = 0; index < parsed.size(); index++) {
      Position position = fetch.positions.get(index);
      Result result = parsed.get(index);
      if (result.error() != Errors.NONE && isRefusal(position, result.error())) {
        recordFailure(position);
        continue;
      }
      if (result.error() == Errors.NONE) {
        context.outages().recordSuccess(position.getPartitionId());
      }
      failedPartitionIds.remove(position.getPartitionId());
      accepted.put(position, result);
      if (fetch.source.hasUnreadRecords(position, result.offsets())) {
        unreadOwnerIds.add(ownerId);
      }
      hasErrors |= result.error() != Errors.NONE;
      hasRecords |= result.recordBytes() > 0;
    }
    ForwardedFetch current = request;
    if (current == null) {
      return;
    }
    if (fetch.source.equals(current)) {
      results.addResults(ownerId, frame, accepted);
      results.limitRecords(
          isMemoryExhausted.getAsBoolean() ? 0 : current.maxBytes, this::getResponseNumber);
      // With a min.bytes of 0, an owner waits only for the first batch from its history.
      if ((hasErrors || hasRecords) && getMinBytes(current) > 0) {
        endRecordWait();
      }
    }
    if (fetch.blocksPositions) {
      routeRequest(current);
      return;
    }
    if (awaitsRecords(current)) {
      // The owner has answered early without records. A request at once could be a busy loop.
      scheduleRetry();
    }
    evaluateRequest();
  }

  /** Returns whether {@code error} says only that the two brokers' views differ. */
  private boolean isRefusal(Position position, Errors error) {
    PartitionRoute route = findRoute(position);
    return route != null
        && (ForwardingContext.isRoutingError(error)
            || error == Errors.UNKNOWN_LEADER_EPOCH
            || (error == Errors.FENCED_LEADER_EPOCH
                && position.leaderEpoch() >= route.firstLeaderEpoch()));
  }

  private void recordFailure(Position position) {
    PartitionRoute route = findRoute(position);
    if (route != null
        && !context
            .outages()
            .recordFailure(
                position.getPartitionId(), route.leaderEpoch(), context.scheduler().getTimeNs())) {
      failedPartitionIds.add(position.getPartitionId());
    }
    scheduleRetry();
  }

  private void scheduleRetry() {
    if (!retryScheduled) {
      retryScheduled = true;
      context.scheduleRetry(
          () -> {
            retryScheduled = false;
            if (request != null) {
              routeRequest(request);
            }
          });
    }
  }

  /** Answers the current request, or arranges a later call. */
  private void evaluateRequest() {
    ForwardedFetch current = request;
    if (current == null) {
      return;
    }
    timer.cancelTask();
    long nowNs = context.scheduler().getTimeNs();
    long answerTimeNs = getAnswerTimeNs(current, nowNs);
    if (answerTimeNs - nowNs <= 0) {
      answerRequest(current);
    } else {
      timer = context.scheduleTask(answerTimeNs, this::evaluateRequest);
    }
  }

  private long getAnswerTimeNs(ForwardedFetch current, long nowNs) {
    if (awaitsRecords(current)) {
      return waitEndNs;
    }
    if (results.getResultCount() < current.positions.size()
        && !listMissingPartitionIds(current).allMatch(failedPartitionIds::contains)) {
      // An outage normally ends this wait earlier, through failedPartitionIds.
      return (memoryWaitNs - waitEndNs > 0 ? memoryWaitNs : waitEndNs)
          + PartitionOutages.MAX_HOLD_NS;
    }
    return fetchesByOwnerId.values().stream().anyMatch(fetch -> fetch.source.equals(current))
        ? waitEndNs + FAILED_HOLD_NS
        : nowNs;
  }

  private Stream<Long> listMissingPartitionIds(ForwardedFetch current) {
    return current.positions.stream()
        .filter(position -> results.findResult(position) == null)
        .map(Position::getPartitionId);
  }

  private void answerRequest(ForwardedFetch current) {
    if (results.getResultCount() < current.positions.size()) {
      listMissingPartitionIds(current).forEach(failedPartitionIds::add);
    }
    responseCount++;
    Stream.concat(results.listOwnersWithRecords().stream(), selectedOwnerId.stream())
        .forEach(
            ownerId -> {
              responseNumbersByOwnerId.put(ownerId, responseCount);
              unreadOwnerIds.remove(ownerId);
            });
    OwnerResults completed = results;
    results = new OwnerResults();
    request = null;
    current.results.complete(completed);
  }

  private long getResponseNumber(int ownerId) {
    return responseNumbersByOwnerId.getOrDefault(ownerId, 0L);
  }

  /** The selected owner must not wait for new records, while the others have some. */
  private int getMinBytes(ForwardedFetch current) {
    return selectedOwnerId.isPresent() ? 0 : current.minBytes;
  }

  private boolean awaitsRecords(ForwardedFetch current) {
    return getMinBytes(current) > 0 && context.scheduler().getTimeNs() - waitEndNs < 0;
  }

  private void endRecordWait() {
    long nowNs = context.scheduler().getTimeNs();
    if (nowNs - waitEndNs < 0) {
      waitEndNs = nowNs;
      fetchesByOwnerId.forEach(this::endOwnerWait);
    }
  }

  private void endOwnerWait(int ownerId, OwnerFetch fetch) {
    if (!fetch.waitEnded) {
      fetch.waitEnded = true;
      context.transport().endWait(ownerId);
    }
  }

  private int translateLeaderEpoch(Position position) {
    PartitionRoute route = position.leaderEpoch() < 0 ? null : findRoute(position);
    return route == null
        ? position.leaderEpoch()
        : route.translateLeaderEpoch(position.leaderEpoch());
  }

  private @Nullable PartitionRoute findRoute(Position position) {
    return context.findRoute().apply(position.getPartitionId());
  }
}
