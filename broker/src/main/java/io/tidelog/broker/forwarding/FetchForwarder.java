package io.tidelog.broker.forwarding;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import io.tidelog.broker.forwarding.ForwardedFetch.Offsets;
import io.tidelog.broker.forwarding.ForwardedFetch.Position;
import io.tidelog.broker.forwarding.ForwardedFetch.Result;
import io.tidelog.common.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Answers the Fetch requests of one client connection from several owners. One request waits at
 * each of them, and the first with records or an error ends the client's wait. The others stay
 * where they are: the client's next request normally repeats their positions, and takes them over.
 * Confined to the connection's forwarding loop.
 */
final class FetchForwarder {
  /** How long the owners' responses and offsets remain valid for the client's next request. */
  private static final long MAX_IDLE_NS = TimeUnit.SECONDS.toNanos(1);

  /** How long after its deadline a request waits for the records below an owner's min.bytes. */
  private static final long DEADLINE_GRACE_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long RESPONSE_GRACE_MS = 10_000;

  /** A request to one owner, and then its response until the client has been given that. */
  private static final class OwnerFetch {
    final ForwardedFetch source;
    final List<Position> positions;

    /** The results that have records, or an error for the client. */
    final Map<Position, Result> results = new HashMap<>();

    @Nullable ByteBuf frame;
    int recordBytes;
    boolean waitEnded;

    OwnerFetch(ForwardedFetch source, List<Position> positions) {
      this.source = source;
      this.positions = positions;
    }
  }

  private final ForwardingContext context;
  private final Map<Integer, OwnerFetch> fetchesByOwnerId = new LinkedHashMap<>();

  /** The latest offsets of the partitions of the last request. */
  private Long2ObjectHashMap<Offsets> offsetsByPartitionId = new Long2ObjectHashMap<>();

  private long lastResponseNs;
  private int responseCount;
  private boolean retryScheduled;

  // The state of the current request.
  private @Nullable ForwardedFetch request;

  /** The partitions whose outage has lasted too long to be hidden. */
  private final Set<Long> failedPartitionIds = new HashSet<>();

  private boolean waitEnded;
  private Scheduler.Timer timer = () -> {};

  FetchForwarder(ForwardingContext context) {
    this.context = context;
    lastResponseNs = context.scheduler().getTimeNs();
  }

  /** The previous request must have been answered. */
  void startRequest(ForwardedFetch newRequest) {
    discardIdleState();
    request = newRequest;
    waitEnded = newRequest.throttled || newRequest.isIncremental();
    failedPartitionIds.clear();
    Long2ObjectHashMap<Offsets> previousOffsets = offsetsByPartitionId;
    offsetsByPartitionId = new Long2ObjectHashMap<>();
    for (Position position : newRequest.positions) {
      Offsets offsets = previousOffsets.get(position.getPartitionId());
      if (offsets != null && position.fetchOffset() <= offsets.highWatermark()) {
        offsetsByPartitionId.put(position.getPartitionId(), offsets);
      }
    }
    routeRequest(newRequest);
  }

  /** Answers {@code waitingRequest} as soon as possible, since another request waits behind it. */
  void endWait(ForwardedFetch waitingRequest) {
    if (waitingRequest.equals(request)) {
      waitEnded = true;
      evaluateRequest();
    }
  }

  /** Releases the memory of a client that has stopped fetching. Called periodically. */
  void discardIdleState() {
    if (request == null && context.scheduler().getTimeNs() - lastResponseNs > MAX_IDLE_NS) {
      discardState();
    }
  }

  void discardState() {
    request = null;
    timer.cancelTask();
    List.copyOf(fetchesByOwnerId.keySet()).forEach(this::discardFetch);
    offsetsByPartitionId.clear();
  }

