package io.tidelog.controller.mirror;

import io.tidelog.controller.client.ControllerProtocol;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a leader needs from the consensus protocol. Futures complete on any thread. */
public interface ConsensusLog {
  /** The largest command, plus the other components of a {@link LogEntry}. */
  int MAX_ENTRY_SIZE_BYTES = ControllerProtocol.MAX_COMMAND_SIZE_BYTES + 64;

  /** Commits {@code entry}. After a failure, either it was not appended or the term has ended. */
  CompletableFuture<Void> appendEntry(byte[] entry);

  /** Records that the log of {@code leaderTerm} has every entry of the mirror. */
  void markLogVerified(long leaderTerm);

  /**
   * Completes if a majority of the controllers has had a verified log and has not restarted since,
   * and fails otherwise. The election then guarantees that the leader's log is complete.
   */
  CompletableFuture<Void> confirmVerifiedMajority();

  /**
   * Completes if every other controller has answered that it does not lead, and fails otherwise.
   */
  CompletableFuture<Void> confirmNoPeerLeads();

  /** Returns controller.addresses. */
  List<String> getMemberAddresses();

  /** Fails if this controller's address may belong to another process. */
  CompletableFuture<Void> confirmOwnAddress();

  /** Returns how long the other controllers may take to replace a leader, or 0 without any. */
  long getFailoverDurationMs();

  /** Ends the term if another controller reaches the mirror. */
  void requestStepDown();
}
