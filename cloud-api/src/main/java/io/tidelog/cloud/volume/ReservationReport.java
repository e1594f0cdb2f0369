package io.tidelog.cloud.volume;

import java.util.List;

/** The registrants of a volume. At most one is the holder of the reservation. */
public record ReservationReport(List<Registrant> registrants) {
  /** A host and the key that it registered. */
  public record Registrant(String hostId, long key, boolean holder) {}
}
