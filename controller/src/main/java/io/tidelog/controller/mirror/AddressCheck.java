package io.tidelog.controller.mirror;

import io.tidelog.common.codec.FeatureLevel;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Distinguishes restarted controllers from a copy of their directories, which reads the same bytes.
 * Only one process can have an address, also while it is paused. The state therefore records the
 * controllers' addresses, and a restarted quorum needs a majority of them. Confined to the
 * scheduler.
 */
final class AddressCheck {
  private final TaskScope scope;
  private final MirroredState state;
  private final ConsensusLog consensus;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private String failure = "";
  private boolean addressesSubmitted;

  AddressCheck(TaskScope scope, MirroredState state, ConsensusLog consensus) {
    this.scope = scope;
    this.state = state;
    this.consensus = consensus;
  }

  /** Completes once the original controllers cannot be running, or after {@link #skipCheck}. */
  CompletableFuture<Void> verifyAddresses() {
    List<String> recorded = state.getControllerAddresses();
    List<String> configured = consensus.getMemberAddresses();
    if (recorded.isEmpty()
        || 2 * recorded.stream().filter(configured::contains).count() > recorded.size()) {
      confirmOwnAddress();
    } else {
      failure =
          "data.directory belongs to the controllers at %s, but controller.addresses is %s"
              .formatted(recorded, configured);
    }
    return result;
  }

  /** Returns why {@link #verifyAddresses} waits, or empty. */
  String getProblem() {
    return result.isDone() || failure.isEmpty()
        ? ""
        : failure
            + ". If this is a copy from a running cluster, stop it. If the controllers have moved and the former ones never start again, run `tidelog quorum open-gate --confirm`.";
  }

  void skipCheck() {
    result.complete(null);
  }

  /** Stores the addresses of a quorum that serves, if they have changed. */
  void recordAddresses(Proposer proposer) {
    if (!addressesSubmitted
        && state.getClusterState().getFeatureLevel() >= FeatureLevel.CONTROLLER_ADDRESSES
        && !state.getControllerAddresses().equals(consensus.getMemberAddresses())) {
      addressesSubmitted = true;
      var _ = proposer.submitAction(new LogEntry.RecordAddresses(consensus.getMemberAddresses()));
    }
  }

  private void confirmOwnAddress() {
    if (!result.isDone()) {
      scope.onCompletion(
          consensus.confirmOwnAddress(),
          result::complete,
          error -> {
            failure =
                "controller.addresses=%s does not reach this process: %s"
                    .formatted(consensus.getMemberAddresses(), error.getMessage());
            scope.scheduleMs(MirroredLog.CHECK_INTERVAL_MS, this::confirmOwnAddress);
          });
    }
  }
}
