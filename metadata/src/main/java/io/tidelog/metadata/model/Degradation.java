package io.tidelog.metadata.model;

/**
 * The reduced share of a broker that is running but serves its clients worse than the others.
 *
 * @param weightPercent of a healthy broker's load. At 0 the broker is evacuated and gets no WAL
 */
public record Degradation(Cause cause, int weightPercent) {
  /** The measurement that differed from the rest of the fleet. */
  public enum Cause {
    /** Clients that reach other brokers reach this one slowly or not at all. */
    CLIENT_NETWORK,
    /** The broker reaches most of its peers slowly or not at all. */
    PEER_NETWORK,
    /** Every write to its WAL was slow. */
    SLOW_VOLUME,
    /** Its mean Produce latency is high for its load. */
    SLOW_REQUESTS
  }

  public boolean isForLatency() {
    return cause == Cause.SLOW_VOLUME || cause == Cause.SLOW_REQUESTS;
  }
}
