package io.tidelog.tools.scenario;

import java.util.List;

/** The phases of the scenario in order, each with its start second at a time scale of 1. */
enum Phase {
  WARMUP(0, "Warm-up"),
  TROUGH(30, "Trough"),
  GROWTH(60, "Growth"),
  PEAK(220, "Peak"),
  REPLAY(260, "Replay"),
  BACKLOG(315, "Backlog"),
  POWER_LOSS(400, "Drain, power loss"),
  FREEZE(440, "Freeze"),
  CONTROLLER_LOSS(480, "Controller loss"),
  SHRINKING(500, "Shrinking"),
  FINAL_TROUGH(640, "Trough again"),
  END(660, "End");

  private final int startSecond;
  private final String title;

  Phase(int startSecond, String title) {
    this.startSecond = startSecond;
    this.title = title;
  }

  int getStartSecond() {
    return startSecond;
  }

  String getTitle() {
    return title;
  }

  Phase getNext() {
    return values()[List.of(values()).indexOf(this) + 1];
  }

  /** Returns every phase but END. */
  static List<Phase> listIntervals() {
    return List.of(values()).subList(0, values().length - 1);
  }
}
