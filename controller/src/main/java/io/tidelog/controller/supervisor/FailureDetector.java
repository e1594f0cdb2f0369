package io.tidelog.controller.supervisor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.state.FleetTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences a broker whose connection closed or whose heartbeats stopped, once another broker cannot
 * reach it either, or after the session timeout unless most brokers are silent. A wrong decision
 * costs only time. Confined to the supervisor's scheduler.
 */
final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
  private static final long PROBE_INTERVAL_MS = 400;

  /**
   * A probe that fails within this time was refused, since a standby waits 300 ms for an answer.
   */
  private static final long MAX_REFUSAL_MS = 250;

  /** A live broker contacts a new leader within this time, and then needs no probe. */
  private static final long FIRST_CONTACT_MS = 50;

  private static final int PROBER_COUNT = 2;

  /** A new leader may probe every broker at once, so no probe lists all others. */
  private static final int MAX_CANDIDATE_COUNT = 32;

  private static final long MAX_RECONCILIATION_GAP_MS = 500;

  /** How long a FENCED or DRAINED broker stays listed after its last heartbeat. */
  private static final long RETENTION_MS = 300_000;

  /** In session timeouts: how long a silent majority stays unfenced while other brokers respond. */
  private static final int MAX_SUSPENSION_TIMEOUT_COUNT = 12;

  private static final class Session {
    long lastContactMs;
    long nextProbeMs = Long.MIN_VALUE;

    /** When a standby last failed to reach it although it was responsive. */
    long failedCheckMs = Long.MIN_VALUE;

    long contactCount;
    int probeCount;
    boolean disconnected;
  }

  private final LeaderContext context;
  private final BrokerProber prober;
  private final long suspicionTimeoutMs;
  private final long sessionTimeoutMs;
  private final Map<Long, Session> sessionsByBrokerEpoch = new HashMap<>();
  private long lastReconciliationMs;

  /** The last time at which no broker or at least half of the brokers responded. */
  private long suspensionStartMs;

  /** No broker is fenced for its session timeout before this time. */
  private long suspensionEndMs;

  FailureDetector(LeaderContext context, BrokerProber prober) {
    this.context = context;
    this.prober = prober;
    suspicionTimeoutMs = context.settings.getValue(SupervisorSettings.SUSPICION_TIMEOUT_MS);
    sessionTimeoutMs = context.settings.getValue(SupervisorSettings.SESSION_TIMEOUT_MS);
    lastReconciliationMs = context.getTimeMs();
    suspensionStartMs = lastReconciliationMs;
    suspensionEndMs = lastReconciliationMs;
  }

  /** Records a heartbeat or a registration. */
  void recordContact(Broker broker, long timeMs) {
    if (!isResponsive(broker)) {
      context.requestReconciliation();
    }
    Session session = getSession(broker);
    session.lastContactMs = Math.max(session.lastContactMs, timeMs);
    session.contactCount++;
    session.disconnected = false;
  }

  void recordDisconnection(Broker broker) {
    Session session = getSession(broker);
    session.disconnected = true;
    session.nextProbeMs = Long.MIN_VALUE;
    context.requestReconciliation();
  }

  /** Returns whether the broker is running, has contacted this leader and is not suspected. */
  boolean isResponsive(@Nullable Broker broker) {
    if (broker == null || !broker.isRunning()) {
      return false;
    }
    Session session = getSession(broker);
    return session.contactCount > 0 && !isSuspected(session);
  }

  /** Returns whether a running broker is suspected, or would be without another heartbeat. */
  boolean maySuspectWithin(long durationMs) {
    long minContactMs = context.getTimeMs() + durationMs - suspicionTimeoutMs;
    for (Broker broker : context.getFleet().getBrokers()) {
      if (broker.isRunning()
          && (!isResponsive(broker) || getSession(broker).lastContactMs < minContactMs)) {
        return true;
      }
    }
    return false;
  }

  boolean isHolderResponsive(Wal wal) {
    return isResponsive(context.getFleet().findBroker(wal.holderBrokerId()));
  }

  /** Returns whether a running broker has exceeded its session timeout. */
  boolean isSessionExpired(Broker broker) {
    return broker.isRunning()
        && context.getTimeMs() - getSession(broker).lastContactMs > sessionTimeoutMs;
  }

  void reconcileSessions() {
    long nowMs = context.getTimeMs();
    long gapMs = nowMs - lastReconciliationMs;
    lastReconciliationMs = nowMs;
    updateSuspension(nowMs);
    // An outage of all brokers removes none, or the first to restart would set the topic defaults.
    boolean removalAllowed = context.getFleet().getBrokers().stream().anyMatch(this::isResponsive);
    Set<Long> brokerEpochs = new HashSet<>();
    for (Broker broker : context.getFleet().getBrokers()) {
      brokerEpochs.add(broker.brokerEpoch());
      Session session = getSession(broker);
      if (gapMs > MAX_RECONCILIATION_GAP_MS) {
        // The leader was paused for gapMs, which does not count toward heartbeatAgeMs.
        session.lastContactMs = Math.min(nowMs, session.lastContactMs + gapMs);
      }
      long heartbeatAgeMs = nowMs - session.lastContactMs;
      if (!broker.isRunning()) {
        if (removalAllowed && heartbeatAgeMs > RETENTION_MS && LargestFleet.ensureStored(context)) {
          context.submitCommand(
              new SupervisorCommand.RemoveBroker(broker.brokerId(), broker.brokerEpoch()));
        }
      } else if (heartbeatAgeMs > sessionTimeoutMs && nowMs >= suspensionEndMs) {
        fenceBroker(
            broker,
            "heartbeatAgeMs="
                + heartbeatAgeMs
                + " exceeds "
                + SupervisorSettings.SESSION_TIMEOUT_MS.key()
                + "="
                + sessionTimeoutMs);
      } else if (needsProbe(session) && nowMs >= session.nextProbeMs) {
        probeBroker(broker, session);
      }
    }
    sessionsByBrokerEpoch.keySet().retainAll(brokerEpochs);
  }

  /**
   * A silent majority suggests that the controllers are cut off, while the brokers keep serving.
   * After the cut, brokers reconnect at different times, so each gets another session timeout.
   */
  private void updateSuspension(long nowMs) {
    List<Broker> brokers =
        context.getFleet().getBrokers().stream().filter(Broker::isRunning).toList();
    long silentCount = brokers.stream().filter(broker -> isSuspected(getSession(broker))).count();
    boolean majoritySilent = silentCount > 1 && 2 * silentCount > brokers.size();
    if (!majoritySilent || silentCount == brokers.size()) {
      suspensionStartMs = nowMs;
    }
    if (majoritySilent
        && nowMs - suspensionStartMs < (MAX_SUSPENSION_TIMEOUT_COUNT - 1) * sessionTimeoutMs) {
      suspensionEndMs = nowMs + sessionTimeoutMs;
    }
  }

  /** A broker that ended together with the previous leader closes no connection to this one. */
  private boolean needsProbe(Session session) {
    return isSuspected(session)
        || (session.contactCount == 0
            && context.getTimeMs() - session.lastContactMs >= FIRST_CONTACT_MS);
  }

  private boolean isSuspected(Session session) {
    return session.disconnected || context.getTimeMs() - session.lastContactMs > suspicionTimeoutMs;
  }

  /** Asks the standbys first, and other brokers in rotation, since any of them may be dead too. */
  private void probeBroker(Broker suspect, Session session) {
    FleetTable fleet = context.getFleet();
    List<Broker> responsiveBrokers =
        Stream.concat(
                fleet.getHeldWals(suspect.brokerId()).stream()
                    .flatMap(wal -> fleet.getStandbys(wal).stream()),
                fleet.getBrokers().stream())
            .distinct()
            .filter(this::isResponsive)
            .limit(MAX_CANDIDATE_COUNT)
            .toList();
    // An evacuated broker may fail to reach a healthy one, so it is asked only if no other
    // responds.
    List<Broker> reliableBrokers =
        responsiveBrokers.stream().filter(broker -> !broker.isEvacuated()).toList();
    List<Broker> candidates = reliableBrokers.isEmpty() ? responsiveBrokers : reliableBrokers;
    if (candidates.isEmpty()) {
      return;
    }
    long probeTimeMs = context.getTimeMs();
    // Until half of the suspicion timeout, only a refused connection shows that a broker has ended.
    long timeoutProbeMs = session.lastContactMs + suspicionTimeoutMs / 2;
    boolean needsRefusal = !session.disconnected && probeTimeMs < timeoutProbeMs;
    session.nextProbeMs = needsRefusal ? timeoutProbeMs : probeTimeMs + PROBE_INTERVAL_MS;
    long contactCount = session.contactCount;
    for (int index = 0; index < Math.min(PROBER_COUNT, candidates.size()); index++) {
      Broker standby = candidates.get(session.probeCount++ % candidates.size());
      CompletableFuture<Boolean> pathCheck =
          session.disconnected
              ? completedFuture(true)
              : checkPath(standby, candidates.get(session.probeCount % candidates.size()));
      context.onCompletion(
          prober
              .probeBroker(standby, suspect)
              .thenCompose(reached -> reached ? completedFuture(false) : pathCheck),
          failed -> {
            if (failed
                && session.contactCount == contactCount
                && (!needsRefusal || context.getTimeMs() - probeTimeMs < MAX_REFUSAL_MS)) {
              fenceBroker(suspect, "brokerId=" + standby.brokerId() + " cannot reach it either");
            }
          },
          error -> {
            LOG.debug(
                "brokerId={} did not answer a probe: {}", standby.brokerId(), error.toString());
            // The standby may have ended together with the suspect.
            session.nextProbeMs = Math.min(session.nextProbeMs, probeTimeMs + FIRST_CONTACT_MS);
          });
    }
  }

  /**
   * Completes with whether the standby can reach a responsive broker in time. If not, its probes
   * prove nothing. Without a second responsive broker, the recent checks decide.
   */
  private CompletableFuture<Boolean> checkPath(Broker standby, Broker reference) {
    if (reference.equals(standby)) {
      return completedFuture(
          sessionsByBrokerEpoch.values().stream()
              .noneMatch(
                  session ->
                      session.failedCheckMs > context.getTimeMs() - sessionTimeoutMs
                          && session.lastContactMs > session.failedCheckMs));
    }
    CompletableFuture<Boolean> check = prober.probeBroker(standby, reference);
    Session referenceSession = getSession(reference);
    context.onCompletion(
        check,
        reached -> {
          if (!reached) {
            referenceSession.failedCheckMs = context.getTimeMs();
          }
        },
        _ -> {});
    return check;
  }

  private void fenceBroker(Broker broker, String reason) {
    var key = new SupervisorCommand.FenceBroker(broker.brokerId(), broker.brokerEpoch());
    Broker current = context.getFleet().findBroker(broker.brokerId());
    if (current != null
        && current.isRunning()
        && current.brokerEpoch() == broker.brokerEpoch()
        && !context.isPending(key)) {
      LOG.warn(
          "Fencing brokerId={}, brokerEpoch={}: {}",
          broker.brokerId(),
          broker.brokerEpoch(),
          reason);
      context.metrics.fencedBrokers.inc();
      context.submitCommand(
          key,
          new SupervisorCommand.FenceBroker(
              broker.brokerId(), broker.brokerEpoch(), areFollowersResponsive(broker)));
    }
  }

  private boolean areFollowersResponsive(Broker broker) {
    FleetTable fleet = context.getFleet();
    return fleet.getHeldWals(broker.brokerId()).stream()
        .flatMap(
            wal ->
                fleet.getStandbys(wal).stream()
                    .filter(standby -> standby.brokerEpoch() == wal.followerEpoch()))
        .allMatch(this::isResponsive);
  }

  /** A session starts when this leader first sees the broker. */
  private Session getSession(Broker broker) {
    return sessionsByBrokerEpoch.computeIfAbsent(
        broker.brokerEpoch(),
        _ -> {
          var session = new Session();
          session.lastContactMs = context.getTimeMs();
          return session;
        });
  }
}
