package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.FleetTable;

/**
 * Tells whether a timeout or a measurement may call for a decision within the next second. While
 * none does, the supervisor reconciles only once a second. Confined to the supervisor's scheduler.
 */
final class FleetActivity {
  /** Covers the arrival of clients after a move, and the confirmation of a symptom. */
  private static final long AFTER_EVENT_MS = 10_000;

  private final LeaderContext context;
  private final FailureDetector detector;
  private final VolumeManager volumeManager;
  private final VolumeDriver volumeDriver;
  private final MoveQueue moveQueue;
  private long changeEndMs;
  private long symptomEndMs;

  FleetActivity(
      LeaderContext context,
      FailureDetector detector,
      VolumeManager volumeManager,
      VolumeDriver volumeDriver,
      MoveQueue moveQueue) {
    this.context = context;
    this.detector = detector;
    this.volumeManager = volumeManager;
    this.volumeDriver = volumeDriver;
    this.moveQueue = moveQueue;
    recordChange();
  }

  /** Records a command or an event that the supervisor reacts to. */
  void recordChange() {
    changeEndMs = context.getTimeMs() + AFTER_EVENT_MS;
  }

  /** Records a report that may be the start of a symptom. */
  void recordSymptom() {
    symptomEndMs = context.getTimeMs() + AFTER_EVENT_MS;
  }

  /** Looks for work in progress. Must be called once a second. */
  void inspectFleet() {
    FleetTable fleet = context.getFleet();
    boolean settled = !volumeDriver.hasRequiredCalls() && moveQueue.isIdle();
    for (Wal wal : fleet.getWals()) {
      settled &= wal.phase() == Wal.Phase.OPEN && fleet.findSuccessor(wal) == null;
    }
    for (Broker broker : fleet.getBrokers()) {
      settled &=
          !broker.isRunning()
              || (broker.phase() == Broker.Phase.ACTIVE
                  && broker.degradation() == null
                  && fleet.findOpenWal(broker.brokerId()) != null);
    }
    if (!settled) {
      recordChange();
    }
  }

  /** Looks for faults that no message announces, and that may be due within {@code horizonMs}. */
  void inspectSilence(long horizonMs) {
    if (detector.maySuspectWithin(horizonMs)
        || volumeManager.getAvailabilityByServiceId().containsValue(false)) {
      recordChange();
    }
  }

  boolean isChanging() {
    return context.getTimeMs() < changeEndMs;
  }

  boolean mayHaveSymptoms() {
    return isChanging() || context.getTimeMs() < symptomEndMs;
  }
}
