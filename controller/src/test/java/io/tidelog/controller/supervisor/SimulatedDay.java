package io.tidelog.controller.supervisor;

import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.PartitionLoad;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The timetable of {@code tidelog scenario --autoscale} on a {@link SimulatedFleet}: Zipf traffic
 * with Poisson noise, a provisioner that runs broker i while the desired count exceeds i, and
 * machines of which a changing part has steal time. Durations are simulated time.
 */
final class SimulatedDay {
  /** The measurements of one phase. Utilizations are relative to the broker's weighted share. */
  static final class PhaseResult {
    long moveCount;
    double movedBytesPerSecond;
    int saturatedBrokerSeconds;
    int overloadedBrokerSeconds;
    int weightChangeCount;
    int durationSeconds;
    double maxShareRatioSum;
    double maxBrokerRate;
    double finalCountDeviation;
    int finalBrokerCount;
    int desiredDecreaseCount;

    double getMeanMaxShareRatio() {
      return maxShareRatioSum / durationSeconds;
    }

    @Override
    public String toString() {
      return "moves=%d movedGBps=%.2f saturatedS=%d overloadedS=%d weightChanges=%d maxShare=%.2f maxMBps=%.0f countDeviation=%.2f brokers=%d decreases=%d"
          .formatted(
              moveCount,
              movedBytesPerSecond / 1e9,
              saturatedBrokerSeconds,
              overloadedBrokerSeconds,
              weightChangeCount,
              getMeanMaxShareRatio(),
              maxBrokerRate / 1e6,
              finalCountDeviation,
              finalBrokerCount,
              desiredDecreaseCount);
    }
  }

  /** The fraction of the machines that has steal time, and the mean duration of an episode. */
  enum SlowMachines {
    NONE(0, 1),
    TENTH(0.1, 30),
    THIRD(0.33, 180);

    final double fraction;
    final int meanSeconds;

    SlowMachines(double fraction, int meanSeconds) {
      this.fraction = fraction;
      this.meanSeconds = meanSeconds;
    }
  }

  enum Phase {
    TROUGH(60),
    GROWTH(220),
    PEAK(400),
    FAULTS(500),
    SHRINKING(660);

    final int endSecond;

    Phase(int endSecond) {
      this.endSecond = endSecond;
    }
  }

  private static final double BROKER_BYTES_PER_SECOND = 25e6;

  /** Record headers make the batches larger than the offered values. */
  private static final double BATCH_OVERHEAD_FACTOR = 1.05;

  private static final double LINK_BYTES_PER_SECOND = 60e6;
  private static final int RECORD_BYTES = 1024;

  final SimulatedFleet fleet;
  final int partitionCount;
  final Map<Phase, PhaseResult> resultsByPhase = new LinkedHashMap<>();

  private final int minBrokerCount;
  private final int maxBrokerCount;
  private final SlowMachines slowMachines;

  /** Separate from the fleet's, so that the machines do not depend on the plans. */
  private final SplittableRandom machineRandom;

  private final double[] popularityByTopicNumber;
  private final List<Long> partitionIds = new ArrayList<>();
  private final Map<Long, Integer> ownerIdsByPartitionId = new HashMap<>();
  private final int[] stealPercents;
  private final double[] utilizations;
  private final double[] weights;

  /** The second until which a machine starts its broker or has no power. */
  private final int[] unavailableEndSeconds;

  private double offeredRate;
  private boolean replaying;
  private int desiredCount;

  /** The full day has a {@code scale} of 3, which is 30 to 120 brokers, and 1,500 topics. */
  SimulatedDay(long seed, int scale, int topicCount, SlowMachines slowMachines) {
    this.slowMachines = slowMachines;
    minBrokerCount = 10 * scale;
    maxBrokerCount = 40 * scale;
    machineRandom = new SplittableRandom(~seed);
    fleet =
        new SimulatedFleet(
            seed,
            minBrokerCount,
            Map.of(
                FakeVolumeService.NODE_COUNT_KEY,
                String.valueOf(12 * scale),
                "wal.replicas",
                "1",
                "autoscale.broker.bytes.out.per.second",
                "400000000",
                "autoscale.broker.batches.per.second",
                "140000",
                "autoscale.down.delay.ms",
                "10000",
                "autoscale.min.brokers",
                String.valueOf(minBrokerCount),
                "autoscale.max.brokers",
                String.valueOf(maxBrokerCount)));
    WalRedundancyTest.finishUpgrade(fleet);
    IntStream.range(0, topicCount)
        .forEach(index -> partitionIds.addAll(fleet.createTopic(index % 3 == 2 ? 26 : 27)));
    partitionCount = partitionIds.size();
    // A smaller day takes ranks at intervals, so its hottest partitions still fit a broker.
    popularityByTopicNumber =
        IntStream.rangeClosed(0, topicCount)
            .mapToDouble(number -> 1 / (1 + (number - 0.5) * 3 / scale - 0.5))
            .toArray();
    double popularitySum = partitionIds.stream().mapToDouble(this::getPopularity).sum();
    Arrays.setAll(popularityByTopicNumber, index -> popularityByTopicNumber[index] / popularitySum);
    stealPercents = new int[maxBrokerCount];
    utilizations = new double[maxBrokerCount];
    weights = new double[maxBrokerCount];
    unavailableEndSeconds = new int[maxBrokerCount];
    if (slowMachines == SlowMachines.THIRD) {
      // Such long episodes would otherwise reach their fraction only late in the day.
      IntStream.range(0, 2 * slowMachines.meanSeconds * maxBrokerCount)
          .forEach(index -> updateStealTime(index % maxBrokerCount));
    }
    fleet.requestSizeBytes = 8_000;
    fleet.loadSampler = this::sampleLoad;
    fleet.writeLatencyMsByWal = wal -> utilizations[wal.holderBrokerId()] > 1 ? 800 : 5;
  }

