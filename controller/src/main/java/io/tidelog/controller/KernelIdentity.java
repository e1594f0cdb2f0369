package io.tidelog.controller;

import io.tidelog.common.BootId;
import io.tidelog.metadata.protocol.ClockQuery;

/**
 * What one report shows of its node's kernel.
 *
 * @param bootTimeMs the wall time less the uptime. It is equal for all processes of a kernel, and
 *     changes with each step of its wall clock
 * @param wallTimeMs that of the same report, advanced to the present
 */
record KernelIdentity(String bootId, long bootTimeMs, long wallTimeMs) {
  /**
   * Exceeds any step between two reports whose wall times agree. Their delays can hide 10 s, and a
   * pause of the machine can hide the 15 s for which a report counts after its creation.
   */
  private static final long MAX_HIDDEN_STEP_MS = 30_000;

  boolean mayBeSameKernel(KernelIdentity other) {
    if (bootId.equals(BootId.UNKNOWN) || other.bootId.equals(BootId.UNKNOWN)) {
      return true;
    }
    if (!bootId.equals(BootId.MOUNTED) && !other.bootId.equals(BootId.MOUNTED)) {
      return bootId.equals(other.bootId);
    }
    // A step between the two reports explains different boot times only with different wall times.
    return Math.abs(bootTimeMs - other.bootTimeMs) <= MAX_HIDDEN_STEP_MS
        || Math.abs(wallTimeMs - other.wallTimeMs) > ClockQuery.MAX_DELAY_MS;
  }
}
