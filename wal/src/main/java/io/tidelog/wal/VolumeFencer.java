package io.tidelog.wal;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.ReservationReport.Registrant;
import java.util.concurrent.CompletableFuture;

/// Makes this host the reservation holder of a volume, with an epoch as its key. Every step is
/// chosen from a new report, so a lost response or a preempt without effect changes nothing.
///
///     report                          step
///     any key is above the epoch      fail: a later holder exists
///     this host is not registered     register
///     this host has an earlier key    replace the key
///     there is no holder              acquire
///     another host is the holder      preempt its key
///     this host is the holder         done
public final class VolumeFencer {
  /** The terminal outcomes. */
  public enum Outcome {
    RESERVED,
    /** A later holder exists. */
    SUPERSEDED
  }

  private VolumeFencer() {}

  /** Reserves the volume for {@code epoch}. After a failure, the call may be repeated. */
  public static CompletableFuture<Outcome> reserveVolume(
      BlockVolume volume, String hostId, long epoch) {
    return volume
        .reportReservation()
        .thenCompose(
            report -> {
              Registrant self = null;
              Registrant holder = null;
              for (Registrant registrant : report.registrants()) {
                if (registrant.key() > epoch) {
                  return CompletableFuture.completedFuture(Outcome.SUPERSEDED);
                }
                self = registrant.hostId().equals(hostId) ? registrant : self;
                holder = registrant.holder() ? registrant : holder;
              }
              CompletableFuture<Void> step;
              if (self == null) {
                step = volume.registerKey(epoch);
              } else if (self.key() != epoch) {
                step = volume.replaceKey(self.key(), epoch);
              } else if (holder == null) {
                step = volume.acquireReservation(epoch);
              } else if (!self.holder()) {
                step = volume.preemptReservation(epoch, holder.key());
              } else {
                return CompletableFuture.completedFuture(Outcome.RESERVED);
              }
              return step.thenCompose(_ -> reserveVolume(volume, hostId, epoch));
            });
  }
}