  void runDay() {
    int second = 0;
    for (Phase phase : Phase.values()) {
      var result = new PhaseResult();
      resultsByPhase.put(phase, result);
      long previousMoveCount = fleet.committedMoveCount;
      for (; second < phase.endSecond; second++) {
        offeredRate = computeOfferedRate(second);
        replaying = second >= 260 && second < 310;
        injectFaults(second);
        provisionBrokers(second, result);
        updateMachines(result);
        fleet.scheduler.runFor(1_000);
      }
      result.moveCount = fleet.committedMoveCount - previousMoveCount;
    }
  }

  long getMoveCount() {
    return resultsByPhase.values().stream().mapToLong(result -> result.moveCount).sum();
  }

  @Override
  public String toString() {
    return resultsByPhase.entrySet().stream()
        .map(entry -> entry.getKey() + " " + entry.getValue())
        .collect(Collectors.joining("\n", "moveCount=" + getMoveCount() + "\n", ""));
  }

  /** The generators change their rate every 5 s. */
  private double computeOfferedRate(int second) {
    int stepSecond = second / 5 * 5;
    double rise = Math.clamp((stepSecond - 70) / 140.0, 0, 1);
    double fall = Math.clamp((stepSecond - 495) / 15.0, 0, 1);
    return BATCH_OVERHEAD_FACTOR
        * BROKER_BYTES_PER_SECOND
        * maxBrokerCount
        * Math.min(1, (stepSecond + 5) / 25.0)
        * Math.pow(0.2, 1 - rise + fall);
  }

  private void injectFaults(int second) {
    switch (second) {
      case 315 -> reassignPartitions(minBrokerCount);
      case 400 ->
          fleet.drainBrokers(
              IntStream.range(maxBrokerCount - maxBrokerCount / 6, maxBrokerCount)
                  .filter(this::isActive)
                  .boxed()
                  .toList());
      case 401 -> {
        fleet.getBroker(minBrokerCount).killProcess();
        reassignPartitions(Broker.NO_BROKER);
      }
      case 440 -> fleet.getBroker(minBrokerCount + 1).paused = true;
      case 460 -> fleet.getBroker(minBrokerCount + 1).paused = false;
      case 480 -> fleet.replaceLeader();
      default -> {}
    }
  }

  private void reassignPartitions(int brokerId) {
    Map<Long, Integer> brokerIds = new HashMap<>();
    int count = 3 * partitionCount / (2 * maxBrokerCount);
    partitionIds
        .subList(partitionCount - count, partitionCount)
        .forEach(id -> brokerIds.put(id, brokerId));
    fleet.submitCommand(new TopicCommand.ReassignPartitions(brokerIds));
  }

  private boolean isActive(int brokerId) {
    Broker broker = fleet.state.getFleet().findBroker(brokerId);
    return broker != null && broker.phase() == Broker.Phase.ACTIVE;
  }

  /** Each machine reads the desired count once a second, at its own time. */
  private void provisionBrokers(int second, PhaseResult result) {
    int previousCount = desiredCount;
    desiredCount = fleet.describeCluster().desiredBrokerCount();
    result.desiredDecreaseCount += desiredCount < previousCount ? 1 : 0;
    for (int index = 0; index < maxBrokerCount; index++) {
      int brokerId = index;
      int delayMs = machineRandom.nextInt(900);
      SimulatedBroker broker = fleet.getBroker(brokerId);
      if (brokerId >= desiredCount && isActive(brokerId)) {
        fleet.scheduler.scheduleMs(delayMs, () -> fleet.drainBrokers(List.of(brokerId)));
      } else if (brokerId < desiredCount
          && (broker == null || !broker.isRunning())
          && second >= unavailableEndSeconds[brokerId]
          && (second < 400 || second >= 435)) {
        unavailableEndSeconds[brokerId] = second + 10;
        fleet.scheduler.scheduleMs(5_000 + delayMs, () -> startBroker(brokerId));
      }
    }
  }

