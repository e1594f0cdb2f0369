package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The fleet gives up at most a fifth of its weight, so that a healthy broker gains at most a
 * quarter. Beyond a sixth, only brokers that have had no relief lose weight. A small fleet may give
 * up a third of its weight, up to that of two brokers. Confined to the supervisor's scheduler.
 */
final class WeightBudget {
  private static final int FIRST_RELIEF_DIVISOR = 5;
  private static final int FURTHER_RELIEF_DIVISOR = 6;

  /** From this loss, a share and the balancer's tolerance of 5% add up to a quarter more. */
  private static final double REFILL_DIVISOR = 6.3;

  private static final long SHORTAGE_MS = 10_000;

  /** The time in which the refills that a shortage makes due are committed. */
  private static final long REFILL_DELAY_MS = 200;

  private final LeaderContext context;
  private final ToDoubleFunction<Broker> getWeight;
  private long demandStartMs = Long.MIN_VALUE;

  /** Until when a slow broker waits for the weight that others may no longer need to shed. */
  private long shortageEndMs = Long.MIN_VALUE;

  WeightBudget(LeaderContext context, ToDoubleFunction<Broker> getWeight) {
    this.context = context;
    this.getWeight = getWeight;
  }

  boolean allowsReduction(Broker broker, int weightPercent) {
    return isWithinLimit(
        broker,
        weightPercent,
        broker.degradation() == null ? FIRST_RELIEF_DIVISOR : FURTHER_RELIEF_DIVISOR);
  }

  /**
   * Near the limit, starts a shortage and returns true until its refills are committed, so that the
   * load goes to the refilled brokers.
   */
  boolean awaitsRefills(Broker broker, int weightPercent) {
    if (isWithinLimit(broker, weightPercent, REFILL_DIVISOR)) {
      return false;
    }
    long nowMs = context.getTimeMs();
    recordShortage();
    if (nowMs - SHORTAGE_MS >= demandStartMs) {
      demandStartMs = nowMs;
    }
    return hasUrgentDemand();
  }

  /** Returns whether a congested broker is waiting for the refills of others. */
  boolean hasUrgentDemand() {
    return context.getTimeMs() - REFILL_DELAY_MS < demandStartMs;
  }

  void recordShortage() {
    shortageEndMs = context.getTimeMs() + SHORTAGE_MS;
  }

  boolean hasShortage() {
    return context.getTimeMs() < shortageEndMs;
  }

  private boolean isWithinLimit(Broker broker, int weightPercent, double divisor) {
    List<Broker> brokers = context.getFleet().getActiveBrokers();
    double lostWeight = 1 - weightPercent / 100.0;
    for (Broker other : brokers) {
      if (other.brokerId() != broker.brokerId()) {
        lostWeight += 1 - getWeight.applyAsDouble(other);
      }
    }
    return lostWeight <= Math.max(brokers.size() / divisor, Math.clamp(brokers.size() / 3.0, 1, 2));
  }
}
