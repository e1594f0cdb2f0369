package io.tidelog.controller.supervisor;

import io.tidelog.controller.supervisor.DegradationDetector.Sample;
import io.tidelog.controller.supervisor.DegradationDetector.Symptom;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.Degradation.Cause;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares each client host's paths to the brokers. While other hosts reach a broker, the fault may
 * be the hosts' own, so budgets limit the brokers that it evacuates. Confined to the supervisor's
 * scheduler.
 */
final class ClientPathDetector {
  /** Delays the confirmation for a minority, since single hosts often lose a few packets. */
  private static final long MINORITY_DELAY_MS = 500;

  /** The duration from which the failure of a path counts although its host has packet loss. */
  private static final long LOSSY_HOST_DELAY_MS = 15_000;

  /** Ends the wait for a host that has no reason to connect to the broker. */
  private static final long AWAITED_HOST_EXPIRY_MS = 900_000;

  private record ClientPath(int brokerId, int clientHash) {}

  /** What the latest reports say about one client host. */
  private static final class Host {
    final List<Integer> roundTripsMs = new ArrayList<>();
    int reporterCount;
    int unreachableCount;
    long contactTimeMs = Long.MIN_VALUE;
  }

  /** The hosts that could not reach a broker at its evacuation. None has reached it since. */
  private static final class AwaitedHosts {
    final Set<Integer> clientHashes;
    final long expiryMs;
    long arrivalDeadlineMs = Long.MAX_VALUE;

    AwaitedHosts(Set<Integer> clientHashes, long expiryMs) {
      this.clientHashes = clientHashes;
      this.expiryMs = expiryMs;
    }
  }

  private final LeaderContext context;
  private final Map<Integer, Host> hostsByHash = new HashMap<>();
  private final Map<Integer, CommonOutage> outagesByHash = new HashMap<>();
  private final Map<ClientPath, Long> failureTimeMsByPath = new HashMap<>();
  private final Map<Integer, AwaitedHosts> awaitedHostsByBrokerId = new HashMap<>();
  private final Set<ClientPath> unconfirmedPaths = new HashSet<>();
  private final ClientLossHistory lossHistory = new ClientLossHistory();
  private final EvacuationBudget majorityBudget = new EvacuationBudget();
  private final EvacuationBudget minorityBudget = new EvacuationBudget();

  ClientPathDetector(LeaderContext context) {
    this.context = context;
  }

  /** Must be called on every tick. */
  void updateHosts(List<Sample> samples) {
    long nowMs = context.getTimeMs();
    majorityBudget.releaseReservations(nowMs);
    minorityBudget.releaseReservations(nowMs);
    awaitedHostsByBrokerId.values().removeIf(awaited -> nowMs >= awaited.expiryMs);
    lossHistory.expireRecoveries(nowMs);
    hostsByHash.clear();
    unconfirmedPaths.clear();
    Set<ClientPath> failedPaths = new HashSet<>();
    for (Sample sample : samples) {
      BrokerHealth health = sample.report().health();
      int brokerId = sample.broker().brokerId();
      boolean allHostsUnreachable = areAllHostsUnreachable(health);
      for (int hash : listClientHashes(health)) {
        var path = new ClientPath(brokerId, hash);
        Host host = getHost(hash);
        host.reporterCount++;
        if (isUnreachable(health, hash)) {
          host.unreachableCount++;
          failedPaths.add(path);
          long failureTimeMs =
              failureTimeMsByPath.computeIfAbsent(path, _ -> sample.report().timeMs());
          if (nowMs - failureTimeMs < LOSSY_HOST_DELAY_MS
              && lossHistory.hasLossOnOtherPaths(brokerId, hash, allHostsUnreachable)) {
            unconfirmedPaths.add(path);
          }
        } else {
          if (failureTimeMsByPath.containsKey(path)) {
            lossHistory.recordRecovery(brokerId, hash, outagesByHash.containsKey(hash), nowMs);
          }
          long contactTimeMs =
              sample.report().timeMs() - health.contactAgeMsByClientHash().getOrDefault(hash, 0);
          host.contactTimeMs = Math.max(host.contactTimeMs, contactTimeMs);
        }
      }
      health
          .roundTripMsByClientHash()
          .forEach((hash, timeMs) -> getHost(hash).roundTripsMs.add(timeMs));
    }
    failureTimeMsByPath.keySet().retainAll(failedPaths);
    hostsByHash.forEach(
        (hash, host) -> {
          Collections.sort(host.roundTripsMs);
          if (host.unreachableCount > 1 && 2 * host.unreachableCount > host.reporterCount) {
            outagesByHash.computeIfAbsent(hash, _ -> new CommonOutage()).recordOutage(nowMs);
          }
        });
    outagesByHash.values().removeIf(outage -> !outage.isRecent(nowMs));
  }

