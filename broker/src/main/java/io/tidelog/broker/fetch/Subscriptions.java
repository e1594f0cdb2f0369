package io.tidelog.broker.fetch;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;

/**
 * Which entries of one loop's sessions follow each slot, and which of them have a change. A session
 * has one group for every 64 entries, and a subscriber is group * 64 + bit. A change therefore
 * touches no entry and no session. Not thread-safe.
 */
final class Subscriptions {
  static final int GROUP_SIZE = Long.SIZE;

  private static final int INITIAL_GROUP_COUNT = 64;
  private static final int[] NO_SUBSCRIBERS = {0};

  /** Element 0 of an array is the count of the subscribers that follow it. */
  private int[][] subscribersBySlot = new int[0][];

  private final IntArrayList freeGroups = new IntArrayList();
  private final IntConsumer onSessionChanged;
  private long[] changedBitsByGroup = new long[INITIAL_GROUP_COUNT];
  private int[] sessionByGroup = new int[INITIAL_GROUP_COUNT];
  private int groupCount;

  /** {@code onSessionChanged} is called for a group's first change since {@link #takeChanges}. */
  Subscriptions(IntConsumer onSessionChanged) {
    this.onSessionChanged = onSessionChanged;
  }

  /** Returns the index of a new session, which is also its first group. */
  int allocateSession() {
    if (freeGroups.isEmpty()) {
      if (groupCount == sessionByGroup.length) {
        changedBitsByGroup = Arrays.copyOf(changedBitsByGroup, 2 * groupCount);
        sessionByGroup = Arrays.copyOf(sessionByGroup, 2 * groupCount);
      }
      freeGroups.addInt(groupCount++);
    }
    int group = freeGroups.popInt();
    sessionByGroup[group] = group;
    return group;
  }

  int allocateGroup(int session) {
    int group = allocateSession();
    sessionByGroup[group] = session;
    return group;
  }

  /** The group must have no subscribers. */
  void releaseGroup(int group) {
    changedBitsByGroup[group] = 0;
    freeGroups.addInt(group);
  }

  void addSubscriber(int slot, int subscriber) {
    int slotCount = subscribersBySlot.length;
    if (slot >= slotCount) {
      subscribersBySlot = Arrays.copyOf(subscribersBySlot, 2 * slot + 1);
      Arrays.fill(subscribersBySlot, slotCount, subscribersBySlot.length, NO_SUBSCRIBERS);
    }
    int[] subscribers = subscribersBySlot[slot];
    if (subscribers[0] + 1 == subscribers.length) {
      subscribers = Arrays.copyOf(subscribers, Math.max(4, 2 * subscribers.length));
      subscribersBySlot[slot] = subscribers;
    }
    subscribers[++subscribers[0]] = subscriber;
  }

  /** Also clears the subscriber's change. */
  void removeSubscriber(int slot, int subscriber) {
    int[] subscribers = subscribersBySlot[slot];
    int index = subscribers[0];
    while (subscribers[index] != subscriber) {
      index--;
    }
    subscribers[index] = subscribers[subscribers[0]];
    if (--subscribers[0] < subscribers.length / 8) {
      subscribersBySlot[slot] = Arrays.copyOf(subscribers, subscribers.length / 2);
    }
    changedBitsByGroup[subscriber / GROUP_SIZE] &= ~getBit(subscriber);
  }

  /** Replaces {@code source} by {@code target} of the same session, which takes over its change. */
  void moveSubscriber(int slot, int source, int target) {
    if ((changedBitsByGroup[source / GROUP_SIZE] & getBit(source)) != 0) {
      changedBitsByGroup[target / GROUP_SIZE] |= getBit(target);
    }
    removeSubscriber(slot, source);
    addSubscriber(slot, target);
  }

  void markSlot(int slot) {
    int[] subscribers = slot < subscribersBySlot.length ? subscribersBySlot[slot] : NO_SUBSCRIBERS;
    for (int index = 1; index <= subscribers[0]; index++) {
      int group = subscribers[index] / GROUP_SIZE;
      long bits = changedBitsByGroup[group];
      changedBitsByGroup[group] = bits | getBit(subscribers[index]);
      if (bits == 0) {
        onSessionChanged.accept(sessionByGroup[group]);
      }
    }
  }

  void markAllSlots() {
    for (int slot = 0; slot < subscribersBySlot.length; slot++) {
      markSlot(slot);
    }
  }

  long peekChanges(int group) {
    return changedBitsByGroup[group];
  }

  /** Returns and clears the bits of the group's changed subscribers. */
  long takeChanges(int group) {
    long bits = changedBitsByGroup[group];
    changedBitsByGroup[group] = 0;
    return bits;
  }

  private static long getBit(int subscriber) {
    return 1L << (subscriber % GROUP_SIZE);
  }
}
