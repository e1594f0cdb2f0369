package io.tidelog.volumeservice;

/**
 * The behavior in which shared disks differ. Tidelog is safe with any values, which the emulator
 * takes from its settings.
 */
public record DeviceRules(
    boolean hasCommitStreams,
    boolean reservationsEnforced,
    boolean preemptDrainsWrites,
    boolean unknownVictimConflicts,
    boolean detachUnregisters,
    int maxHostsPerVolume,
    int maxVolumesPerHost) {
  public static final DeviceRules PRODUCTION =
      new DeviceRules(
          /* hasCommitStreams= */ true,
          /* reservationsEnforced= */ true,
          /* preemptDrainsWrites= */ false,
          /* unknownVictimConflicts= */ true,
          /* detachUnregisters= */ true,
          /* maxHostsPerVolume= */ 1024,
          /* maxVolumesPerHost= */ 100_000);
}
