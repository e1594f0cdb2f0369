package io.tidelog.broker.share;

import io.tidelog.broker.network.ClientState;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The partitions that one member fetches from this broker. Guarded by the share lock. */
final class ShareSession {
  /** One partition of the session, which need not exist or be owned here. */
  static final class Entry {
    final PartitionKey key;
    @Nullable SharePartition partition;

    /** Whether the partition's claim has been valid since the session added it. */
    boolean verified;

    Errors error = Errors.NONE;
    Errors reportedError = Errors.NONE;

    Entry(PartitionKey key) {
      this.key = key;
    }
  }

  final ActiveGroup group;
  final String memberId;
  final ClientState client;

  /** The first entry was served longest ago. */
  final SequencedMap<PartitionKey, Entry> entriesByKey = new LinkedHashMap<>();

  int nextEpoch = 1;
  @Nullable PendingFetch pendingFetch;

  ShareSession(ActiveGroup group, String memberId, ClientState client) {
    this.group = group;
    this.memberId = memberId;
    this.client = client;
  }

  void removeEntry(PartitionKey key) {
    Entry entry = entriesByKey.remove(key);
    if (entry != null) {
      detachEntry(entry);
    }
  }

  void detachEntry(Entry entry) {
    if (entry.partition != null) {
      entry.partition.sessions.remove(this);
      entry.partition = null;
    }
    entry.verified = false;
  }

  /** Ends the previous request, which the member no longer awaits if it has not been answered. */
  void endRequest() {
    if (pendingFetch != null) {
      pendingFetch.cancelFetch();
    }
  }
}
