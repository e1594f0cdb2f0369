package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.apache.kafka.coordinator.group.Group.GroupType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SessionTimersTest {
  private static final String SESSION_TIMER_KEY =
      GroupMetadataManager.groupSessionTimeoutKey(ShardFixture.GROUP, "member");

  private final ShardFixture fixture = new ShardFixture();

  @ParameterizedTest
  @EnumSource(names = {"CONSUMER", "STREAMS", "SHARE"})
  @Correction(SessionTimerRepair.class)
  void restoresTheTimerOfAMemberWhoseRemovalWasNotWritten(GroupType type) {
    fixture.sendHeartbeat(type, 0);
    fixture.snapshots.idempotentCreateSnapshot(1);
    fixture.sendHeartbeat(type, -1);
    fixture.timersByKey.remove(SESSION_TIMER_KEY);
    fixture.snapshots.revertToSnapshot(1);

    fixture.runTimer("repair-session-timers");

    assertTrue(fixture.timersByKey.containsKey(SESSION_TIMER_KEY));
  }

  @ParameterizedTest
  @EnumSource(names = {"CONSUMER", "STREAMS", "SHARE"})
  @Correction(LoadedTimers.class)
  void continuesTheTimerOfASilentMemberAfterAMove(GroupType type) {
    fixture.sendHeartbeat(type, 0);
    fixture.loadShard(1);
    long timeoutMs = fixture.delaysMsByKey.get(SESSION_TIMER_KEY);
    fixture.runTimer("advance-loaded-timers");

    fixture.loadShard(1);

    assertTrue(fixture.delaysMsByKey.get(SESSION_TIMER_KEY) < timeoutMs);
  }
}
