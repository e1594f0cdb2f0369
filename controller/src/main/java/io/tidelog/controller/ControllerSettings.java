package io.tidelog.controller;

import io.tidelog.common.settings.Setting;

/** The settings of the controllers' consensus. */
public final class ControllerSettings {
  public static final Setting<Integer> ELECTION_TIMEOUT_MS =
      Setting.ofInt(
          "controller.election.timeout.ms",
          400,
          300,
          60_000,
          "The shortest time without a heartbeat after which a controller starts an election. Heartbeats are 100 ms apart.");
  public static final Setting<Integer> SNAPSHOT_INTERVAL_ENTRIES =
      Setting.ofInt(
          "controller.snapshot.interval.entries",
          4096,
          16,
          1_000_000,
          "The number of log entries between a controller's snapshots. Half as many are kept behind a snapshot.");

  public static final Setting<Integer> BACKUP_INTERVAL_MS =
      Setting.ofInt(
          "controller.backup.interval.ms",
          60_000,
          0,
          86_400_000,
          "The time between the leader's backups of its state to the object store. An object is deleted only once the latest backup does not need it. With 0, a backup is written only when a deletion or an abandoned WAL waits for one.");

  private ControllerSettings() {}
}
