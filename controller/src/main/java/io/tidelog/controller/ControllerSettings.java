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

  private ControllerSettings() {}
}
