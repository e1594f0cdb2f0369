package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import java.util.concurrent.CompletableFuture;

/** Asks one broker whether it can reach another. */
public interface BrokerProber {
  /**
   * Completes with whether {@code standby} reached the registration {@code suspect}. Fails if the
   * standby itself does not answer.
   */
  CompletableFuture<Boolean> probeBroker(Broker standby, Broker suspect);
}
