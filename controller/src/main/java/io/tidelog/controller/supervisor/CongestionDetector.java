package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.model.WriteDelay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the brokers whose writes or threads wait far longer than the others', from the {@link
 * WriteDelay} of every heartbeat. A load report comes only once a second, and has only the requests
 * that have completed. See journal/decisions/congestion-relief.md. Confined to the supervisor's
 * scheduler.
 */
final class CongestionDetector {
  /** From this delay, librdkafka's five requests in flight no longer keep up with its batches. */
  private static final int CONGESTED_DELAY_MS = 250;

  private static final int SEVERE_DELAY_MS = 500;

  /** A congested broker's delay is at least this multiple of that of most others. */
  private static final int SLOWDOWN_FACTOR = 4;

  /** A broker whose smoothed delay exceeds twice the median by this has no spare capacity. */
  private static final int SLOW_MARGIN_MS = 50;

  /** A thread that waits this much is hardly ever idle, so requests queue in its sockets. */
  private static final int STARVED_WAIT_PERCENT = 75;

  /** From this wait, a heartbeat counts toward starvation. */
  private static final int HIGH_WAIT_PERCENT = 50;

  /** The most that a broker may wait to which a starved one is compared. */
  private static final int LOW_WAIT_PERCENT = 40;

  /** From this utilization, the log's thread waits for the broker's own threads. */
  private static final int BUSY_CPU_PERCENT = 50;

  /** The number of comparable brokers that must not wait, unless the delay confirms starvation. */
  private static final int MIN_COMPARED_COUNT = 3;

  private static final int SMOOTHING_HEARTBEAT_COUNT = 5;

  /** An older measurement says nothing about the present. */
  private static final long MAX_AGE_MS = 1_000;

  /** The consecutive heartbeats, up to the latest, that meet a condition. */
  private static final class Streak {
    private int heartbeatCount;
    private long startTimeMs;
    private long endTimeMs;
    private long waitPercentSum;

    void addHeartbeat(boolean matches, int waitPercent, long timeMs) {
      heartbeatCount = matches ? heartbeatCount + 1 : 0;
      waitPercentSum = matches ? waitPercentSum + waitPercent : 0;
      startTimeMs = heartbeatCount == 1 ? timeMs : startTimeMs;
      endTimeMs = timeMs;
    }

    boolean hasLasted(long durationMs) {
      return heartbeatCount > 0 && endTimeMs - startTimeMs >= durationMs;
    }

    boolean hasMeanWait(int minPercent) {
      return waitPercentSum >= (long) minPercent * heartbeatCount;
    }
  }

  private static final class History {
    final Streak congestion = new Streak();
    final Streak severeCongestion = new Streak();
    final Streak contention = new Streak();
    long timeMs;
    int delayMs;
    int waitPercent;
    double smoothedDelayMs;
    double smoothedWaitPercent;
  }

  private final LeaderContext context;
  private final LoadTracker loads;
  private final Map<Long, History> historiesByBrokerEpoch = new HashMap<>();

  /** Spans three heartbeats by default, so that one pause of a machine moves nothing. */
  private final long confirmationMs;

  private final long severeConfirmationMs;
  private double medianDelayMs;
  private double medianWaitPercent;

  CongestionDetector(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
    long suspicionTimeoutMs = context.settings.getValue(SupervisorSettings.SUSPICION_TIMEOUT_MS);
    confirmationMs = suspicionTimeoutMs / 3;
    severeConfirmationMs = 5 * suspicionTimeoutMs / 2;
  }

  /** Returns false if {@code delay} cannot lead to a decision. Thread-safe. */
  static boolean mayShowCongestion(@Nullable WriteDelay delay) {
    return delay != null
        && (delay.delayMs() >= CONGESTED_DELAY_MS || getWaitPercent(delay) >= HIGH_WAIT_PERCENT);
  }

  void recordDelay(Broker broker, @Nullable WriteDelay delay, long timeMs) {
    if (delay == null) {
      historiesByBrokerEpoch.remove(broker.brokerEpoch());
      return;
    }
    History history =
        historiesByBrokerEpoch.computeIfAbsent(broker.brokerEpoch(), _ -> new History());
    int delayMs = delay.delayMs();
    int waitPercent = getWaitPercent(delay);
    history.timeMs = timeMs;
    history.delayMs = delayMs;
    history.waitPercent = waitPercent;
    history.smoothedDelayMs += (delayMs - history.smoothedDelayMs) / SMOOTHING_HEARTBEAT_COUNT;
    history.smoothedWaitPercent +=
        (waitPercent - history.smoothedWaitPercent) / SMOOTHING_HEARTBEAT_COUNT;
    history.congestion.addHeartbeat(delayMs >= CONGESTED_DELAY_MS, waitPercent, timeMs);
    history.severeCongestion.addHeartbeat(delayMs >= SEVERE_DELAY_MS, waitPercent, timeMs);
    history.contention.addHeartbeat(waitPercent >= HIGH_WAIT_PERCENT, waitPercent, timeMs);
  }

