package io.tidelog.broker.fetch;

import io.tidelog.broker.diagnostics.ClientCounters;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.partition.WireTopicTable;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.history.api.ReadResult;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one connection fetches. The entries outlive requests even if the client uses
 * no session, so that subscriptions and cold reads do too. A response looks only at the candidates,
 * which are the entries that the client or the log changed. Confined to the connection's network
 * loop.
 */
final class FetchSession implements EntryTable.ChangeListener {
  private static final int MAX_ENTRY_COUNT = 1 << 16;
  private static final int NO_LEADER_EPOCH = -1;

  final EntryTable entries;
  private final FetchService service;
  private final FetchRequest request;
  private final ArrayList<FetchEntry> candidates = new ArrayList<>(2);
  private int sessionId;
  private int nextEpoch;
  private int fullRequestNumber;
  private int responseNumber;
  private boolean hasForgottenEntries;
  private boolean partitionsChanged;

  @SuppressWarnings("UnusedVariable") // See RequestProcessor.prefetchState.
  private long prefetchResult;

  /** Includes the entries of unknown partitions, which are only candidates, until one response. */
  private int entryCount;

  FetchSession(FetchService service, FetchRequest request, EntryTable entries) {
    this.service = service;
    this.request = request;
    this.entries = entries;
  }

  /** Returns the session's id, or 0 if the client has none. */
  int getSessionId() {
    return sessionId;
  }

  int getResponseNumber() {
    return responseNumber;
  }

  /** Makes the client's next incremental request fail, so that it lists its partitions again. */
  void invalidateEpoch() {
    nextEpoch = FetchRequest.FINAL_EPOCH;
  }

  /** Returns whether the next request probably adds no partition. */
  boolean isStable() {
    return !partitionsChanged && !hasForgottenEntries;
  }

  List<FetchEntry> getCandidates() {
    return candidates;
  }

  /** Makes the entries whose partitions changed since the previous call candidates. */
  void collectChanges() {
    entries.takeChanges(this);
  }

  @Override
  public void onEntryChanged(FetchEntry entry) {
    addCandidate(entry);
  }

  void addAllCandidates() {
    for (int index = 0; index < entries.getCount(); index++) {
      addCandidate(entries.getEntry(index));
    }
  }

  /** Reads the request's partitions, and returns the error of the whole request. */
  Errors applyRequest(WireReader reader) {
    partitionsChanged = false;
    if (request.isFull()) {
      applyFullRequest(reader);
      return Errors.NONE;
    }
    if (request.sessionId == 0 || request.sessionId != sessionId) {
      return Errors.FETCH_SESSION_ID_NOT_FOUND;
    }
    return request.sessionEpoch == nextEpoch && applyIncrementalRequest(reader)
        ? Errors.NONE
        : Errors.INVALID_FETCH_SESSION_EPOCH;
  }

  /**
   * Records that the evaluated candidates were sent. Those that got records move to the end, so
   * that a size limit starves no partition.
   */
  void commitResponse(
      FetchLoop loop, ClientCounters clientCounters, @Nullable ColdReadScheduler coldReads) {
    List<FetchEntry> servedEntries = loop.servedEntries;
    servedEntries.clear();
    responseNumber++;
    int recordBytes = 0;
    int keptCount = 0;
    for (int index = 0; index < candidates.size(); index++) {
      FetchEntry entry = candidates.get(index);
      markAsSent(entry, clientCounters, coldReads);
      if (entry.recordBytes > 0) {
        recordBytes += entry.recordBytes;
        loop.hotReader.recordFetch(entry.slot, entry.recordBytes);
        entry.servedResponseNumber = responseNumber;
        servedEntries.add(entry);
      } else if (entry.needsEvaluation) {
        candidates.set(keptCount++, entry);
      } else {
        entry.candidate = false;
      }
    }
    for (int index = 0; index < servedEntries.size(); index++) {
      candidates.set(keptCount++, servedEntries.get(index));
    }
    while (candidates.size() > keptCount) {
      candidates.removeLast();
    }
    removeUnknownEntries();
    service.metrics.recordFetch(recordBytes, clientCounters);
  }

