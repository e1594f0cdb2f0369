package io.tidelog.emulator.volume.model;

/** A fault that the volume service injects with a given probability per request. */
public enum VolumeFault {
  /** Requests wait, not yet admitted, until the fault is cleared. */
  STALL,
  /** Requests fail without effect. */
  UNAVAILABLE,
  /** Writes beyond the preallocated blocks fail without effect. */
  DISK_FULL,
  /** Reads fail. */
  READ_ERROR,
  /** Requests fail but take effect, possibly later. */
  LOST_RESPONSE,
  /** Writes store a random subset of their blocks and fail. */
  TORN_WRITE,
  /** Admitted writes take up to 50 ms longer, so that later ones overtake them. */
  REORDERED_WRITE,
  /** Admitted writes wait until the fault is cleared, and then succeed even after a preempt. */
  LATE_WRITE
}
