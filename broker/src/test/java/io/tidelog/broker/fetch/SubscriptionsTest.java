package io.tidelog.broker.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.partition.WireTopics;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.Topic;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Compares the bits of sessions that grow, shrink and move with sets of changed entries. */
class SubscriptionsTest {
  private static final int SLOT_COUNT = 300;

  private final class Session {
    int index = subscriptions.allocateSession();
    final EntryTable table = new EntryTable(subscriptions, index);
    final Set<FetchEntry> expectedChanges = new HashSet<>();
  }

  private final Set<Integer> notifiedSessions = new HashSet<>();
  private final Subscriptions subscriptions = new Subscriptions(notifiedSessions::add);
  private final WireTopic topic =
      WireTopics.createTopic(new Topic(1, new UUID(1, 1), "events", SLOT_COUNT, Map.of()));

  @Test
  void reportsExactlyTheChangedEntries() {
    var random = new SplittableRandom(1);
    List<Session> sessions = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      sessions.add(new Session());
    }
    for (int step = 0; step < 200_000; step++) {
      Session session = sessions.get(random.nextInt(sessions.size()));
      int slot = random.nextInt(SLOT_COUNT);
      int choice = random.nextInt(1000);
      if (choice < 700) {
        updateEntry(session, slot, step / 50_000 % 2 == 0);
      } else if (choice < 900) {
        markSlot(sessions, slot);
      } else if (choice < 998) {
        verifyChanges(session);
      } else {
        moveSession(session);
      }
    }
  }

  private void updateEntry(Session session, int slot, boolean growing) {
    EntryTable table = session.table;
    if (growing && table.findEntry(topic.getPartitionId(slot)) == null) {
      var entry = new FetchEntry(topic, slot);
      table.addEntry(entry);
      table.setPartition(entry, createPartition(slot));
      assertNotNull(table.findEntry(entry.partitionId));
    } else if (!growing && table.getCount() > 0) {
      FetchEntry entry = table.getEntry(slot % table.getCount());
      table.removeEntry(entry);
      session.expectedChanges.remove(entry);
    }
  }

  private void markSlot(List<Session> sessions, int slot) {
    subscriptions.markSlot(slot);
    for (Session session : sessions) {
      FetchEntry entry = session.table.findEntry(topic.getPartitionId(slot));
      if (entry != null) {
        session.expectedChanges.add(entry);
        assertTrue(notifiedSessions.contains(session.index));
      }
    }
  }

  private void verifyChanges(Session session) {
    Set<FetchEntry> actual = new HashSet<>();
    session.table.takeChanges(actual::add);
    assertEquals(session.expectedChanges, actual);
    session.expectedChanges.clear();
    notifiedSessions.remove(session.index);
  }

  private void moveSession(Session session) {
    verifyChanges(session);
    session.table.releaseSubscriptions();
    int previousIndex = session.index;
    session.index = subscriptions.allocateSession();
    subscriptions.releaseGroup(previousIndex);
    session.table.restoreSubscriptions(subscriptions, session.index);
  }

  /** The table calls only getSlot. */
  private static ReadablePartition createPartition(int slot) {
    return (ReadablePartition)
        Proxy.newProxyInstance(
            ReadablePartition.class.getClassLoader(),
            new Class<?>[] {ReadablePartition.class},
            (_, _, _) -> slot);
  }
}
