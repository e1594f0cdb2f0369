package io.tidelog.metadata.model;

import io.tidelog.common.Address;

/** One registration of a broker. Each new registration has a higher {@code brokerEpoch}. */
public record Broker(
    int brokerId,
    long brokerEpoch,
    String hostId,
    Address kafkaAddress,
    Address rpcAddress,
    Phase phase) {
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

  /** Returns whether the phase is ACTIVE or DRAINING. */
  public boolean isRunning() {
    return phase == Phase.ACTIVE || phase == Phase.DRAINING;
  }
}
