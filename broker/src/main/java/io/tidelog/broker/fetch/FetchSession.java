package io.tidelog.broker.fetch;

import io.tidelog.broker.network.Connection;
import io.tidelog.broker.partition.TrafficCounters;
import io.tidelog.broker.partition.TrafficMetrics;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.security.DataRequestAuthorizer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;
import org.apache.kafka.common.protocol.Errors;

/**
 * The partitions that one connection fetches. The entries outlive requests even if the client uses
 * no session, so that subscriptions and cold reads do too. A response looks only at the candidates,
 * which are the entries that the client or the log changed. Confined to the connection's network
 * loop.
 */
final class FetchSession {
  private static final int MAX_ENTRY_COUNT = 1 << 16;
  private static final int NO_LEADER_EPOCH = -1;

  private final FetchService service;
  private final Connection connection;
  private final DataRequestAuthorizer guard;
  private final Runnable onChanged;
  private final Long2ObjectHashMap<FetchEntry> entries = new Long2ObjectHashMap<>();
  private final ArrayList<FetchEntry> candidates = new ArrayList<>();
  private final ArrayList<FetchEntry> servedCandidates = new ArrayList<>();
  private int sessionId;
  private int nextEpoch;
  private int partitionHash;
  private int fullRequestNumber;
  private long responseNumber;
  private boolean hasForgottenEntries;

  @SuppressWarnings("UnusedVariable") // See RequestProcessor.prefetchState.
  private long prefetchResult;

  /** Includes the entries of unknown partitions, which are only candidates, until one response. */
  private int entryCount;

  FetchSession(
      FetchService service,
      Connection connection,
      DataRequestAuthorizer guard,
      Runnable onChanged) {
    this.guard = guard;
    this.onChanged = onChanged;
    this.service = service;
    this.connection = connection;
  }

  /** Returns the session's id, or 0 if the client has none. */
  int getSessionId() {
    return sessionId;
  }

  /** Makes the client's next incremental request fail, so that it lists its partitions again. */
  void invalidateEpoch() {
    nextEpoch = FetchRequest.FINAL_EPOCH;
  }

  /** Returns a value that is equal for sessions with the same partitions. */
  int getPartitionHash() {
    return partitionHash;
  }

  List<FetchEntry> getCandidates() {
    return candidates;
  }

  /** See {@link RequestProcessor#prefetchState}. */
  int prefetchState() {
    return entries.size()
        + (candidates.isEmpty() ? 0 : candidates.getFirst().hotRange.getSizeBytes());
  }

  void forEachEntry(Consumer<FetchEntry> action) {
    entries.values().forEach(action);
  }

  /** Makes the next response evaluate {@code entry}, whose partition has changed. */
  void onEntryChanged(FetchEntry entry) {
    if (!entry.forgotten) {
      addCandidate(entry);
      onChanged.run();
    }
  }

  /** Reads the request's partitions, and returns the error of the whole request. */
  Errors applyRequest(FetchRequest request, WireReader reader) {
    if (request.isFull()) {
      applyFullRequest(request, reader);
      return Errors.NONE;
    }
    if (request.sessionId == 0 || request.sessionId != sessionId) {
      return Errors.FETCH_SESSION_ID_NOT_FOUND;
    }
    return request.sessionEpoch == nextEpoch && applyIncrementalRequest(request, reader)
        ? Errors.NONE
        : Errors.INVALID_FETCH_SESSION_EPOCH;
  }

  /** The next request lists the partitions that got records, which are still candidates. */
  private void prefetchCandidates() {
    long sum = FetchEntry.prefetchEntries(candidates);
    for (int index = 0; index < candidates.size(); index++) {
      sum += entries.containsKey(candidates.get(index).partitionId) ? 1 : 0;
    }
    prefetchResult += sum;
  }

  private void addCandidate(FetchEntry entry) {
    if (!entry.candidate) {
      entry.candidate = true;
      candidates.add(entry);
    }
  }

  /** Replaces the partitions with those of a full request, which become candidates in its order. */
  private void applyFullRequest(FetchRequest request, WireReader reader) {
    removeUnknownEntries();
    candidates.forEach(entry -> entry.candidate = false);
    candidates.clear();
    fullRequestNumber++;
    boolean allKnown = readPartitions(request, reader);
    if (!allKnown || entries.size() > candidates.size()) {
      List.copyOf(entries.values()).stream()
          .filter(entry -> entry.fullRequestNumber != fullRequestNumber)
          .forEach(this::removeEntry);
    }
    // A session cannot hold unknown partitions, and its client would not list them again.
    sessionId =
        request.sessionEpoch == FetchRequest.INITIAL_EPOCH && allKnown
            ? service.allocateSessionId()
            : 0;
    nextEpoch = 1;
  }

  /**
   * Returns false if the request adds an unknown partition, which only a full request can report.
   */
  private boolean applyIncrementalRequest(FetchRequest request, WireReader reader) {
    nextEpoch = nextEpoch == Integer.MAX_VALUE ? 1 : nextEpoch + 1;
    prefetchCandidates();
    if (!readPartitions(request, reader)) {
      invalidateEpoch();
      return false;
    }
    boolean anyRemoved = false;
    for (int topicCount = reader.readCount(MAX_ENTRY_COUNT); topicCount > 0; topicCount--) {
      WireTopic topic = service.directory.getTopics().readTopic(reader, request.version);
      for (int partitionCount = reader.readCount(MAX_ENTRY_COUNT);
          partitionCount > 0;
          partitionCount--) {
        FetchEntry entry = entries.get(topic.getPartitionId(reader.readInt()));
        if (entry != null) {
          entry.markAsForgotten();
          hasForgottenEntries = true;
          anyRemoved |= entry.candidate;
          entry.candidate = false;
        }
      }
      reader.skipTaggedFields();
    }
    if (anyRemoved) {
      candidates.removeIf(entry -> entry.forgotten);
    }
    return true;
  }

