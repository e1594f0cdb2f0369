package org.apache.kafka.coordinator.group;

import static org.apache.kafka.coordinator.group.ShardFixture.GROUP;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Outcome;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Update;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShareStatesTest {
  private final ShardFixture fixture = new ShardFixture();

  @BeforeEach
  void joinGroup() {
    fixture.loadShard(1);
    fixture.sendHeartbeat(Group.GroupType.SHARE, 0);
  }

  @Test
  void acceptsOnlyTheNewestWriteOfTheLatestClaim() {
    long formerClaimId = claimState().claimId();
    assertEquals(Errors.NONE, writeState(formerClaimId, 2, 20, 3));
    assertEquals(Errors.NONE, writeState(formerClaimId, 1, 10, 0));
    fixture.loadShard(1);

    ShareState claimed = claimState();

    assertEquals(20, claimed.startOffset());
    assertEquals(3, claimed.runs().length);
    assertEquals(Errors.FENCED_STATE_EPOCH, writeState(formerClaimId, 3, 30, 0));
    assertEquals(Errors.NONE, writeState(claimed.claimId(), 1, 25, 0));
    assertEquals(List.of(25L), listStartOffsets());
  }

  @Test
  void startsOnlyAnAddedPartitionAtItsFirstRecord() {
    fixture.loadShard(2);
    fixture.sendHeartbeat(Group.GroupType.SHARE, 0);

    assertEquals(List.of(ShareState.NO_OFFSET, 0L), listStartOffsets());
  }

  @Test
  void refusesAnEarlierClaimAfterAReset() {
    long claimId = claimState().claimId();
    fixture.sendHeartbeat(Group.GroupType.SHARE, -1);
    var request = new AlterShareGroupOffsetsRequestData();
    request
        .topics()
        .add(
            new AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestTopic()
                .setTopicName(ShardFixture.TOPIC)
                .setPartitions(
                    List.of(
                        new AlterShareGroupOffsetsRequestData
                                .AlterShareGroupOffsetsRequestPartition()
                            .setStartOffset(5))));

    fixture.storeRecords(fixture.shard.alterShareGroupOffsets(GROUP, request));

    assertEquals(Errors.FENCED_STATE_EPOCH, writeState(claimId, 1, 30, 0));
    assertEquals(List.of(5L), listStartOffsets());
  }

  @ParameterizedTest
  @ValueSource(strings = {"group", "topic", "offsets"})
  void leavesNoStateAfterADeletion(String target) {
    long claimId = claimState().claimId();
    fixture.sendHeartbeat(Group.GroupType.SHARE, -1);
    var topic =
        new DeleteShareGroupOffsetsRequestData.DeleteShareGroupOffsetsRequestTopic()
            .setTopicName(ShardFixture.TOPIC);

    fixture.storeRecords(
        switch (target) {
          case "group" ->
              fixture.shard.deleteGroups(
                  ShardFixture.createContext(ApiKeys.DELETE_GROUPS), List.of(GROUP));
          case "topic" -> fixture.shard.maybeCleanupShareGroupState(Set.of(fixture.topicId));
          default ->
              fixture.shard.initiateDeleteShareGroupOffsets(
                  GROUP, new DeleteShareGroupOffsetsRequestData().setTopics(List.of(topic)));
        });

    assertEquals(Errors.UNKNOWN_TOPIC_OR_PARTITION, writeState(claimId, 1, 30, 0));
    assertEquals(List.of(), listStartOffsets());
    assertEquals(target.equals("group"), fixture.budget.usage.getHeapBytes() == 0);
  }

  @Test
  void storesOnlySmallStatesOfExistingPartitionsAtTheLimit() {
    long claimId = claimState().claimId();
    fixture.budget.maxHeapBytes = 0;

    assertEquals(Errors.THROTTLING_QUOTA_EXCEEDED, writeState(claimId, 1, 10, 1000));
    assertEquals(Errors.NONE, writeState(claimId, 2, 20, 100));
    fixture.loadShard(2);
    assertThrows(
        CoordinatorNotAvailableException.class,
        () -> fixture.sendHeartbeat(Group.GroupType.SHARE, 0));
    fixture.sendHeartbeat(Group.GroupType.SHARE, -1);
    assertEquals(List.of(20L), listStartOffsets());
  }

  @Test
  void stopsRebalancingWhileADeletedTopicOfTheSameNameKeepsItsState() {
    fixture.topicId = new Uuid(3, 4);
    fixture.loadShard(1);
    int recordCount = 0;

    for (int heartbeatIndex = 0; heartbeatIndex < 4; heartbeatIndex++) {
      recordCount = fixture.records.size();
      fixture.timeMs += 5000;
      fixture.sendHeartbeat(Group.GroupType.SHARE, 0);
    }

    assertEquals(recordCount, fixture.records.size());
    assertEquals(2, listStartOffsets().size());
  }

  private ShareState claimState() {
    return applyUpdate(ShareState.createInitial(1, ShareState.NO_OFFSET)).claimedState();
  }

  private Errors writeState(long claimId, long sequence, long startOffset, int runBytes) {
    return Errors.forCode(
        applyUpdate(new ShareState(1, claimId, sequence, startOffset, 0, new byte[runBytes]))
            .errorCode());
  }

  private Outcome applyUpdate(ShareState state) {
    var topicId =
        new UUID(
            fixture.topicId.getMostSignificantBits(), fixture.topicId.getLeastSignificantBits());
    var result = getStates().applyUpdates(GROUP, List.of(new Update(topicId, 0, state)));
    fixture.storeRecords(result);
    return result.response().getFirst();
  }

  private List<Long> listStartOffsets() {
    return getStates().listStates(GROUP).values().stream()
        .map(ShareState::startOffset)
        .sorted()
        .toList();
  }

  private ShareStates getStates() {
    return ((CorrectedShard) fixture.shard).getShareStates();
  }
}
