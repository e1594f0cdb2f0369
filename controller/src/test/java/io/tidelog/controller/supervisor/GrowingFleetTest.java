package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Wal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The offered traffic rises fivefold while the autoscaler's brokers join one by one. A saturated
 * broker accepts only part of its traffic, hands off slowly and misses heartbeats. Durations are
 * simulated time.
 */
class GrowingFleetTest {
  private static final int SCALE = Integer.getInteger("growth.scale", 1);
  private static final int MIN_BROKER_COUNT = 10 * SCALE;
  private static final int MAX_BROKER_COUNT = 40 * SCALE;
  private static final int TOPIC_COUNT = 150 * SCALE * SCALE;
  private static final int TOPIC_PARTITION_COUNT = 28;
  private static final double PEAK_BYTES_PER_SECOND = 25e6 * MAX_BROKER_COUNT;
  private static final double LINK_BYTES_PER_SECOND = 45e6;
  private static final int RAMP_SECONDS = 140;

  private final SimulatedFleet fleet =
      new SimulatedFleet(
          1,
          MIN_BROKER_COUNT,
          Map.of(
              FakeVolumeService.NODE_COUNT_KEY,
              String.valueOf(12 * SCALE),
              "wal.replicas",
              "1",
              "autoscale.broker.bytes.in.per.second",
              "25000000",
              "autoscale.min.brokers",
              String.valueOf(MIN_BROKER_COUNT),
              "autoscale.max.brokers",
              String.valueOf(MAX_BROKER_COUNT)));
  private final double popularitySum =
      IntStream.rangeClosed(1, TOPIC_COUNT).mapToDouble(rank -> 1.0 / rank).sum();
  private final Map<Long, Double> acceptedRateByPartitionId = new HashMap<>();

  private boolean reportsStealTime;

  @BeforeEach
  void createTopics() {
    WalRedundancyTest.finishUpgrade(fleet);
    IntStream.range(0, TOPIC_COUNT).forEach(_ -> fleet.createTopic(TOPIC_PARTITION_COUNT));
    fleet.bytesPerSecondByPartitionId = id -> acceptedRateByPartitionId.getOrDefault(id, 0.0);
  }

  @Test
  void acceptsNearlyAllTrafficSoonAfterItsPeak() {
    int brokerCount = MIN_BROKER_COUNT;
    double peakFractionSum = 0;
    for (int second = -40; second < RAMP_SECONDS + 60; second++) {
      double offeredRate =
          PEAK_BYTES_PER_SECOND * (0.2 + 0.8 * Math.clamp((double) second / RAMP_SECONDS, 0, 1));
      double acceptedFraction = offerTraffic(offeredRate);
      peakFractionSum += second >= RAMP_SECONDS + 30 ? acceptedFraction : 0;
      if (second % (3 / SCALE) == 0
          && !fleet.provisionerCalls.isEmpty()
          && fleet.provisionerCalls.getLast() > brokerCount) {
        fleet.startBroker(brokerCount++);
      }
      fleet.scheduler.runFor(1_000);
    }

    String result =
        "acceptedFraction=%.3f, brokerCount=%d, moveCount=%d"
            .formatted(peakFractionSum / 30, brokerCount, fleet.committedMoveCount);
    assertTrue(peakFractionSum / 30 > 0.98, result);
    assertTrue(fleet.committedMoveCount < 4L * TOPIC_COUNT * TOPIC_PARTITION_COUNT, result);
  }

  /** Brokers start in parallel. Each registers after 6 s, and warms up for another 15 s. */
  @Test
  void keepsUpWithAnExponentialRiseAlthoughBrokersStartSlowly() {
    reportsStealTime = true;
    int brokerCount = MIN_BROKER_COUNT;
    int saturatedSeconds = 0;
    double maxBrokerRate = 0;
    for (int second = -40; second < RAMP_SECONDS + 30; second++) {
      double offeredRate =
          PEAK_BYTES_PER_SECOND
              * Math.pow(0.2, 1 - Math.clamp((double) second / RAMP_SECONDS, 0, 1));
      saturatedSeconds += offerTraffic(offeredRate) < 0.999 ? 1 : 0;
      long servingCount =
          fleet.getRunningBrokers().stream()
              .filter(broker -> fleet.getPartitionCount(broker.brokerId) > 0)
              .count();
      maxBrokerRate = Math.max(maxBrokerRate, offeredRate / servingCount);
      while (brokerCount < fleet.describeCluster().desiredBrokerCount()) {
        startBrokerSlowly(brokerCount++);
      }
      fleet.scheduler.runFor(1_000);
    }

    String result =
        "maxBrokerRate=%.0f, saturatedSeconds=%d, moveCount=%d"
            .formatted(maxBrokerRate, saturatedSeconds, fleet.committedMoveCount);
    assertTrue(maxBrokerRate < 31e6, result);
    assertTrue(saturatedSeconds < 10, result);
  }

  private void startBrokerSlowly(int brokerId) {
    fleet.scheduler.scheduleMs(
        6_000,
        () -> {
          fleet.startBroker(brokerId);
          fleet.getBroker(brokerId).warmingUp = true;
          fleet.scheduler.scheduleMs(15_000, () -> fleet.getBroker(brokerId).warmingUp = false);
        });
  }

  /** Sets the rates and latencies of the next second, and returns the accepted fraction. */
  private double offerTraffic(double offeredRate) {
    Map<Long, Integer> ownerIds = new HashMap<>();
    var utilizations = new double[MAX_BROKER_COUNT];
    for (Wal wal : fleet.state.getFleet().getWals()) {
      for (long partitionId : fleet.state.getPartitions().getOwnedIds(wal.walEpoch())) {
        int brokerId = Math.max(0, wal.holderBrokerId());
        ownerIds.put(partitionId, brokerId);
        // Every tenth machine has half the capacity.
        double linkRate = LINK_BYTES_PER_SECOND / (brokerId % 10 == 3 ? 2 : 1);
        utilizations[brokerId] += offeredRate * getPopularity(partitionId) / linkRate;
      }
    }
    // A producer's buffer is shared, so its slowest broker also limits its traffic to the others.
    double commonFraction = 1 / Math.sqrt(Math.max(1, Arrays.stream(utilizations).max().orElse(1)));
    ownerIds.forEach(
        (partitionId, brokerId) ->
            acceptedRateByPartitionId.put(
                partitionId,
                offeredRate
                    * getPopularity(partitionId)
                    * Math.min(commonFraction, 1 / utilizations[brokerId])));
    fleet.writeLatencyMsByWal = wal -> utilizations[wal.holderBrokerId()] > 1 ? 800 : 5;
    for (SimulatedBroker broker : fleet.getRunningBrokers()) {
      boolean saturated = utilizations[broker.brokerId] > 1;
      broker.stealPercent = reportsStealTime && broker.brokerId % 10 == 3 ? 20 : 0;
      broker.handoffIntervalMs = saturated ? 1_000 : 300;
      broker.cutOffFromController = saturated && fleet.random.nextInt(10) == 0;
    }
    return acceptedRateByPartitionId.values().stream().mapToDouble(rate -> rate).sum()
        / offeredRate;
  }

  private double getPopularity(long partitionId) {
    return 1 / (popularitySum * TOPIC_PARTITION_COUNT * PartitionIds.getTopicNumber(partitionId));
  }
}