  /** Removes the forgotten entries that no request has listed since the previous call. */
  void removeForgottenEntries() {
    if (!hasForgottenEntries) {
      return;
    }
    hasForgottenEntries = false;
    for (int index = entries.getCount() - 1; index >= 0; index--) {
      FetchEntry entry = entries.getEntry(index);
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
    while (entries.getCount() > 0) {
      removeEntry(entries.getEntry(entries.getCount() - 1));
    }
    candidates.clear();
  }

  private void addCandidate(FetchEntry entry) {
    if (!entry.candidate && !entry.forgotten) {
      entry.candidate = true;
      candidates.add(entry);
    }
  }

  private void markAsSent(
      FetchEntry entry, ClientCounters clientCounters, @Nullable ColdReadScheduler coldReads) {
    entry.hasNewOffsets = false;
    if (entry.error != Errors.NONE) {
      if (entry.details != null) {
        entry.details.reachedLostRange = false;
      }
      service.metrics.recordError(entry.error, entry.topic, clientCounters);
    } else if (entry.recordBytes > 0) {
      entry.topic.getCounters().recordFetch(entry.recordBytes);
      ReadResult coldResult = entry.getColdResult();
      if (coldResult != null) {
        service.metrics.recordColdBytes(entry.recordBytes);
        service.metrics.recordLagGrowth(
            entry
                .getOrCreateDetails()
                .measureGrowthBytes(
                    entry.highWatermark,
                    entry.recordBytes,
                    coldResult.nextOffset() - entry.fetchOffset,
                    request.connection.getTimeNs()));
        boolean sentWhole = entry.recordBytes == coldResult.batches().readableBytes();
        entry.getOrCreateDetails().markAsSent(coldResult);
        if (sentWhole && coldReads != null) {
          coldReads.startNextRead(entry, entry.recordBytes, coldResult.nextOffset());
        }
      }
    }
  }

  /** Replaces the partitions with those of a full request, which become candidates in its order. */
  private void applyFullRequest(WireReader reader) {
    removeUnknownEntries();
    for (int index = 0; index < candidates.size(); index++) {
      candidates.get(index).candidate = false;
    }
    candidates.clear();
    fullRequestNumber++;
    boolean allKnown = readPartitions(reader);
    // The rack follows the forgotten topics, of which a first request has none.
    if (fullRequestNumber == 1
        && request.version >= FetchRequest.FIRST_READ_REPLICA_VERSION
        && reader.readLength() == 0) {
      service
          .metrics
          .getClientCounters(request.connection.getClient())
          .setRack(reader.readNullableString());
    }
    if (!allKnown || entries.getCount() > candidates.size()) {
      partitionsChanged = true;
      for (int index = entries.getCount() - 1; index >= 0; index--) {
        if (entries.getEntry(index).fullRequestNumber != fullRequestNumber) {
          removeEntry(entries.getEntry(index));
        }
      }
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
  private boolean applyIncrementalRequest(WireReader reader) {
    nextEpoch = nextEpoch == Integer.MAX_VALUE ? 1 : nextEpoch + 1;
    // The request lists the partitions that got records, which are still candidates.
    long sum = 0;
    for (int index = 0; index < candidates.size(); index++) {
      sum += candidates.get(index).prefetchFields();
    }
    prefetchResult += sum;
    if (!readPartitions(reader)) {
      invalidateEpoch();
      return false;
    }
    boolean anyRemoved = false;
    for (int topicCount = reader.readCount(MAX_ENTRY_COUNT); topicCount > 0; topicCount--) {
      WireTopic topic = service.directory.getTopics().readTopic(reader, request.version);
      for (int partitionCount = reader.readCount(MAX_ENTRY_COUNT);
          partitionCount > 0;
          partitionCount--) {
        FetchEntry entry = entries.findEntry(topic.getPartitionId(reader.readInt()));
        if (entry != null) {
          entry.forgotten = true;
          entry.hasNewOffsets = true;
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
   * Returns whether every partition exists. A denied one counts as unknown, which reveals nothing.
   */
  private boolean readPartitions(WireReader reader) {
    WireTopicTable topics = service.directory.getTopics();
    boolean allKnown = true;
    int remainingCount = MAX_ENTRY_COUNT;
    for (int topicCount = reader.readCount(MAX_ENTRY_COUNT); topicCount > 0; topicCount--) {
      WireTopic topic = topics.readTopic(reader, request.version);
      for (int partitionCount = reader.readCount(remainingCount);
          partitionCount > 0;
          partitionCount--) {
        FetchEntry entry = findOrAddEntry(topic, reader.readInt());
        readPosition(entry, reader);
        entry.fullRequestNumber = fullRequestNumber;
        entry.forgotten = false;
        entry.listedSinceCheck = true;
        addCandidate(entry);
        allKnown &= entry.partitionId >= 0 && request.guard.isTopicAllowed(topic);
        remainingCount--;
      }
      reader.skipTaggedFields();
    }
    return allKnown;
  }

  private void readPosition(FetchEntry entry, WireReader reader) {
    short version = request.version;
    int leaderEpoch =
        version >= FetchRequest.FIRST_LEADER_EPOCH_VERSION ? reader.readInt() : NO_LEADER_EPOCH;
    entry.setPosition(reader.readLong(), leaderEpoch);
    reader.skipBytes(reader.isFlexible() ? Integer.BYTES : 0); // The last fetched epoch.
    entry.requestHasLogStartOffset =
        version >= FetchRequest.FIRST_LOG_START_OFFSET_VERSION && reader.readLong() >= 0;
    entry.maxBytes = Math.max(0, reader.readInt());
    reader.skipTaggedFields();
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged topic keeps its instance.
  private FetchEntry findOrAddEntry(WireTopic topic, int partitionIndex) {
    FetchEntry entry = entries.findEntry(topic.getPartitionId(partitionIndex));
    if (entry == null) {
      if (entryCount > 0 && entryCount % FetchEntryBudget.BLOCK_ENTRY_COUNT == 0) {
        service.entryBudget.reserveBlock(request.connection.getClient().getTenant());
      }
      entryCount++;
      partitionsChanged = true;
      entry = new FetchEntry(topic, partitionIndex);
      entry.servedResponseNumber = responseNumber - Integer.MAX_VALUE / 2;
      if (entry.partitionId >= 0) {
        entries.addEntry(entry);
      }
    } else if (entry.topic != topic) {
      entry.topic = topic;
    }
    return entry;
  }

  private void removeUnknownEntries() {
    if (entryCount > entries.getCount()) {
      candidates.removeIf(entry -> entry.partitionId < 0);
      candidates.trimToSize();
      while (entryCount > entries.getCount()) {
        releaseEntry();
      }
    }
  }

  private void releaseEntry() {
    entryCount--;
    if (entryCount > 0 && entryCount % FetchEntryBudget.BLOCK_ENTRY_COUNT == 0) {
      service.entryBudget.releaseBlock(request.connection.getClient().getTenant());
    }
  }

  private void removeEntry(FetchEntry entry) {
    entries.removeEntry(entry);
    releaseEntry();
  }
}
