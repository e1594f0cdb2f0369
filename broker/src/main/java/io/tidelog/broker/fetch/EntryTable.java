package io.tidelog.broker.fetch;

import static io.tidelog.broker.fetch.Subscriptions.GROUP_SIZE;

import io.tidelog.log.api.ReadablePartition;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one session, at dense indexes, and their {@link Subscriptions}. An entry follows
 * the slot of its partition, as the bit at its index. Confined to the connection's network loop.
 */
final class EntryTable {
  interface ChangeListener {
    void onEntryChanged(FetchEntry entry);
  }

  /** A search of this many ids touches less memory than a lookup in a hash table does. */
  private static final int MAX_SEARCHED_COUNT = 8;

  private FetchEntry[] entries = new FetchEntry[2];
  private long[] partitionIds = new long[2];
  private int count;

  /** The index after the last one found. Most clients keep the order of their partitions. */
  private int searchStartIndex;

  /** Is present for more than MAX_SEARCHED_COUNT entries. */
  private @Nullable Long2ObjectHashMap<FetchEntry> entryByPartitionId;

  private Subscriptions subscriptions;

  /** The session's index, which is also the group of the first entries. */
  private int session;

  /** The groups after the first. */
  private final IntArrayList furtherGroups = new IntArrayList();

  EntryTable(Subscriptions subscriptions, int session) {
    this.subscriptions = subscriptions;
    this.session = session;
  }

  int getCount() {
    return count;
  }

  FetchEntry getEntry(int index) {
    return entries[index];
  }

  /** Loads what {@link #findEntry} and {@link #takeChanges} need for the first entries. */
  long prefetchArrays() {
    return partitionIds[0] + entries.length + subscriptions.peekChanges(session);
  }

  @Nullable FetchEntry findEntry(long partitionId) {
    int index = searchStartIndex;
    for (int remaining = Math.min(count, MAX_SEARCHED_COUNT); remaining > 0; remaining--) {
      index = index < count ? index : 0;
      if (partitionIds[index++] == partitionId) {
        searchStartIndex = index;
        return entries[index - 1];
      }
    }
    FetchEntry entry = entryByPartitionId == null ? null : entryByPartitionId.get(partitionId);
    searchStartIndex = entry == null ? searchStartIndex : entry.index + 1;
    return entry;
  }

  /** Passes the entries whose partitions changed since the previous call. */
  void takeChanges(ChangeListener listener) {
    for (int start = 0; start < count; start += GROUP_SIZE) {
      for (long bits = subscriptions.takeChanges(getGroup(start)); bits != 0; bits &= bits - 1) {
        listener.onEntryChanged(entries[start + Long.numberOfTrailingZeros(bits)]);
      }
    }
  }

  /** {@code entry} has no partition yet. */
  void addEntry(FetchEntry entry) {
    if (count == entries.length) {
      entries = Arrays.copyOf(entries, 2 * count);
      partitionIds = Arrays.copyOf(partitionIds, 2 * count);
    }
    entry.index = count;
    partitionIds[count] = entry.partitionId;
    entries[count++] = entry;
    allocateGroups();
    if (entryByPartitionId != null) {
      entryByPartitionId.put(entry.partitionId, entry);
    } else if (count > MAX_SEARCHED_COUNT) {
      entryByPartitionId = new Long2ObjectHashMap<>();
      for (int index = 0; index < count; index++) {
        entryByPartitionId.put(entries[index].partitionId, entries[index]);
      }
    }
  }

  /** The last entry takes the index of {@code entry}, and keeps its change. */
  void removeEntry(FetchEntry entry) {
    setPartition(entry, null);
    if (entryByPartitionId != null) {
      entryByPartitionId.remove(entry.partitionId);
    }
    FetchEntry last = entries[--count];
    if (last.slot != FetchEntry.NO_SLOT) {
      subscriptions.moveSubscriber(
          last.slot, getSubscriber(last.index), getSubscriber(entry.index));
    }
    last.index = entry.index;
    entries[last.index] = last;
    partitionIds[last.index] = last.partitionId;
    Arrays.fill(entries, count, count + 1, null);
    if (count > 0 && count % GROUP_SIZE == 0) {
      subscriptions.releaseGroup(furtherGroups.popInt());
    }
  }

  /** Subscribes {@code entry} to the changes that are published from now on. */
  void setPartition(FetchEntry entry, @Nullable ReadablePartition partition) {
    unsubscribeEntry(entry);
    entry.partition = partition;
    entry.slot = partition == null ? FetchEntry.NO_SLOT : partition.getSlot();
    entry.verified = false;
    subscribeEntry(entry);
    if (entry.details != null) {
      entry.details.resetPartition();
    }
  }

  /** Precedes a move to another loop. */
  void releaseSubscriptions() {
    for (int index = 0; index < count; index++) {
      unsubscribeEntry(entries[index]);
    }
    while (!furtherGroups.isEmpty()) {
      subscriptions.releaseGroup(furtherGroups.popInt());
    }
  }

  /** Follows {@link #releaseSubscriptions}. The changes in between are not reported. */
  void restoreSubscriptions(Subscriptions newSubscriptions, int newSession) {
    subscriptions = newSubscriptions;
    session = newSession;
    allocateGroups();
    for (int index = 0; index < count; index++) {
      subscribeEntry(entries[index]);
    }
  }

  private void allocateGroups() {
    while (count > (furtherGroups.size() + 1) * GROUP_SIZE) {
      furtherGroups.addInt(subscriptions.allocateGroup(session));
    }
  }

  private void subscribeEntry(FetchEntry entry) {
    if (entry.slot != FetchEntry.NO_SLOT) {
      subscriptions.addSubscriber(entry.slot, getSubscriber(entry.index));
    }
  }

  private void unsubscribeEntry(FetchEntry entry) {
    if (entry.slot != FetchEntry.NO_SLOT) {
      subscriptions.removeSubscriber(entry.slot, getSubscriber(entry.index));
    }
  }

  private int getSubscriber(int index) {
    return getGroup(index) * GROUP_SIZE + index % GROUP_SIZE;
  }

  private int getGroup(int index) {
    return index < GROUP_SIZE ? session : furtherGroups.getInt(index / GROUP_SIZE - 1);
  }
}
