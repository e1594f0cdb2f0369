package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OffsetArchiveTest implements OffsetNames {
  private static final Uuid OLD_ID = new Uuid(1, 2);
  private static final Uuid NEW_ID = new Uuid(3, 4);

  private final Map<Uuid, String> namesByTopicId =
      new HashMap<>(Map.of(OLD_ID, ShardFixture.TOPIC));
  private final ShardFixture fixture = new ShardFixture(this);

  @BeforeEach
  void archiveAnOffset() {
    fixture.commitOffset(10, -1);
    namesByTopicId.put(OLD_ID, findArchiveName(OLD_ID));
    reportDeletion(OLD_ID);
  }

  @Test
  void swapsTheOffsetsOfTwoTopicsWithOneNameInOnePass() {
    namesByTopicId.put(NEW_ID, ShardFixture.TOPIC);
    assertEquals(-1, fetchOffset(NEW_ID));
    fixture.commitOffset(3, -1);

    namesByTopicId.putAll(Map.of(OLD_ID, ShardFixture.TOPIC, NEW_ID, findArchiveName(NEW_ID)));
    assertEquals(10, fetchOffset(OLD_ID));
    reportDeletion(NEW_ID);
    fixture.loadShard(1);

    assertEquals(10, fetchOffset(OLD_ID));
    namesByTopicId.putAll(Map.of(NEW_ID, ShardFixture.TOPIC, OLD_ID, findArchiveName(OLD_ID)));
    reportDeletion(OLD_ID);
    assertEquals(3, fetchOffset(NEW_ID));
  }

  @Test
  void keepsACommitThatPrecedesTheMoveBack() {
    namesByTopicId.put(OLD_ID, ShardFixture.TOPIC);
    fixture.commitOffset(11, -1);

    reportDeletion(Uuid.ONE_UUID);

    assertEquals(11, fetchOffset(OLD_ID));
  }

  @Test
  void keepsATransactionThatEndsAfterTheDeletion() {
    namesByTopicId.put(OLD_ID, ShardFixture.TOPIC);
    reportDeletion(Uuid.ONE_UUID);
    fixture.sendTransactionalOffset(12);
    namesByTopicId.put(OLD_ID, findArchiveName(OLD_ID));
    reportDeletion(OLD_ID);
    fixture.endTransaction(TransactionResult.COMMIT);

    namesByTopicId.put(OLD_ID, ShardFixture.TOPIC);
    reportDeletion(Uuid.ONE_UUID);

    assertEquals(12, fetchOffset(OLD_ID));
  }

  @Test
  void outlastsTheRetentionOfOffsetsButNotTheGracePeriod() {
    fixture.expireOffsets(10 * ShardFixture.RETENTION_MS);
    assertEquals(10, fetchOffset(OLD_ID));

    namesByTopicId.remove(OLD_ID);
    reportDeletion(OLD_ID);

    assertEquals(-1, fetchOffset(OLD_ID));
  }

  @Override
  public String findName(String storedName, Uuid topicId) {
    return namesByTopicId.get(topicId);
  }

  @Override
  public String findArchiveName(Uuid topicId) {
    return ARCHIVE_PREFIX + topicId;
  }

  @Override
  public boolean keepsShareState(Uuid topicId) {
    return namesByTopicId.containsKey(topicId);
  }

  private long fetchOffset(Uuid topicId) {
    fixture.topicId = topicId;
    return fixture.fetchOffset();
  }

  private void reportDeletion(Uuid topicId) {
    fixture.storeRecords(
        fixture.shard.onTopicsDeleted(
            List.of(
                new DeletedTopic(
                    topicId,
                    topicId.equals(Uuid.ONE_UUID) ? ARCHIVE_PREFIX : ShardFixture.TOPIC))));
  }
}
