package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DepartedMembersTest {
  private final ShardFixture fixture = new ShardFixture();
  private final ClassicGroupClient client = new ClassicGroupClient(fixture);

  @Test
  @Correction(DepartedMembers.class)
  void doesNotFenceAMemberThatRestartedInARebalanceBeforeAMove() {
    client.loadGroup("a", "b");
    var _ = client.joinGroup("a", "a", "range");
    String memberId = client.joinGroup("", "b", "range").resultNow().memberId();

    moveCoordinator();

    assertEquals(Errors.UNKNOWN_MEMBER_ID, getJoinError(memberId, "b"));
    assertEquals(Errors.FENCED_INSTANCE_ID, getJoinError("former", "a"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fencesAMemberThatWasReplacedInARebalanceBeforeAMove(int moveCount) {
    client.loadGroup("a", "b");
    var _ = client.joinGroup("a", "a", "range");
    var _ = client.joinGroup("", "b", "range");

    for (int index = 0; index < moveCount; index++) {
      moveCoordinator();
    }

    assertEquals(Errors.FENCED_INSTANCE_ID, client.syncGroup("b", 1, "range"));
    assertThrows(FencedInstanceIdException.class, () -> client.joinGroup("b", "b", "range"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Correction(DepartedMembers.class)
  void doesNotFenceTheSuccessorOfAnExpiredMember(boolean sendsHeartbeat) {
    client.loadGroup("a", "b");
    assertEquals(Errors.NONE, client.syncGroup("b", 1, "range"));
    String memberId = client.joinGroup("", "b", "range").resultNow().memberId();
    if (sendsHeartbeat) {
      fixture.storeRecords(
          fixture.shard.classicGroupHeartbeat(
              ShardFixture.createContext(ApiKeys.HEARTBEAT),
              new HeartbeatRequestData()
                  .setGroupId(ShardFixture.GROUP)
                  .setMemberId(memberId)
                  .setGenerationId(1)));
    }
    fixture.runTimer(GroupMetadataManager.classicGroupHeartbeatKey(ShardFixture.GROUP, memberId));

    moveCoordinator();

    assertEquals(Errors.UNKNOWN_MEMBER_ID, getJoinError("successor", "b"));
  }

  @Test
  @Correction(DepartedMembers.class)
  void convertsAGroupOnlyAfterItsDepartedMemberHasExpired() {
    client.loadGroup("a", "b");
    client.removeMember("b");
    moveCoordinator();

    assertThrows(
        CoordinatorLoadInProgressException.class,
        () -> fixture.sendHeartbeat(Group.GroupType.CONSUMER, 0));
    fixture.runTimer(GroupMetadataManager.classicGroupHeartbeatKey(ShardFixture.GROUP, "b"));
    assertDoesNotThrow(() -> fixture.sendHeartbeat(Group.GroupType.CONSUMER, 0));
  }

  @Test
  void storesRemovalsWithoutRewritingTheGroup() {
    client.loadGroup("a", "b", "c");

    client.removeMember("a");
    client.removeMember("b");
    fixture.runTimer(LoadedTimersTest.WRITE_TIMER_KEY);

    assertEquals(2, fixture.records.size());
    var message =
        assertInstanceOf(LoadedTimersMessage.class, fixture.records.getLast().value().message());
    assertEquals(2, message.elapsedMsByKeyHash().size());
  }

  @Test
  void storesNothingForANewInstanceOrAnUnknownOne() {
    client.loadGroup("a");

    var _ = client.joinGroup("", "b", "range");
    client.removeMember("c");
    fixture.runTimer(LoadedTimersTest.WRITE_TIMER_KEY);

    assertEquals(1, fixture.records.size());
  }

  private void moveCoordinator() {
    fixture.runTimer(LoadedTimersTest.WRITE_TIMER_KEY);
    fixture.expireOffsets(0);
    fixture.shard.onLoaded(CoordinatorMetadataImage.EMPTY);
  }

  private Errors getJoinError(String memberId, String instanceId) {
    return Errors.forCode(client.joinGroup(memberId, instanceId, "range").resultNow().errorCode());
  }
}