  private void startBroker(int brokerId) {
    fleet.startBroker(brokerId);
    SimulatedBroker broker = fleet.getBroker(brokerId);
    broker.warmingUp = true;
    fleet.scheduler.scheduleMs(15_000, () -> broker.warmingUp = false);
  }

  private void updateMachines(PhaseResult result) {
    var rates = new double[maxBrokerCount];
    var counts = new int[maxBrokerCount];
    for (Wal wal : fleet.state.getFleet().getWals()) {
      int brokerId = Math.max(0, wal.holderBrokerId());
      for (long partitionId : fleet.state.getPartitions().getOwnedIds(wal.walEpoch())) {
        double rate = offeredRate * getPopularity(partitionId);
        rates[brokerId] += rate;
        counts[brokerId]++;
        Integer previousId = ownerIdsByPartitionId.put(partitionId, brokerId);
        result.movedBytesPerSecond += previousId != null && previousId != brokerId ? rate : 0;
      }
    }
    for (int brokerId = 0; brokerId < maxBrokerCount; brokerId++) {
      updateStealTime(brokerId);
      // Capacity halves with each 12% of steal time.
      utilizations[brokerId] =
          rates[brokerId] / LINK_BYTES_PER_SECOND * Math.pow(2, stealPercents[brokerId] / 12.0);
      int noisePercent = machineRandom.nextInt(-6, 7);
      SimulatedBroker broker = fleet.getBroker(brokerId);
      if (broker != null) {
        boolean saturated = utilizations[brokerId] > 1;
        result.saturatedBrokerSeconds += saturated && broker.isReachable() ? 1 : 0;
        broker.stealPercent = Math.max(0, stealPercents[brokerId] + noisePercent);
        broker.handoffIntervalMs = saturated ? 1_000 : 200;
      }
    }
    measureBalance(rates, counts, result);
  }

  private void updateStealTime(int brokerId) {
    double sample = machineRandom.nextDouble() * slowMachines.meanSeconds;
    int percent = 10 + (int) Math.min(36, 12 * machineRandom.nextExponential());
    if (stealPercents[brokerId] > 0 && sample < 1) {
      stealPercents[brokerId] = 0;
    } else if (stealPercents[brokerId] == 0
        && sample < slowMachines.fraction / (1 - slowMachines.fraction)) {
      stealPercents[brokerId] = percent;
    }
  }

  private void measureBalance(double[] rates, int[] counts, PhaseResult result) {
    List<Broker> brokers =
        fleet.state.getFleet().getTargetWals().stream()
            .map(fleet.state.getFleet()::getHolder)
            .toList();
    double totalWeight = brokers.stream().mapToDouble(Broker::getWeight).sum();
    double maxShareRatio = 0;
    result.finalCountDeviation = 0;
    for (Broker broker : brokers) {
      int brokerId = broker.brokerId();
      boolean changed = weights[brokerId] != 0 && weights[brokerId] != broker.getWeight();
      result.weightChangeCount += changed ? 1 : 0;
      weights[brokerId] = broker.getWeight();
      result.maxBrokerRate = Math.max(result.maxBrokerRate, rates[brokerId]);
      double shareRatio = rates[brokerId] * totalWeight / offeredRate;
      result.overloadedBrokerSeconds += shareRatio > broker.getWeight() + 0.2 ? 1 : 0;
      if (broker.degradation() == null) {
        maxShareRatio = Math.max(maxShareRatio, shareRatio);
        result.finalCountDeviation =
            Math.max(
                result.finalCountDeviation,
                Math.abs((double) counts[brokerId] * brokers.size() / partitionCount - 1));
      }
    }
    result.maxShareRatioSum += maxShareRatio;
    result.durationSeconds++;
    result.finalBrokerCount = brokers.size();
  }

  private double getPopularity(long partitionId) {
    return popularityByTopicNumber[PartitionIds.getTopicNumber(partitionId)];
  }

  /** A report covers 2 s. Fourteen producers linger for 300 ms, and a batch holds 16 records. */
  private PartitionLoad sampleLoad(long partitionId) {
    double utilization = utilizations[ownerIdsByPartitionId.getOrDefault(partitionId, 0)];
    double meanRate =
        offeredRate * getPopularity(partitionId) / RECORD_BYTES / Math.max(1, utilization);
    double recordRate =
        Math.max(
            0,
            meanRate * fleet.random.nextDouble(0.9, 1.1)
                + Math.sqrt(meanRate / 2) * fleet.random.nextGaussian());
    double batchRate = Math.max(recordRate / 16, 47 * recordRate / (47 + recordRate));
    double readCount = 3 + (replaying ? fleet.random.nextDouble(1.5) : 0);
    return new PartitionLoad(
        partitionId,
        (long) (recordRate * RECORD_BYTES),
        (long) (recordRate * RECORD_BYTES * readCount),
        (long) Math.ceil(batchRate));
  }
}
