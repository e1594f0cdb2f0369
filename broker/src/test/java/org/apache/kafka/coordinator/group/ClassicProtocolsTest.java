package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;

class ClassicProtocolsTest {
  private static final byte[] SUBSCRIPTION =
      Utils.toArray(
          ConsumerProtocol.serializeSubscription(new Subscription(List.of(ShardFixture.TOPIC))));
  private static final byte[] ASSIGNMENT =
      Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(List.of())));

  private final ShardFixture fixture = new ShardFixture();

  @Test
  void admitsAMemberWithTheSecondProtocolOfALoadedMember() {
    loadGroup("a");

    assertError(Errors.COORDINATOR_LOAD_IN_PROGRESS, joinGroup("", "b", "sticky"));
    var _ = joinGroup("a", "a", "range", "sticky");
    var response = joinGroup("", "b", "sticky");
    var _ = joinGroup("a", "a", "range", "sticky");

    assertEquals("sticky", response.resultNow().protocolName());
  }

  @Test
  void refusesAnUnsupportedProtocolOnceTheLoadedMembersHaveRejoined() {
    loadGroup("a");

    assertError(Errors.COORDINATOR_LOAD_IN_PROGRESS, joinGroup("", "b", "sticky"));
    var _ = joinGroup("a", "a", "range");

    assertError(Errors.INCONSISTENT_GROUP_PROTOCOL, joinGroup("", "b", "sticky"));
  }

  @Test
  void doesNotWaitForThePredecessorOfAStaticMember() {
    loadGroup("a", "b");

    assertError(Errors.COORDINATOR_LOAD_IN_PROGRESS, joinGroup("", "b", "sticky"));
    var _ = joinGroup("a", "a", "range", "sticky");

    assertEquals("sticky", joinGroup("", "b", "sticky").resultNow().protocolName());
  }

  @Test
  void makesAMemberRejoinIfAConversionPrecedesItsSyncGroup() {
    loadGroup("a", "b");
    var _ = joinGroup("a", "a", "range", "sticky");
    int generationId = joinGroup("b", "b", "sticky", "range").resultNow().generationId();
    var _ = joinGroup("", "c", "range", "sticky");

    fixture.sendHeartbeat(Group.GroupType.CONSUMER, 0);

    assertEquals(Errors.REBALANCE_IN_PROGRESS, syncGroup("a", generationId, "sticky"));
    assertEquals(Errors.REBALANCE_IN_PROGRESS, syncGroup("b", generationId, "range"));
    assertEquals(Errors.INCONSISTENT_GROUP_PROTOCOL, syncGroup("a", generationId, "unknown"));
  }

  /** A conversion to a classic group selects a protocol and starts a rebalance in this way. */
  @Test
  void makesAMemberWithAnotherProtocolRejoinDuringARebalance() {
    loadGroup("a");
    var _ = joinGroup("", "b", "range");

    assertEquals(Errors.REBALANCE_IN_PROGRESS, syncGroup("a", 1, "sticky"));
  }

  /** Each member's instance id equals its member id. */
  private void loadGroup(String... memberIds) {
    var value =
        new GroupMetadataValue()
            .setProtocolType("consumer")
            .setProtocol("range")
            .setGeneration(1)
            .setLeader(memberIds[0])
            .setMembers(
                Stream.of(memberIds)
                    .map(
                        memberId ->
                            new GroupMetadataValue.MemberMetadata()
                                .setMemberId(memberId)
                                .setGroupInstanceId(memberId)
                                .setSessionTimeout(10_000)
                                .setSubscription(SUBSCRIPTION)
                                .setAssignment(ASSIGNMENT))
                    .toList());
    fixture.storeRecords(
        new CoordinatorResult<>(
            List.of(
                CoordinatorRecord.record(
                    new GroupMetadataKey().setGroup(ShardFixture.GROUP),
                    new ApiMessageAndVersion(value, (short) 3)))));
  }

  private CompletableFuture<JoinGroupResponseData> joinGroup(
      String memberId, String instanceId, String... protocolNames) {
    var request =
        new JoinGroupRequestData()
            .setGroupId(ShardFixture.GROUP)
            .setMemberId(memberId)
            .setGroupInstanceId(instanceId)
            .setSessionTimeoutMs(10_000)
            .setRebalanceTimeoutMs(10_000)
            .setProtocolType("consumer");
    for (String name : protocolNames) {
      request
          .protocols()
          .add(
              new JoinGroupRequestData.JoinGroupRequestProtocol()
                  .setName(name)
                  .setMetadata(SUBSCRIPTION));
    }
    var response = new CompletableFuture<JoinGroupResponseData>();
    fixture.storeRecords(
        fixture.shard.classicGroupJoin(
            ShardFixture.createContext(ApiKeys.JOIN_GROUP), request, response, true));
    return response;
  }

  private Errors syncGroup(String memberId, int generationId, String protocolName) {
    var request =
        new SyncGroupRequestData()
            .setGroupId(ShardFixture.GROUP)
            .setMemberId(memberId)
            .setGenerationId(generationId)
            .setProtocolType("consumer")
            .setProtocolName(protocolName);
    var response = new CompletableFuture<SyncGroupResponseData>();
    try {
      fixture.storeRecords(
          fixture.shard.classicGroupSync(
              ShardFixture.createContext(ApiKeys.SYNC_GROUP), request, response));
    } catch (ApiException e) {
      return Errors.forException(e);
    }
    return Errors.forCode(response.resultNow().errorCode());
  }

  private static void assertError(
      Errors expected, CompletableFuture<JoinGroupResponseData> response) {
    assertEquals(expected, Errors.forCode(response.resultNow().errorCode()));
  }
}
