package io.tidelog.broker.forwarding;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.forwarding.ForwardedFetch.Position;
import io.tidelog.broker.forwarding.ForwardedFetch.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the owners have answered to one {@link ForwardedFetch}. Only records keep an owner's
 * response in memory. Not thread-safe: the forwarding loop hands it to the connection's loop.
 */
final class OwnerResults {
  private record HeldResponse(
      int ownerId, ByteBuf frame, List<Position> positions, long recordBytes) {}

  private final Map<Position, Result> resultsByPosition = new HashMap<>();
  private final List<HeldResponse> heldResponses = new ArrayList<>();

  @Nullable Result findResult(Position position) {
    return resultsByPosition.get(position);
  }

  int getResultCount() {
    return resultsByPosition.size();
  }

  List<Integer> listOwnersWithRecords() {
    return heldResponses.stream().map(HeldResponse::ownerId).toList();
  }

  /** Retains {@code frame} if {@code results}, which refer to it, have records. */
  void addResults(int ownerId, ByteBuf frame, Map<Position, Result> results) {
    resultsByPosition.putAll(results);
    long recordBytes = results.values().stream().mapToLong(Result::recordBytes).sum();
    if (recordBytes > 0) {
      heldResponses.add(
          new HeldResponse(ownerId, frame.retain(), List.copyOf(results.keySet()), recordBytes));
    }
  }

  /**
   * An owner's first batch may exceed its share of max.bytes. Keeps the records of the owner with
   * the lowest rank, and those of the following ones that fit in {@code maxBytes}.
   */
  void limitRecords(long maxBytes, ToLongFunction<Integer> getOwnerRank) {
    heldResponses.sort(Comparator.comparingLong(held -> getOwnerRank.applyAsLong(held.ownerId())));
    long keptBytes = 0;
    for (var iterator = heldResponses.iterator(); iterator.hasNext(); ) {
      HeldResponse held = iterator.next();
      if (keptBytes == 0 || keptBytes + held.recordBytes() <= maxBytes) {
        keptBytes += held.recordBytes();
      } else {
        iterator.remove();
        releaseResponse(held);
      }
    }
  }

  /** Releases all memory. The errors and offsets remain. */
  void discardRecords() {
    heldResponses.forEach(this::releaseResponse);
    heldResponses.clear();
  }

  private void releaseResponse(HeldResponse held) {
    for (Position position : held.positions()) {
      resultsByPosition.computeIfPresent(position, (_, result) -> result.removeRecords());
    }
    held.frame().release();
  }
}
