package io.tidelog.broker.network;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * The started requests of one connection, in order. Produce requests overlap each other; any other
 * request runs alone. Confined to the connection's loop.
 */
final class PendingResponses {
  private static final int MAX_WEIGHT = 4096;

  /** Most connections have at most one request, and then touch no other object. */
  private @Nullable PendingResponse latest;

  private @Nullable ArrayDeque<PendingResponse> earlier;
  private int earlierCount;
  private int weight;

  boolean isEmpty() {
    return latest == null;
  }

  /** Returns whether the connection may change its loop now. */
  boolean allowsMove() {
    return latest == null || (earlierCount == 0 && latest.allowsMove());
  }

  @Nullable PendingResponse findLatest() {
    return latest;
  }

  void addResponse(PendingResponse response) {
    if (latest != null) {
      if (earlier == null) {
        earlier = new ArrayDeque<>(8);
      }
      earlier.addLast(latest);
      earlierCount++;
    }
    latest = response;
    weight += response.getWeight();
  }

  /** Returns whether a request may start, and otherwise ends a voluntary wait that precedes it. */
  boolean prepareStart(ApiKeys apiKey) {
    if (latest == null
        || (apiKey == ApiKeys.PRODUCE && latest.allowsPipelining() && weight < MAX_WEIGHT)) {
      return true;
    }
    // A client that pipelines Fetch requests would spin if each one ended the previous wait.
    if (apiKey != ApiKeys.FETCH) {
      latest.endWait();
    }
    return false;
  }

  /** Returns whether the oldest response was ready, and has been written and removed. */
  boolean tryWriteOldest(ResponseOutput output) {
    ArrayDeque<PendingResponse> queue = earlierCount == 0 ? null : earlier;
    PendingResponse oldest = queue == null ? latest : queue.getFirst();
    if (oldest == null) {
      return false;
    }
    int oldestWeight = oldest.getWeight();
    if (!oldest.tryWrite(output)) {
      return false;
    }
    if (queue == null) {
      latest = null;
    } else {
      queue.removeFirst();
      earlierCount--;
    }
    weight -= oldestWeight;
    return true;
  }

  void endWaits() {
    listResponses().forEach(PendingResponse::endWait);
  }

  long sumChargedBytes() {
    return listResponses().stream().mapToLong(PendingResponse::getChargedBytes).sum();
  }

  /** Cancels and removes the requests, except with {@code keepOutliving} those that outlive. */
  void cancelRequests(boolean keepOutliving) {
    List<PendingResponse> responses = listResponses();
    latest = null;
    earlier = null;
    earlierCount = 0;
    weight = 0;
    for (PendingResponse response : responses) {
      if (keepOutliving && response.outlivesConnection()) {
        addResponse(response);
      } else {
        response.cancelRequest();
      }
    }
  }

  private List<PendingResponse> listResponses() {
    List<PendingResponse> responses = new ArrayList<>(earlier == null ? List.of() : earlier);
    if (latest != null) {
      responses.add(latest);
    }
    return responses;
  }
}
