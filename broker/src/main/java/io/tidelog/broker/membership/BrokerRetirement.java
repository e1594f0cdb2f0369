package io.tidelog.broker.membership;

import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ConditionalSubmission;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Precondition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The broker's side of a drain, from its request to the end of the grace period. Thread-safe. */
public final class BrokerRetirement {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerRetirement.class);

  private final int brokerId;
  private final int graceMs;
  private final ControllerClient controller;
  private final Runnable disconnectClients;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final CompletableFuture<Void> refusal = new CompletableFuture<>();
  private volatile Broker.Phase phase = Broker.Phase.ACTIVE;
  private volatile long brokerEpoch;
  private volatile long viewVersion;
  private volatile boolean stopping;
  private volatile boolean hasActiveBroker = true;

  /** {@code disconnectClients} must not block. */
  public BrokerRetirement(
      Settings settings, ControllerClient controller, Runnable disconnectClients) {
    this.controller = controller;
    this.disconnectClients = disconnectClients;
    brokerId = settings.getValue(NodeSettings.NODE_ID);
    graceMs = settings.getValue(MembershipSettings.DRAINED_GRACE_MS);
  }

  /** Completes once the process may exit. */
  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  /**
   * Drains this broker because its process must stop. Completes early if the drain is refused, or
   * has no target left.
   */
  public CompletableFuture<Void> drainBeforeShutdown() {
    stopping = true;
    requestDrain();
    stopIfNoTarget();
    return completion.runAfterEither(refusal, () -> {});
  }

  /** One thread must call this with this broker's registration after each update. */
  public void onPhase(long newBrokerEpoch, Broker.Phase newPhase, long newViewVersion) {
    long previousViewVersion = viewVersion;
    viewVersion = newViewVersion;
    if (brokerEpoch == newBrokerEpoch && phase == newPhase) {
      return;
    }
    boolean drainInterrupted = brokerEpoch != newBrokerEpoch && phase == Broker.Phase.DRAINING;
    brokerEpoch = newBrokerEpoch;
    phase = newPhase;
    if (newPhase == Broker.Phase.DRAINED) {
      // A closed connection makes an idle client refresh its metadata, which this broker answers.
      disconnectClients.run();
      var _ = completion.completeOnTimeout(null, graceMs, TimeUnit.MILLISECONDS);
    } else if (newPhase == Broker.Phase.ACTIVE && stopping) {
      requestDrain(); // The drain was cancelled or interrupted, but the process still stops.
    } else if (newPhase == Broker.Phase.ACTIVE && drainInterrupted) {
      // The leader refuses this if the drain was cancelled after this broker's last update.
      var _ =
          controller.submitCommand(
              new OperatorCommand.DrainBrokers(
                  List.of(brokerId), new Precondition(previousViewVersion, newBrokerEpoch)));
    }
  }

  /** Must follow each {@link #onPhase}, with whether any broker is ACTIVE in that update. */
  public void onFleetUpdate(boolean newHasActiveBroker) {
    hasActiveBroker = newHasActiveBroker;
    stopIfNoTarget();
  }

  /** When all brokers stop together, the last one's drain is refused, and it exits first. */
  private void stopIfNoTarget() {
    if (stopping && phase == Broker.Phase.DRAINING && !hasActiveBroker && refusal.complete(null)) {
      LOG.info("Stopping without completing the drain: no ACTIVE broker is left");
    }
  }

  private void requestDrain() {
    var _ =
        ConditionalSubmission.submitCommand(
                controller, new OperatorCommand.DrainBrokers(List.of(brokerId)))
            .thenAccept(
                result -> {
                  if (result.status() != CommandResult.Status.OK && stopping) {
                    LOG.info("Stopping without a drain: {}", result.message());
                    refusal.complete(null);
                  }
                });
  }
}
