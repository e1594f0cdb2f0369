package io.tidelog.cloud.volume;

import java.util.List;

/**
 * The registered keys of a volume. SCSI does not report their hosts.
 *
 * @param holderKey the key of the reservation's holder, or {@link #NO_HOLDER}
 */
public record ReservationReport(List<Long> keys, long holderKey) {
  public static final long NO_HOLDER = 0;
}