  /** {@code minBaselineMs} is the round-trip time that the distance between brokers explains. */
  @Nullable Symptom findSymptom(Sample sample, int minBaselineMs) {
    int brokerId = sample.broker().brokerId();
    BrokerHealth health = sample.report().health();
    long reportTimeMs = sample.report().timeMs();
    int affectedCount = 0;
    int comparedCount = 0;
    int servedCount = 0;
    int unmeasuredCount = 0;
    long failureTimeMs = Long.MAX_VALUE;
    Set<Integer> hashes = listClientHashes(health);
    for (int hash : hashes) {
      List<Integer> timesMs = getHost(hash).roundTripsMs;
      Integer timeMs = health.roundTripMsByClientHash().get(hash);
      Long cutTimeMs = findCutTimeMs(brokerId, hash);
      if (cutTimeMs != null) {
        affectedCount++;
        comparedCount++;
        failureTimeMs = Math.min(failureTimeMs, cutTimeMs);
      } else if (timeMs == null) {
        unmeasuredCount++;
      } else if (!isUnreachable(health, hash)) {
        boolean slow = false;
        if (timesMs.size() > 1) {
          comparedCount++;
          slow =
              DegradationDetector.isSlowPath(
                  timeMs, Math.max(minBaselineMs, timesMs.get((timesMs.size() - 1) / 2)));
        }
        affectedCount += slow ? 1 : 0;
        servedCount += slow ? 0 : 1;
      }
    }
    if (comparedCount == 0 && isWholeSampleCut(brokerId, health)) {
      affectedCount = hashes.size();
    }
    boolean hostOverdue = isAwaitedHostOverdue(sample);
    if (2 * affectedCount > comparedCount) {
      // An answer to a probe rules out a cut from all hosts, but not a congested link.
      boolean partial =
          servedCount > 0
              || (unmeasuredCount > 0 && failureTimeMs != Long.MAX_VALUE)
              || comparedCount == 0
              || (hashes.size() >= BrokerHealth.MAX_CLIENT_HOST_COUNT
                  && health.requestsPerSecond() > 0);
      int maxBrokerCount = Math.max(1, context.getFleet().getActiveBrokers().size() / 3);
      if (!partial || majorityBudget.reserveBroker(brokerId, maxBrokerCount)) {
        // The timeouts of an unreachable host cover most of its first report's window.
        long startTimeMs =
            Math.min(reportTimeMs, failureTimeMs - DegradationDetector.REPORT_WINDOW_MS);
        return new Symptom(Cause.CLIENT_NETWORK, startTimeMs, reportTimeMs, partial);
      }
    } else if ((hostOverdue || failureTimeMs != Long.MAX_VALUE)
        && minorityBudget.reserveBroker(brokerId, 1)) {
      long startTimeMs =
          hostOverdue
              ? reportTimeMs - MissingTrafficDetector.TRIAL_TIMEOUT_MS
              : failureTimeMs + MINORITY_DELAY_MS;
      return new Symptom(Cause.CLIENT_NETWORK, startTimeMs, reportTimeMs, true);
    }
    return null;
  }

  /** Must be called when a broker is evacuated for CLIENT_NETWORK. */
  void recordEvacuation(int brokerId) {
    long nowMs = context.getTimeMs();
    majorityBudget.recordEvacuation(brokerId, nowMs);
    minorityBudget.recordEvacuation(brokerId, nowMs);
    Set<Integer> hashes =
        hostsByHash.keySet().stream()
            .filter(hash -> findCutTimeMs(brokerId, hash) != null)
            .collect(Collectors.toSet());
    if (!hashes.isEmpty()) {
      awaitedHostsByBrokerId.put(
          brokerId, new AwaitedHosts(hashes, nowMs + AWAITED_HOST_EXPIRY_MS));
    }
  }

