package org.apache.kafka.coordinator.group;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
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

/** Sends the requests of classic members to a shard. */
final class ClassicGroupClient {
  private static final byte[] SUBSCRIPTION =
      Utils.toArray(
          ConsumerProtocol.serializeSubscription(new Subscription(List.of(ShardFixture.TOPIC))));
  private static final byte[] ASSIGNMENT =
      Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(List.of())));

  boolean usesStaticMembers = true;
  private final ShardFixture fixture;

  ClassicGroupClient(ShardFixture fixture) {
    this.fixture = fixture;
  }

  /** A static member's instance id equals its member id. */
  void loadGroup(String... memberIds) {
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
                                .setGroupInstanceId(usesStaticMembers ? memberId : null)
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

  CompletableFuture<JoinGroupResponseData> joinGroup(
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
    storeRecords(
        fixture.shard.classicGroupJoin(
            ShardFixture.createContext(ApiKeys.JOIN_GROUP), request, response, true));
    return response;
  }

  Errors syncGroup(String memberId, int generationId, String protocolName) {
    var request =
        new SyncGroupRequestData()
            .setGroupId(ShardFixture.GROUP)
            .setMemberId(memberId)
            .setGenerationId(generationId)
            .setProtocolType("consumer")
            .setProtocolName(protocolName);
    var response = new CompletableFuture<SyncGroupResponseData>();
    try {
      storeRecords(
          fixture.shard.classicGroupSync(
              ShardFixture.createContext(ApiKeys.SYNC_GROUP), request, response));
    } catch (ApiException e) {
      return Errors.forException(e);
    }
    return Errors.forCode(response.resultNow().errorCode());
  }

  void removeMember(String instanceId) {
    sendLeaveGroup(new LeaveGroupRequestData.MemberIdentity().setGroupInstanceId(instanceId));
  }

  void leaveGroup(String memberId) {
    sendLeaveGroup(new LeaveGroupRequestData.MemberIdentity().setMemberId(memberId));
  }

  private void sendLeaveGroup(LeaveGroupRequestData.MemberIdentity member) {
    storeRecords(
        fixture.shard.classicGroupLeave(
            ShardFixture.createContext(ApiKeys.LEAVE_GROUP),
            new LeaveGroupRequestData()
                .setGroupId(ShardFixture.GROUP)
                .setMembers(List.of(member))));
  }

  private void storeRecords(CoordinatorResult<?, CoordinatorRecord> result) {
    fixture.storeRecords(result);
    if (result.appendFuture() != null) {
      result.appendFuture().complete(null);
    }
  }
}
