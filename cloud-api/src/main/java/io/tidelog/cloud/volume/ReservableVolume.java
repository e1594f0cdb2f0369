package io.tidelog.cloud.volume;

import java.util.concurrent.CompletableFuture;

/** A volume with NVMe or SCSI persistent reservations of type Write Exclusive. */
public interface ReservableVolume extends BlockVolume {
  /** Registers this host with {@code key}, replacing its earlier key. A holder stays the holder. */
  CompletableFuture<Void> registerKey(long key);

  /** Takes the reservation if there is none, or if this host holds it. */
  CompletableFuture<Void> acquireReservation(long key);

  /** Unregisters {@code victimKey} and takes its reservation. */
  CompletableFuture<Void> preemptReservation(long key, long victimKey);

  CompletableFuture<ReservationReport> reportReservation();

  /// Uses `epoch` as this host's key. Every step is chosen from a new report, so a lost response or
  /// a preempt without effect changes nothing.
  ///
  ///     report                      step
  ///     any key is above epoch      SUPERSEDED
  ///     epoch is not registered     register
  ///     there is no holder          acquire
  ///     another key is the holder   preempt that key
  ///     epoch is the holder         RESERVED
  @Override
  default CompletableFuture<ReservationOutcome> reserveVolume(long epoch) {
    return reportReservation()
        .thenCompose(
            report -> {
              CompletableFuture<Void> step;
              if (report.keys().stream().anyMatch(key -> key > epoch)) {
                return CompletableFuture.completedFuture(ReservationOutcome.SUPERSEDED);
              } else if (!report.keys().contains(epoch)) {
                step = registerKey(epoch);
              } else if (report.holderKey() == ReservationReport.NO_HOLDER) {
                step = acquireReservation(epoch);
              } else if (report.holderKey() != epoch) {
                step = preemptReservation(epoch, report.holderKey());
              } else {
                return CompletableFuture.completedFuture(ReservationOutcome.RESERVED);
              }
              return step.thenCompose(_ -> reserveVolume(epoch));
            });
  }
}
