package io.tidelog.log.remote;

import io.tidelog.metadata.model.Broker;
import java.util.concurrent.CompletableFuture;

/** Carries a reader's polls to the {@link OwnerFeed} of a broker. */
public interface OwnerClient {
  /** The future completes on any thread, and fails after a timeout. */
  CompletableFuture<OwnerPoll.Answer> sendPoll(Broker broker, OwnerPoll poll);
}