  /** Ensures that each current owner has a request for exactly its partitions. */
  private void routeRequest(ForwardedFetch current) {
    Map<Integer, List<Position>> positionsByOwnerId = new LinkedHashMap<>();
    for (Position position : current.positions) {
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
    for (int ownerId : List.copyOf(fetchesByOwnerId.keySet())) {
      OwnerFetch fetch = requireNonNull(fetchesByOwnerId.get(ownerId));
      if (!current.continuesRequest(fetch.source)
          || !haveSameElements(
              fetch.positions, positionsByOwnerId.getOrDefault(ownerId, List.of()))) {
        discardFetch(ownerId);
      }
    }
    int ownerMaxBytes = Math.ceilDiv(current.maxBytes, Math.max(1, positionsByOwnerId.size()));
    positionsByOwnerId.forEach(
        (ownerId, positions) -> {
          if (!fetchesByOwnerId.containsKey(ownerId)) {
            sendFetch(ownerId, new OwnerFetch(current, positions), ownerMaxBytes);
          }
        });
    evaluateRequest();
  }

  private void sendFetch(int ownerId, OwnerFetch fetch, int maxBytes) {
    long remainingNs = Math.max(0, fetch.source.deadlineNs - context.scheduler().getTimeNs());
    int maxWaitMs = (int) Math.ceilDiv(remainingNs, TimeUnit.MILLISECONDS.toNanos(1));
    ByteBuf encoded =
        fetch.source.encodeRequest(
            fetch.positions, maxWaitMs, maxBytes, this::translateLeaderEpoch);
    fetchesByOwnerId.put(ownerId, fetch);
    context.handleResponse(
        context
            .transport()
            .sendRequest(
                ownerId, encoded, maxWaitMs + RESPONSE_GRACE_MS, /* outlivesClient= */ false),
        frame -> {
          if (fetch.equals(fetchesByOwnerId.get(ownerId))) {
            handleResponse(ownerId, fetch, frame);
          } else {
            frame.release();
          }
        },
        _ -> {
          if (fetchesByOwnerId.remove(ownerId, fetch)) {
            fetch.positions.forEach(this::recordFailure);
            evaluateRequest();
          }
        });
  }

  private void handleResponse(int ownerId, OwnerFetch fetch, ByteBuf frame) {
    fetch.frame = frame;
    List<Result> results = fetch.source.parseResults(frame, fetch.positions.size());
    for (int index = 0; index < results.size(); index++) {
      Position position = fetch.positions.get(index);
      Result result = results.get(index);
      if (result.error() != Errors.NONE && isRefusal(position, result.error())) {
        recordFailure(position);
        continue;
      }
      if (result.error() == Errors.NONE) {
        offsetsByPartitionId.put(position.getPartitionId(), result.offsets());
        failedPartitionIds.remove(position.getPartitionId());
        context.outages().recordSuccess(position.getPartitionId());
      } else {
        offsetsByPartitionId.remove(position.getPartitionId());
      }
      if (result.error() != Errors.NONE || result.recordBytes() > 0) {
        fetch.results.put(position, result);
        fetch.recordBytes += result.recordBytes();
      }
    }
    if (fetch.results.isEmpty()) {
      discardFetch(ownerId);
    }
    if (fetch.results.isEmpty() && request != null && !request.equals(fetch.source)) {
      // The wait of an earlier request has ended, and that of the current one continues.
      routeRequest(request);
    } else {
      evaluateRequest();
    }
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
    long answerTimeNs = waitEnded ? nowNs : getWaitEndNs(current, nowNs);
    if (answerTimeNs - nowNs <= 0 && requestMissingOffsets(current)) {
      // An outage normally ends this wait earlier, through failedPartitionIds.
      answerTimeNs = current.deadlineNs + PartitionOutages.MAX_HOLD_NS;
    }
    if (answerTimeNs - nowNs <= 0) {
      answerRequest(current);
    } else {
      timer = context.scheduleTask(answerTimeNs, this::evaluateRequest);
    }
  }

  private long getWaitEndNs(ForwardedFetch current, long nowNs) {
    long unansweredCount =
        fetchesByOwnerId.values().stream().filter(fetch -> fetch.frame == null).count();
    boolean hasResults = unansweredCount < fetchesByOwnerId.size();
    boolean ownersAnswerAtOnce = current.minBytes <= 0 || nowNs - current.deadlineNs >= 0;
    if (unansweredCount > 0 && (ownersAnswerAtOnce || !hasResults)) {
      return current.deadlineNs + DEADLINE_GRACE_NS;
    }
    return !hasResults && (current.minBytes > 0 || retryScheduled) ? current.deadlineNs : nowNs;
  }

  /** Returns whether a partition's offsets are unknown, and ends the wait at its owner. */
  private boolean requestMissingOffsets(ForwardedFetch current) {
    Set<Position> missing = new HashSet<>();
    for (Position position : current.positions) {
      if (!offsetsByPartitionId.containsKey(position.getPartitionId())
          && !failedPartitionIds.contains(position.getPartitionId())) {
        missing.add(position);
      }
    }
    if (!missing.isEmpty()) {
      fetchesByOwnerId.forEach(
          (ownerId, fetch) -> {
            if (fetch.positions.stream().anyMatch(missing::contains)) {
              endOwnerWait(ownerId, fetch);
            }
            missing.removeAll(fetch.results.keySet());
          });
    }
    return !missing.isEmpty();
  }

  /**
   * An owner's first batch may exceed its share of max.bytes. It then waits for a later response.
   */
  private void answerRequest(ForwardedFetch current) {
    List<Integer> ownerIds = new ArrayList<>(fetchesByOwnerId.keySet());
    Collections.sort(ownerIds);
    Collections.rotate(ownerIds, responseCount++);
    Map<Position, Result> results = new HashMap<>();
    List<Integer> servedOwnerIds = new ArrayList<>();
    long recordBytes = 0;
    for (int ownerId : ownerIds) {
      OwnerFetch fetch = requireNonNull(fetchesByOwnerId.get(ownerId));
      boolean fits =
          fetch.recordBytes == 0
              || (!current.throttled
                  && (recordBytes == 0 || recordBytes + fetch.recordBytes <= current.maxBytes));
      fetch.results.forEach(
          (position, result) -> {
            if (fits || result.recordBytes() == 0) {
              results.put(position, result);
            }
          });
      if (fits && fetch.frame != null) {
        recordBytes += fetch.recordBytes;
        fetch.results.clear();
        servedOwnerIds.add(ownerId);
      }
    }
    ByteBuf response = current.encodeResponse(results, this::findOffsets);
    servedOwnerIds.forEach(this::discardFetch);
    request = null;
    lastResponseNs = context.scheduler().getTimeNs();
    current.response.complete(response);
  }

  private void discardFetch(int ownerId) {
    OwnerFetch fetch = requireNonNull(fetchesByOwnerId.remove(ownerId));
    endOwnerWait(ownerId, fetch);
    ReferenceCountUtil.release(fetch.frame);
    // The next response then waits for this owner, so that faster owners cannot starve it.
    fetch
        .results
        .keySet()
        .forEach(position -> offsetsByPartitionId.remove(position.getPartitionId()));
  }

  private void endOwnerWait(int ownerId, OwnerFetch fetch) {
    if (fetch.frame == null && !fetch.waitEnded) {
      fetch.waitEnded = true;
      context.transport().endWait(ownerId);
    }
  }

  private @Nullable Offsets findOffsets(Position position) {
    return failedPartitionIds.contains(position.getPartitionId())
        ? null
        : offsetsByPartitionId.get(position.getPartitionId());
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

  /** Several clients shuffle their partitions in each request. */
  private static boolean haveSameElements(List<Position> first, List<Position> second) {
    return first.size() == second.size()
        && (first.equals(second) || new HashSet<>(first).containsAll(second));
  }
}
