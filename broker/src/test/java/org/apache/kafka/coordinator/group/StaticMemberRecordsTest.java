package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.junit.jupiter.api.Test;

class StaticMemberRecordsTest {
  private final ShardFixture fixture = new ShardFixture();
  private final ClassicGroupClient client = new ClassicGroupClient(fixture);

  @Test
  void doesNotFenceAMemberThatRestartedInARebalanceBeforeAMove() {
    client.loadGroup("a", "b");
    var _ = client.joinGroup("a", "a", "range");
    var response = client.joinGroup("", "b", "range").resultNow();

    fixture.expireOffsets(0);

    assertEquals(
        Errors.ILLEGAL_GENERATION,
        client.syncGroup(response.memberId(), response.generationId(), "range"));
    assertEquals(
        Errors.NONE.code(),
        client.joinGroup(response.memberId(), "b", "range").resultNow().errorCode());
  }

  @Test
  void returnsANewMemberIdOnlyOnceItIsStored() {
    client.loadGroup("a", "b");
    var _ = client.joinGroup("a", "a", "range");
    client.delaysAppends = true;

    var response = client.joinGroup("", "b", "range");

    assertFalse(response.isDone());
    client.pendingAppends.getFirst().complete(null);
    assertTrue(response.isDone());
  }

  @Test
  void storesARemovedMemberAsExpiredUntilItReturns() {
    client.loadGroup("a", "b");

    client.removeMember("a");
    assertEquals(List.of(1, 10_000), listStoredSessionTimeoutsMs());

    var response = client.joinGroup("", "a", "range");
    var _ = client.joinGroup("b", "b", "range");
    assertEquals(List.of(10_000, 10_000), listStoredSessionTimeoutsMs());
    assertEquals(response.resultNow().memberId(), getStoredGroup().leader());
  }

  @Test
  void storesNothingForANewInstanceOrAnUnknownOne() {
    client.loadGroup("a");

    var _ = client.joinGroup("", "b", "range");
    client.removeMember("c");

    assertEquals(1, fixture.records.size());
  }

  private List<Integer> listStoredSessionTimeoutsMs() {
    return getStoredGroup().members().stream().map(member -> member.sessionTimeout()).toList();
  }

  private GroupMetadataValue getStoredGroup() {
    return (GroupMetadataValue) fixture.records.getLast().value().message();
  }
}
