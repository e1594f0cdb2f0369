package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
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
  void keepsACommitThatIsSentBeforeTheMoveBack() {
    namesByTopicId.put(OLD_ID, ShardFixture.TOPIC);
    runWithRetry(() -> fixture.commitOffset(11, -1));

    reportDeletion(Uuid.ONE_UUID);

    assertEquals(11, fetchOffset(OLD_ID));
  }

  @Test
  void keepsATransactionThatSpansTheMoveBack() {
    namesByTopicId.put(OLD_ID, ShardFixture.TOPIC);
    runWithRetry(() -> fixture.sendTransactionalOffset(12));

    reportDeletion(Uuid.ONE_UUID);
    fixture.endTransaction(TransactionResult.COMMIT);

    assertEquals(12, fetchOffset(OLD_ID));
  }

  @Test
  void keepsAnOffsetThatIsNotArchivedWhenItsNameIsReused() {
    restoreFirstTopic();
    namesByTopicId.putAll(Map.of(NEW_ID, ShardFixture.TOPIC, OLD_ID, findArchiveName(OLD_ID)));
    fixture.topicId = NEW_ID;
    fixture.loadShard(1);

    runWithRetry(() -> fixture.commitOffset(3, -1));

    assertEquals(3, fetchOffset(NEW_ID));
    restoreFirstTopic();
    assertEquals(10, fetchOffset(OLD_ID));
  }

  @Test
  void keepsATransactionThatEndsAfterItsTopicsNameIsReused() {
    restoreFirstTopic();
    fixture.sendTransactionalOffset(50);
    namesByTopicId.putAll(Map.of(NEW_ID, ShardFixture.TOPIC, OLD_ID, findArchiveName(OLD_ID)));
    reportDeletion(OLD_ID);
    fixture.topicId = NEW_ID;
    assertThrows(CoordinatorLoadInProgressException.class, () -> fixture.commitOffset(3, -1));
    fixture.runTimer(OffsetArchive.TIMER_KEY);

    fixture.endTransaction(TransactionResult.COMMIT);
    fixture.runTimer(OffsetArchive.TIMER_KEY);
    fixture.commitOffset(3, -1);

    assertEquals(3, fetchOffset(NEW_ID));
    restoreFirstTopic();
    assertEquals(50, fetchOffset(OLD_ID));
  }

  @Test
  void theMoveBackWaitsForATransactionOfTheNamesOtherTopic() {
    namesByTopicId.put(NEW_ID, ShardFixture.TOPIC);
    fixture.topicId = NEW_ID;
    fixture.sendTransactionalOffset(3);
    restoreFirstTopic();

    fixture.endTransaction(TransactionResult.COMMIT);
    fixture.runTimer(OffsetArchive.TIMER_KEY);

    assertEquals(10, fetchOffset(OLD_ID));
    namesByTopicId.putAll(Map.of(NEW_ID, ShardFixture.TOPIC, OLD_ID, findArchiveName(OLD_ID)));
    reportDeletion(OLD_ID);
    assertEquals(3, fetchOffset(NEW_ID));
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

  private void restoreFirstTopic() {
    namesByTopicId.putAll(Map.of(OLD_ID, ShardFixture.TOPIC, NEW_ID, findArchiveName(NEW_ID)));
    reportDeletion(Uuid.ONE_UUID);
  }

  /** Repeats {@code request} once after a retriable error, as a client does. */
  private void runWithRetry(Runnable request) {
    try {
      request.run();
    } catch (CoordinatorLoadInProgressException _) {
      fixture.runTimer(OffsetArchive.TIMER_KEY);
      request.run();
    }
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