  /** Returns the ids of the brokers that have been cut from a host since {@code maxCutTimeMs}. */
  List<Integer> listBrokersWithCuts(long maxCutTimeMs) {
    return failureTimeMsByPath.keySet().stream()
        .filter(
            path -> {
              Long cutTimeMs = findCutTimeMs(path.brokerId(), path.clientHash());
              return cutTimeMs != null && cutTimeMs <= maxCutTimeMs;
            })
        .map(ClientPath::brokerId)
        .distinct()
        .sorted()
        .toList();
  }

  boolean hasAwaitedHosts(int brokerId) {
    return awaitedHostsByBrokerId.containsKey(brokerId);
  }

  /** Returns whether the broker reports client hosts, and reaches none of them. */
  static boolean areAllHostsUnreachable(BrokerHealth health) {
    Set<Integer> hashes = listClientHashes(health);
    return !hashes.isEmpty() && hashes.stream().allMatch(hash -> isUnreachable(health, hash));
  }

  /**
   * Returns since when the broker has reported the host as unreachable, or null unless another
   * broker has had contact since. Brokers notice the failure of the host itself at different times.
   */
  private @Nullable Long findCutTimeMs(int brokerId, int hash) {
    var path = new ClientPath(brokerId, hash);
    Long failureTimeMs = failureTimeMsByPath.get(path);
    return failureTimeMs != null
            && !unconfirmedPaths.contains(path)
            && !outagesByHash.containsKey(hash)
            && getHost(hash).contactTimeMs >= failureTimeMs
        ? failureTimeMs
        : null;
  }

  /**
   * Returns whether a full sample is unreachable, and another broker has had contact with any host
   * since. Hosts that no other broker reports can displace all others from a sample.
   */
  private boolean isWholeSampleCut(int brokerId, BrokerHealth health) {
    Set<Integer> hashes = listClientHashes(health);
    if (hashes.size() < BrokerHealth.MAX_CLIENT_HOST_COUNT
        || !areAllHostsUnreachable(health)
        || hashes.stream().anyMatch(hash -> getHost(hash).reporterCount > 1)) {
      return false;
    }
    long failureTimeMs =
        hashes.stream()
            .mapToLong(
                hash ->
                    failureTimeMsByPath.getOrDefault(
                        new ClientPath(brokerId, hash), Long.MAX_VALUE))
            .max()
            .orElseThrow();
    return hostsByHash.values().stream().anyMatch(host -> host.contactTimeMs >= failureTimeMs);
  }

  /** A host that has traffic with most other brokers is expected on a refilled one too. */
  private boolean isAwaitedHostOverdue(Sample sample) {
    AwaitedHosts awaited = awaitedHostsByBrokerId.get(sample.broker().brokerId());
    if (awaited == null) {
      return false;
    }
    BrokerHealth health = sample.report().health();
    if (sample.wal() != null
        && listClientHashes(health).stream()
            .anyMatch(
                hash -> awaited.clientHashes.contains(hash) && !isUnreachable(health, hash))) {
      awaitedHostsByBrokerId.remove(sample.broker().brokerId());
      return false;
    }
    List<Host> hosts = awaited.clientHashes.stream().map(this::getHost).toList();
    if (sample.wal() == null
        || context.getOwnedCount(sample.wal()) == 0
        || hosts.stream().allMatch(host -> host.reporterCount == host.unreachableCount)) {
      awaited.arrivalDeadlineMs = Long.MAX_VALUE;
      return false;
    }
    int otherBrokerCount = context.getFleet().getTargetWals().size() - 1;
    if (hosts.stream()
        .anyMatch(
            host -> 2 * (host.roundTripsMs.size() - host.unreachableCount) > otherBrokerCount)) {
      awaited.arrivalDeadlineMs =
          Math.min(
              awaited.arrivalDeadlineMs,
              context.getTimeMs() + MissingTrafficDetector.TRIAL_TIMEOUT_MS);
    }
    return sample.report().timeMs() > awaited.arrivalDeadlineMs;
  }

  private Host getHost(int hash) {
    return hostsByHash.computeIfAbsent(hash, _ -> new Host());
  }

  private static Set<Integer> listClientHashes(BrokerHealth health) {
    Set<Integer> hashes = new HashSet<>(health.roundTripMsByClientHash().keySet());
    hashes.addAll(health.contactAgeMsByClientHash().keySet());
    return hashes;
  }

  private static boolean isUnreachable(BrokerHealth health, int hash) {
    return health.roundTripMsByClientHash().getOrDefault(hash, 0) == BrokerHealth.MAX_ROUND_TRIP_MS;
  }
}
