package io.tidelog.cloud.device;

import io.tidelog.cloud.blocking.BlockingDevice;
import io.tidelog.cloud.volume.ReservationReport;

/** An open block device with persistent reservations. See ReservableVolume for their rules. */
public interface SharedDevice extends BlockingDevice {
  /** Finds the devices of one host. */
  interface Opener {
    /**
     * Opens a device exclusively among the processes of this host. A successful open therefore
     * proves that no earlier write of this host is in flight. Fails with NOT_ATTACHED or LOCKED.
     */
    SharedDevice openDevice(String serial);
  }

  void registerKey(long key);

  void acquireReservation(long key);

  void preemptReservation(long key, long victimKey);

  /** Removes the reservation and all registrations. This host is registered with {@code key}. */
  void clearReservation(long key);

  ReservationReport reportReservation();
}
