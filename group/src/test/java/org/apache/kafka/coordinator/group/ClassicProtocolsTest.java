package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.ExpectedFailure;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ClassicProtocolsTest {
  private final ShardFixture fixture = new ShardFixture();
  private final ClassicGroupClient client = new ClassicGroupClient(fixture);

  @Test
  @Correction(ClassicProtocols.class)
  void admitsAMemberWithTheSecondProtocolOfALoadedMember() {
    client.usesStaticMembers = false;
    client.loadGroup("a");

    assertError(Errors.COORDINATOR_LOAD_IN_PROGRESS, client.joinGroup("", null, "sticky"));
    var _ = client.joinGroup("a", null, "range", "sticky");
    var response = client.joinGroup("", "b", "sticky");
    var _ = client.joinGroup("a", null, "range", "sticky");

    assertEquals("sticky", response.resultNow().protocolName());
  }

  @Test
  void refusesAnUnsupportedProtocolOnceTheLoadedMembersHaveRejoined() {
    client.usesStaticMembers = false;
    client.loadGroup("a");

    assertError(Errors.COORDINATOR_LOAD_IN_PROGRESS, client.joinGroup("", null, "sticky"));
    var _ = client.joinGroup("a", null, "range");

    assertError(Errors.INCONSISTENT_GROUP_PROTOCOL, client.joinGroup("", null, "sticky"));
  }

  @Test
  void startsNoRebalanceThatWouldWaitForAStoppedStaticMember() {
    client.loadGroup("a", "b");

    var _ = client.joinGroup("", "b", "unknown");

    assertEquals(Errors.NONE, client.syncGroup("a", 1, "range"));
  }

  @Test
  @ExpectedFailure(bug = "followup-3")
  void admitsAMemberWithTheSecondProtocolOfALoadedStaticMember() {
    client.loadGroup("a");
    int generationId = client.joinGroup("a", "a", "range", "sticky").resultNow().generationId();
    var _ = client.syncGroup("a", generationId, "range");
    fixture.expireOffsets(0);

    assertError(Errors.MEMBER_ID_REQUIRED, client.joinGroup("", null, "sticky"));
  }

  @Test
  @Correction(ClassicProtocols.class)
  void makesAMemberRejoinIfAConversionPrecedesItsSyncGroup() {
    client.loadGroup("a", "b");
    var _ = client.joinGroup("a", "a", "range", "sticky");
    int generationId = client.joinGroup("b", "b", "sticky", "range").resultNow().generationId();
    var _ = client.joinGroup("", "c", "range", "sticky");

    fixture.sendHeartbeat(Group.GroupType.CONSUMER, 0);

    assertEquals(Errors.REBALANCE_IN_PROGRESS, client.syncGroup("a", generationId, "sticky"));
    assertEquals(Errors.REBALANCE_IN_PROGRESS, client.syncGroup("b", generationId, "range"));
    assertEquals(
        Errors.INCONSISTENT_GROUP_PROTOCOL, client.syncGroup("a", generationId, "unknown"));
  }

  /** A conversion to a classic group selects a protocol and starts a rebalance in this way. */
  @Test
  @Correction(ClassicProtocols.class)
  void makesAMemberWithAnotherProtocolRejoinDuringARebalance() {
    client.loadGroup("a");
    var _ = client.joinGroup("", "b", "range");

    assertEquals(Errors.REBALANCE_IN_PROGRESS, client.syncGroup("a", 1, "sticky"));
  }

  private static void assertError(
      Errors expected, CompletableFuture<JoinGroupResponseData> response) {
    assertEquals(expected, Errors.forCode(response.resultNow().errorCode()));
  }
}