  /**
   * Records that the evaluated candidates were sent. Those that got records move to the end, so
   * that a size limit starves no partition.
   */
  void commitResponse(TrafficMetrics metrics, TrafficCounters principalCounters) {
    responseNumber++;
    int recordBytes = 0;
    int keptCount = 0;
    for (int index = 0; index < candidates.size(); index++) {
      FetchEntry entry = candidates.get(index);
      entry.markAsSent(metrics, principalCounters);
      if (entry.recordBytes > 0) {
        recordBytes += entry.recordBytes;
        entry.servedResponseNumber = responseNumber;
        servedCandidates.add(entry);
      } else if (entry.needsEvaluation) {
        candidates.set(keptCount++, entry);
      } else {
        entry.candidate = false;
      }
    }
    for (int index = 0; index < servedCandidates.size(); index++) {
      candidates.set(keptCount++, servedCandidates.get(index));
    }
    servedCandidates.clear();
    while (candidates.size() > keptCount) {
      candidates.removeLast();
    }
    removeUnknownEntries();
    metrics.recordFetch(recordBytes, principalCounters);
  }

  /** Removes the forgotten entries that no request has listed since the previous call. */
  void removeForgottenEntries() {
    if (!hasForgottenEntries) {
      return;
    }
    hasForgottenEntries = false;
    for (FetchEntry entry : List.copyOf(entries.values())) {
      if (entry.forgotten && !entry.listedSinceCheck) {
        removeEntry(entry);
      } else {
        hasForgottenEntries |= entry.forgotten;
        entry.listedSinceCheck = false;
      }
    }
  }

  void discardColdReads() {
    candidates.forEach(FetchEntry::discardColdRead);
  }

  void removeAllEntries() {
    removeUnknownEntries();
    List.copyOf(entries.values()).forEach(this::removeEntry);
    candidates.clear();
  }

  /**
   * Returns whether every partition exists. A denied one counts as unknown, which reveals nothing.
   */
  private boolean readPartitions(FetchRequest request, WireReader reader) {
    boolean allKnown = true;
    int remainingCount = MAX_ENTRY_COUNT;
    for (int topicCount = reader.readCount(MAX_ENTRY_COUNT); topicCount > 0; topicCount--) {
      WireTopic topic = service.directory.getTopics().readTopic(reader, request.version);
      for (int partitionCount = reader.readCount(remainingCount);
          partitionCount > 0;
          partitionCount--) {
        FetchEntry entry = findOrAddEntry(topic, reader.readInt());
        readPosition(entry, request, reader);
        entry.fullRequestNumber = fullRequestNumber;
        entry.forgotten = false;
        entry.listedSinceCheck = true;
        addCandidate(entry);
        allKnown &= entry.partitionId >= 0 && guard.isTopicAllowed(topic);
        remainingCount--;
      }
      reader.skipTaggedFields();
    }
    return allKnown;
  }

  private void readPosition(FetchEntry entry, FetchRequest request, WireReader reader) {
    short version = request.version;
    entry.expectedLeaderEpoch =
        version >= FetchRequest.FIRST_LEADER_EPOCH_VERSION ? reader.readInt() : NO_LEADER_EPOCH;
    entry.setFetchOffset(reader.readLong());
    reader.skipBytes(reader.isFlexible() ? Integer.BYTES : 0); // The last fetched epoch.
    entry.requestHasLogStartOffset =
        version >= FetchRequest.FIRST_LOG_START_OFFSET_VERSION && reader.readLong() >= 0;
    entry.maxBytes = Math.max(0, reader.readInt());
    reader.skipTaggedFields();
  }

  private FetchEntry findOrAddEntry(WireTopic topic, int partitionIndex) {
    FetchEntry entry = entries.get(topic.getPartitionId(partitionIndex));
    if (entry == null) {
      if (entryCount > 0 && entryCount % FetchEntryBudget.BLOCK_ENTRY_COUNT == 0) {
        service.entryBudget.reserveBlock(connection.getClient().getTenant());
      }
      entryCount++;
      entry = new FetchEntry(this, topic, partitionIndex);
      if (entry.partitionId >= 0) {
        service.getLoop(connection).addSubscriber(entry);
        entries.put(entry.partitionId, entry);
        partitionHash ^= Hashing.hash(entry.partitionId);
      }
    }
    entry.topic = topic;
    return entry;
  }

  private void removeUnknownEntries() {
    if (entryCount > entries.size()) {
      candidates.removeIf(entry -> entry.partitionId < 0);
      candidates.trimToSize();
      while (entryCount > entries.size()) {
        releaseEntry();
      }
    }
  }

  private void releaseEntry() {
    entryCount--;
    if (entryCount > 0 && entryCount % FetchEntryBudget.BLOCK_ENTRY_COUNT == 0) {
      service.entryBudget.releaseBlock(connection.getClient().getTenant());
    }
  }

  private void removeEntry(FetchEntry entry) {
    entries.remove(entry.partitionId);
    partitionHash ^= Hashing.hash(entry.partitionId);
    service.getLoop(connection).removeSubscriber(entry);
    releaseEntry();
    entry.setPartition(null);
  }
}
