package io.tidelog.broker.produce;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.partition.WireTopicTable;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.security.DataRequestAuthorizer;
import io.tidelog.log.api.AppendCommands;
import java.util.Arrays;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A Produce request that is parsed in place. Each partition is one of its {@link AppendCommands}.
 * Only a batch that is not regular, or that the log does not append as such, gets a {@link
 * ProduceEntry}, which then has its outcome. Reusable.
 */
final class ProduceRequest {
  static final short MIN_VERSION = 3;
  static final short MAX_VERSION = 13;
  static final short FIRST_HINT_VERSION = 10;

  private static final short FIRST_FLEXIBLE_VERSION = 9;
  private static final int MAX_ENTRY_COUNT = 1 << 16;

  short version;
  int correlationId;
  @Nullable String transactionalId;
  short acks;
  int timeoutMs;
  int throttleMs;
  boolean hasRecordErrors;
  final AppendCommands commands = new AppendCommands();

  /** The commands below this index are valid or refused. */
  int validatedCount;

  ClientProfile client = ClientProfile.UNKNOWN;
  @Nullable ProduceEntry firstTransactionalEntry;

  // Each topic's commands end at its index. Adjacent topics differ, and none is empty.
  private WireTopic[] topics = new WireTopic[1];
  private int[] topicEndIndexes = new int[1];
  private int topicCount;

  /** By command. The entry of a regular one is absent, or left from an earlier request. */
  private @Nullable ProduceEntry[] entries = new ProduceEntry[0];

  private boolean hasEntries;

  void parseFields(short version, int correlationId, WireReader reader, WireTopicTable topicTable) {
    this.version = version;
    this.correlationId = correlationId;
    commands.clearCommands();
    validatedCount = 0;
    topicCount = 0;
    hasEntries = false;
    hasRecordErrors = false;
    firstTransactionalEntry = null;
    reader.skipNullableString();
    reader.setFlexible(isFlexible());
    reader.skipTaggedFields();
    transactionalId = reader.readNullableString();
    acks = reader.readShort();
    timeoutMs = reader.readInt();
    int listedTopicCount = reader.readCount(MAX_ENTRY_COUNT);
    for (int topicIndex = 0; topicIndex < listedTopicCount; topicIndex++) {
      WireTopic topic = topicTable.readTopic(reader, version);
      reader.checkUnknownTopicCount();
      int partitionCount = reader.readCount(MAX_ENTRY_COUNT - commands.getCount());
      reader.checkElementCount(listedTopicCount + commands.getCount() + partitionCount);
      for (; partitionCount > 0; partitionCount--) {
        int partitionIndex = reader.readInt();
        int sizeBytes = Math.max(0, reader.readLength());
        addBatch(
            topic, partitionIndex, reader.skipBytes(sizeBytes) - reader.getStartIndex(), sizeBytes);
        reader.skipTaggedFields();
      }
      reader.skipTaggedFields();
    }
    reader.skipTaggedFields();
  }

  /** {@code position} is relative to the start of the request. */
  @SuppressWarnings("ReferenceEquality") // The batches of one topic share its instance.
  void addBatch(WireTopic topic, int partitionIndex, int position, int sizeBytes) {
    if (topicCount == 0 || topics[topicCount - 1] != topic) {
      if (topicCount == topics.length) {
        topics = Arrays.copyOf(topics, 2 * topicCount);
        topicEndIndexes = Arrays.copyOf(topicEndIndexes, 2 * topicCount);
      }
      topics[topicCount++] = topic;
    }
    long partitionId = topic.getPartitionId(partitionIndex);
    commands.addCommand(partitionId, position, sizeBytes);
    topicEndIndexes[topicCount - 1] = commands.getCount();
    if (partitionId < 0) {
      getEntry(commands.getCount() - 1).partitionIndex = partitionIndex;
    }
  }

  boolean isFlexible() {
    return version >= FIRST_FLEXIBLE_VERSION;
  }

  /** Loads what the response needs first into the CPU's cache. */
  long prefetchOutcome() {
    return topicCount == 0
        ? 0
        : commands.getBaseOffset(0) + topicEndIndexes[0] + topics[0].getTopicNumber();
  }

  int getTopicCount() {
    return topicCount;
  }

  WireTopic getTopic(int topicIndex) {
    return topics[topicIndex];
  }

  int getTopicEndIndex(int topicIndex) {
    return topicEndIndexes[topicIndex];
  }

  /** Returns whether any command has an entry. */
  boolean hasEntries() {
    return hasEntries;
  }

  /** Returns the command's entry, and makes the command irregular if it has none. */
  ProduceEntry getEntry(int index) {
    return commands.isIrregular(index) ? requireNonNull(entries[index]) : createEntry(index);
  }

  /** Returns whether the batch has been appended or refused. */
  boolean isDecided(int index) {
    return commands.isIrregular(index) ? getEntry(index).decided : commands.isAppended(index);
  }

  /** Returns the commit on which the outcome of a decided batch depends. */
  long getCommitSequence(int index) {
    return commands.isAppended(index)
        ? commands.getCommitSequence(index)
        : getEntry(index).commitSequence;
  }

  /** Returns the end of the commands that one task of the log's thread may append. */
  int findSliceEnd() {
    int count = commands.getCount();
    if (count <= WireReader.MAX_INLINE_ELEMENT_COUNT) {
      return count;
    }
    int index = 0;
    while (index < count && isDecided(index)) {
      index++;
    }
    return Math.min(count, index + WireReader.MAX_INLINE_ELEMENT_COUNT);
  }

  void refuseUnauthorizedEntries(DataRequestAuthorizer guard) {
    boolean transactionAllowed =
        transactionalId == null || guard.isTransactionAllowed(transactionalId);
    for (int topicIndex = 0, index = 0; topicIndex < topicCount; topicIndex++) {
      if (!transactionAllowed || !guard.isTopicAllowed(topics[topicIndex])) {
        for (; index < topicEndIndexes[topicIndex]; index++) {
          getEntry(index)
              .setError(
                  transactionAllowed
                      ? Errors.TOPIC_AUTHORIZATION_FAILED
                      : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
        }
      }
      index = topicEndIndexes[topicIndex];
    }
  }

  private ProduceEntry createEntry(int index) {
    int found = Arrays.binarySearch(topicEndIndexes, 0, topicCount, index);
    WireTopic topic = topics[found >= 0 ? found + 1 : -found - 1];
    if (index >= entries.length) {
      entries = Arrays.copyOf(entries, commands.getCapacity());
    }
    ProduceEntry entry = entries[index];
    if (entry == null) {
      entry = new ProduceEntry(topic);
      entries[index] = entry;
    }
    entry.loadCommand(topic, commands, index);
    commands.markAsIrregular(index);
    hasEntries = true;
    return entry;
  }
}
