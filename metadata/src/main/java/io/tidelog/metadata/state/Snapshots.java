package io.tidelog.metadata.state;

import io.tidelog.common.codec.FormatVersion;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Stored;
import io.tidelog.metadata.collections.SortedLongMap;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.state.HistoryState;
import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.CoordinatorState;
import io.tidelog.metadata.model.StoredTime;
import io.tidelog.metadata.model.Topic;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot format: the format version, a length-prefixed header, one length-prefixed record of
 * partitions per topic, and the history's state. The caller stores a checksum.
 */
final class Snapshots {

  @Stored("snapshot-header")
  record Header(
      long version,
      FleetTable.Snapshot fleet,
      TopicTable.Snapshot topics,
      Map<Long, Integer> pinnedBrokerIds,
      CoordinatorState coordinatorState,
      Map<Integer, Long> drainVersionsByBrokerId,
      List<Acl> acls,
      @Nullable StoredTime storedTime,
      UnverifiedEnds unverifiedEnds,
      List<AuditEvent> auditEvents,
      DeletionTable.Snapshot deletions) {}

  @Stored("snapshot-topic-rows")
  record TopicRows(List<PartitionTable.Row> rows) {}

  private static final RecordCodec<Header> HEADER_CODEC = RecordCodec.of(Header.class);
  private static final RecordCodec<TopicRows> ROWS_CODEC = RecordCodec.of(TopicRows.class);

  private static final RecordCodec<HistorySnapshot> HISTORY_CODEC =
      RecordCodec.of(HistorySnapshot.class);

  private Snapshots() {}

  /** Takes time in proportion to the brokers and topics, and copies no partition. */
  static SnapshotImage captureTables(Tables tables, Map<String, byte[]> entries) {
    var header =
        new Header(
            tables.changes.getVersion(),
            tables.fleet.createSnapshot(),
            tables.topics.createSnapshot(entries),
            new TreeMap<>(tables.partitions.getPinnedBrokerIds()),
            tables.partitions.getCoordinatorState(),
            tables.drains.createSnapshot(),
            tables.acls.getAcls().listAll(),
            tables.storedTime,
            tables.unverifiedEnds,
            tables.audit.listEvents(),
            tables.deletions.createSnapshot());
    SortedLongMap<PartitionTable.Row> rows = tables.partitions.getRowSnapshot();
    HistoryState history = tables.createHistoryImage();
    return stream -> {
      var output = new DataOutputStream(stream);
      output.writeInt(FormatVersion.CURRENT);
      writeRecord(output, HEADER_CODEC.encodeValue(header));
      Iterator<PartitionTable.Row> nextRows = rows.getValues().iterator();
      for (Topic topic : header.topics().topics()) {
        List<PartitionTable.Row> topicRows = new ArrayList<>(topic.partitionCount());
        while (topicRows.size() < topic.partitionCount()) {
          topicRows.add(nextRows.next());
        }
        writeRecord(output, ROWS_CODEC.encodeValue(new TopicRows(topicRows)));
      }
      // This record is most of a snapshot, so it is encoded twice instead of being buffered.
      HistorySnapshot historySnapshot = history.createSnapshot();
      output.writeInt(HISTORY_CODEC.computeSizeBytes(historySnapshot));
      HISTORY_CODEC.writeValue(historySnapshot, output);
    };
  }

  static Tables readTables(InputStream stream) throws IOException {
    var input = new DataInputStream(stream);
    int formatVersion = input.readInt();
    if (!FormatVersion.isReadable(formatVersion)) {
      throw new IOException(
          "The snapshot has formatVersion="
              + formatVersion
              + "; expected "
              + FormatVersion.CURRENT);
    }
    Header header = HEADER_CODEC.decodeValue(readRecord(input));
    var tables = new Tables();
    tables.changes.beginVersion(header.version());
    tables.fleet.loadSnapshot(header.fleet());
    tables.topics.loadSnapshot(header.topics());
    tables.acls.loadAcls(header.acls());
    header.pinnedBrokerIds().forEach(tables.partitions::pinPartition);
    tables.partitions.setCoordinatorState(header.coordinatorState());
    tables.storedTime = header.storedTime();
    tables.deletions.loadSnapshot(header.deletions());
    tables.audit.addEvents(header.auditEvents());
    tables.unverifiedEnds = header.unverifiedEnds();
    tables.drains.loadSnapshot(header.drainVersionsByBrokerId());
    for (int index = 0; index < header.topics().topics().size(); index++) {
      ROWS_CODEC.decodeValue(readRecord(input)).rows().forEach(tables.partitions::loadRow);
    }
    tables.history = new HistoryState(tables, HISTORY_CODEC.decodeValue(readRecord(input)));
    tables.changes.markSnapshotLoaded();
    return tables;
  }

  private static void writeRecord(DataOutputStream output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static byte[] readRecord(DataInputStream input) throws IOException {
    int sizeBytes = input.readInt();
    byte[] bytes = input.readNBytes(Math.max(0, sizeBytes));
    if (bytes.length != sizeBytes) {
      throw new IOException("The snapshot ends within a record of sizeBytes=" + sizeBytes);
    }
    return bytes;
  }
}
