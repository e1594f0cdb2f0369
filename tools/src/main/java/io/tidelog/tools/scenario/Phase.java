package io.tidelog.tools.scenario;

import java.util.List;

/** The phases of the scenario in order, each with its start second at a time scale of 1. */
enum Phase {
  WARMUP(0, "Warm-up"),
  TROUGH(40, "Trough"),
  GROWTH(80, "Growth"),
  PEAK(160, "Peak"),
  REPLAY(220, "Replay"),
  BACKLOG(275, "Backlog"),
  POWER_LOSS(360, "Drain, power loss"),
  FREEZE(400, "Freeze"),
  CONTROLLER_LOSS(440, "Controller loss"),
  SHRINKING(460, "Shrinking"),
  FINAL_TROUGH(520, "Trough again"),
  END(550, "End");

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
