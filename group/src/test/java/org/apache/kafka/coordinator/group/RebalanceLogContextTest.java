package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class RebalanceLogContextTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  void reportsEachRebalanceOfAConsumerGroupOnce() {
    fixture.sendHeartbeat(Group.GroupType.CONSUMER, 0);
    fixture.sendHeartbeat(Group.GroupType.CONSUMER, -1);
    fixture.sendHeartbeat(Group.GroupType.CONSUMER, 0);
    fixture.runTimer(GroupMetadataManager.groupSessionTimeoutKey(ShardFixture.GROUP, "member"));

    assertEquals(
        List.of(
            "Member member joins the consumer group using the consumer protocol.",
            "Member member left the consumer group.",
            "Member member joins the consumer group using the consumer protocol.",
            "Member member fenced from the group because the member session expired."),
        fixture.rebalanceReasons);
  }

  @Test
  void reportsEachRebalanceOfAStreamsGroupOnce() {
    fixture.sendHeartbeat(Group.GroupType.STREAMS, 0);
    fixture.sendHeartbeat(Group.GroupType.STREAMS, -1);

    assertEquals(
        List.of(
            "member: Member joins the streams group.",
            "member: Member member left the streams group."),
        fixture.rebalanceReasons);
  }
}