  /** Must be called on every tick, before the queries. */
  void updateObservations() {
    historiesByBrokerEpoch
        .values()
        .removeIf(history -> context.getTimeMs() - history.timeMs > MAX_AGE_MS);
    medianDelayMs = computeMedian(history -> history.smoothedDelayMs);
    medianWaitPercent = computeMedian(history -> history.smoothedWaitPercent);
  }

  /** Returns whether the broker's delay persists, while most other brokers are known to be fast. */
  boolean isCongested(Broker broker) {
    return matchesHistory(
        broker,
        history ->
            history.congestion.hasLasted(confirmationMs)
                && areOthersFast(broker, history.delayMs / SLOWDOWN_FACTOR));
  }

  boolean hasSevereDelay(Broker broker) {
    return matchesHistory(broker, history -> history.delayMs >= SEVERE_DELAY_MS);
  }

  boolean hasLastingSevereDelay(Broker broker) {
    return matchesHistory(
        broker, history -> history.severeCongestion.hasLasted(severeConfirmationMs));
  }

  /**
   * Returns whether other processes have the cores of the WAL's writer, unlike those of most
   * brokers, and of some with as much load. Its delay may still be low.
   */
  boolean isStarved(Wal wal) {
    Broker writer = context.getFleet().getHolder(wal);
    if (!matchesHistory(
        writer,
        history ->
            history.contention.hasLasted(confirmationMs)
                && history.contention.hasMeanWait(STARVED_WAIT_PERCENT))) {
      return false;
    }
    List<Wal> others = listOtherWals(writer);
    List<Wal> unaffected = others.stream().filter(this::hasAvailableCore).toList();
    double minUtilization = DegradationDetector.MIN_COMPARABLE_LOAD * loads.getUtilization(wal);
    return 2 * unaffected.size() > others.size()
        && unaffected.stream()
                .filter(other -> loads.getUtilization(other) >= minUtilization)
                .count()
            >= MIN_COMPARED_COUNT;
  }

  /** Returns whether the heartbeats of about the last second show a broker near its limit. */
  boolean isSlow(Broker broker) {
    return matchesHistory(
        broker,
        history ->
            history.smoothedDelayMs > 2 * medianDelayMs + SLOW_MARGIN_MS
                || history.smoothedWaitPercent > Math.max(2 * medianWaitPercent, LOW_WAIT_PERCENT));
  }

  /** Requires most of those with traffic, and a third of all, since new brokers have none. */
  private boolean areOthersFast(Broker broker, int maxDelayMs) {
    List<Wal> others = listOtherWals(broker);
    long fastCount = others.stream().filter(wal -> isWriterFast(wal, maxDelayMs)).count();
    return 2 * fastCount > others.stream().filter(this::isMeasured).count()
        && 3 * fastCount >= others.size();
  }

  private boolean isMeasured(Wal wal) {
    return matchesHistory(context.getFleet().getHolder(wal), _ -> true);
  }

  private boolean hasAvailableCore(Wal wal) {
    return isWriterFast(wal, CONGESTED_DELAY_MS)
        && matchesHistory(
            context.getFleet().getHolder(wal),
            history ->
                Math.max(history.waitPercent, history.smoothedWaitPercent) <= LOW_WAIT_PERCENT);
  }

  private boolean isWriterFast(Wal wal, int maxDelayMs) {
    int limitMs = Math.min(maxDelayMs, CONGESTED_DELAY_MS / 2);
    return matchesHistory(
        context.getFleet().getHolder(wal),
        history -> Math.max(history.delayMs, history.smoothedDelayMs) <= limitMs);
  }

  private List<Wal> listOtherWals(Broker broker) {
    return context.getFleet().getTargetWals().stream()
        .filter(wal -> wal.holderBrokerId() != broker.brokerId())
        .toList();
  }

  private double computeMedian(ToDoubleFunction<History> getValue) {
    double[] values =
        historiesByBrokerEpoch.values().stream().mapToDouble(getValue).sorted().toArray();
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }

  private boolean matchesHistory(Broker broker, Predicate<History> condition) {
    History history = historiesByBrokerEpoch.get(broker.brokerEpoch());
    return history != null && condition.test(history);
  }

  /** Returns the wait for a core that is known to be due to other processes. */
  private static int getWaitPercent(WriteDelay delay) {
    Integer waitPercent = delay.cpuWaitPercent();
    return waitPercent == null || delay.cpuPercent() >= BUSY_CPU_PERCENT ? 0 : waitPercent;
  }
}
