package io.tidelog.metadata.model;

import io.tidelog.common.Address;
import org.jspecify.annotations.Nullable;

/**
 * One registration of a broker. Each new registration has a higher {@code brokerEpoch}.
 *
 * @param zone empty if unknown
 * @param partitionCapacity the number of partitions that its memory holds, or 0 if unknown
 * @param degradation null for a healthy broker
 */
public record Broker(
    int brokerId,
    long brokerEpoch,
    String hostId,
    Address kafkaAddress,
    Address rpcAddress,
    Phase phase,
    String zone,
    int partitionCapacity,
    @Nullable Degradation degradation,
    BrokerConfiguration configuration) {
  public static final int NO_BROKER = -1;

  /** The life cycle of a registration. */
  public enum Phase {
    ACTIVE,
    /** Serves, but receives no partition. */
    DRAINING,
    /** Holds no WAL and has been replaced as a standby; the process may exit. */
    DRAINED,
    /** Declared failed. Its WALs are revoked, and the process must register again. */
    FENCED
  }

  /** Creates a healthy broker of unknown zone and capacity. */
  public Broker(
      int brokerId,
      long brokerEpoch,
      String hostId,
      Address kafkaAddress,
      Address rpcAddress,
      Phase phase) {
    this(
        brokerId,
        brokerEpoch,
        hostId,
        kafkaAddress,
        rpcAddress,
        phase,
        "",
        0,
        null,
        BrokerConfiguration.EMPTY);
  }

  /** Returns whether the phase is ACTIVE or DRAINING. */
  public boolean isRunning() {
    return phase == Phase.ACTIVE || phase == Phase.DRAINING;
  }

  public int getMaxPartitionCount() {
    return partitionCapacity > 0 ? partitionCapacity : Integer.MAX_VALUE;
  }

  /** Returns the share of a healthy broker's load that this broker should have, from 0 to 1. */
  public double getWeight() {
    return degradation == null ? 1 : degradation.weightPercent() / 100.0;
  }

  public boolean isEvacuated() {
    return degradation != null && degradation.weightPercent() == 0;
  }

  /** Returns whether the broker is ACTIVE and not evacuated. */
  public boolean acceptsLoad() {
    return phase == Phase.ACTIVE && !isEvacuated();
  }

  /** Returns the zone as Kafka's rack, which is null if unknown. */
  public @Nullable String getRack() {
    return zone.isEmpty() ? null : zone;
  }

  public Broker withPhase(Phase newPhase) {
    return new Broker(
        brokerId,
        brokerEpoch,
        hostId,
        kafkaAddress,
        rpcAddress,
        newPhase,
        zone,
        partitionCapacity,
        degradation,
        configuration);
  }

  public Broker withDegradation(@Nullable Degradation newDegradation) {
    return new Broker(
        brokerId,
        brokerEpoch,
        hostId,
        kafkaAddress,
        rpcAddress,
        phase,
        zone,
        partitionCapacity,
        newDegradation,
        configuration);
  }
}
