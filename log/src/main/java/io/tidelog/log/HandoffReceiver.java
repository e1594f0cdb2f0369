package io.tidelog.log;

import io.tidelog.log.state.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The target's side of the handoffs to one WAL. Confined to the log's thread. */
final class HandoffReceiver {
  private final LogContext context;
  private final TailTable tails;

  private final List<CompletableFuture<PeerResponse>> pendingResponses = new ArrayList<>();

  HandoffReceiver(LogContext context, TailTable tails) {
    this.context = context;
    this.tails = tails;
  }

  /**
   * Responds once the states are durable. They need no confirmation: the commit fails if this WAL
   * is revoked, which precedes a fence.
   */
  CompletableFuture<PeerResponse> receiveStates(
      PeerRequest.TransferStates request, Checkpointer checkpointer) {
    return receiveStates(request, checkpointer, /* needsExactSizes= */ false);
  }

  private CompletableFuture<PeerResponse> receiveStates(
      PeerRequest.TransferStates request, Checkpointer checkpointer, boolean needsExactSizes) {
    List<StateRecord.TailSnapshot> snapshots = new ArrayList<>();
    List<WalTail> newTails = new ArrayList<>();
    for (PeerRequest.TransferredState transferred : request.states()) {
      WalTail existing = tails.findTail(transferred.key());
      if (existing != null) {
        snapshots.add(existing.toSnapshot());
        continue;
      }
      PartitionState state;
      byte[] encodedState = transferred.state();
      try {
        state = PartitionState.decodeState(encodedState);
        if (needsExactSizes && state.hasDeferredBatches()) {
          state.recordDeferredBatches();
          encodedState = state.encodeState();
        }
      } catch (RuntimeException e) {
        // The source may have taken the state from a corrupt WAL.
        context.countEvent(LogEvent.WAL_CORRUPT);
        newTails.forEach(WalTail::release);
        return refuseStates(request, "the state of " + transferred.key() + " is invalid: " + e);
      } catch (OutOfMemoryError e) {
        // The producers are in direct memory. A halt would repeat on each further target.
        newTails.forEach(WalTail::release);
        return refuseStates(request, "the state of " + transferred.key() + " does not fit: " + e);
      }
      var tail = WalTail.createIncoming(transferred.key(), state, request.viewVersion());
      newTails.add(tail);
      snapshots.add(tail.toSnapshot(encodedState));
    }
    var response = new CompletableFuture<PeerResponse>();
    Runnable onDurable =
        () -> {
          response.complete(new PeerResponse.StatesStored());
          pendingResponses.removeIf(CompletableFuture::isDone);
        };
    long addedStateBytes = newTails.stream().mapToLong(WalTail::getSnapshotSizeBytes).sum();
    boolean undecoded = newTails.stream().anyMatch(tail -> tail.state.hasDeferredBatches());
    if (snapshots.isEmpty()
        || !checkpointer.storeSnapshots(snapshots, addedStateBytes, onDurable)) {
      newTails.forEach(WalTail::release);
      // The size of a state with deferred batches is an upper bound.
      if (!undecoded && checkpointer.exceedsStateLimit(addedStateBytes)) {
        context.fullWalEpoch.set(request.walEpoch());
      }
      return undecoded
          ? receiveStates(request, checkpointer, /* needsExactSizes= */ true)
          : refuseStates(request, "the request is empty or the state ring has no room");
    }
    context.countEvent(LogEvent.HANDOFF_RECEIVED);
    if (undecoded) {
      context.countEvent(LogEvent.HANDOFF_RECEIVED_UNDECODED);
    }
    pendingResponses.add(response);
    newTails.forEach(tails::addTail);
    newTails.forEach(context.effects::addChangedTail);
    return response;
  }

  CompletableFuture<PeerResponse> refuseStates(PeerRequest.TransferStates request, String reason) {
    context.countEvent(LogEvent.HANDOFF_REFUSED);
    return PeerResponse.refuseRequest(
        "walEpoch=%d takes no handoff: %s", request.walEpoch(), reason);
  }

  /** Refuses the transfers that are not yet durable, because the WAL has stopped writing. */
  void refusePendingTransfers() {
    List<CompletableFuture<PeerResponse>> responses = List.copyOf(pendingResponses);
    pendingResponses.clear();
    responses.forEach(
        response -> response.complete(new PeerResponse.Refused("The target stopped writing")));
  }
}
