package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.inspect.ObjectInspection;
import io.tidelog.log.LogEvent;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.ProducerDescription;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.wal.WalLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what earlier releases stored. Each fixture is a directory with a {@link StoredCluster}, and
 * with what its brokers served before they lost power. A fixture is never rewritten.
 */
class StoredClusterTest {
  private static final int FLAGS_POSITION = 22;
  private static final int TRANSACTIONAL_FLAG = 0x10;
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");
  private static final String DATA_FILE_NAME = "cluster.gz";
  private static final String CONTENT_FILE_NAME = "content.txt";
  private static final RecordCodec<Command> COMMAND_CODEC = RecordCodec.of(Command.class);
  private static final int BROKER_COUNT = 2;

  /** A short run then has staged and compacted objects, and both levels of index pages. */
  private static final Map<String, String> WRITER_SETTINGS =
      Map.of(
          "balancer.enabled", "false",
          "controller.backup.interval.ms", "1000",
          "flush.interval.ms", "500",
          "history.compaction.object.count", "2",
          "history.delete.delay.ms", "0",
          "history.index.fold.extent.count", "2",
          "history.index.page.extent.count", "1",
          "history.poll.interval.ms", "200",
          "history.object.bytes", "4096",
          "volume.attach.hangs.per.thousand", "0");

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> directories = Files.list(FIXTURE_DIRECTORY)) {
      return directories.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void theStoredCommandsLeadToTheStoredSnapshot(Path fixture) throws IOException {
    StoredCluster stored = StoredCluster.readFile(fixture.resolve(DATA_FILE_NAME));
    ClusterState state = stored.loadCluster().getState();
    var replayed = new ClusterState();
    if (!fixture.endsWith("0.1.0")) {
      // Since format 2, a log entry that is no command assigns the cluster's id and level.
      replayed.assignClusterId(
          TopicLookup.fromKafkaId(Uuid.fromString(state.getFleet().getClusterId())));
      replayed.assignFeatureLevel(state.getFeatureLevel());
    }
    Map<Long, byte[]> snapshotsByVersion = new TreeMap<>();
    stored
        .commandsByVersion()
        .forEach(
            (version, command) -> {
              CommandResult result =
                  replayed.applyCommand(version, COMMAND_CODEC.decodeValue(command));
              assertEquals(CommandResult.Status.OK, result.status(), result::toString);
              snapshotsByVersion.put(version, replayed.encodeSnapshot());
            });
    // The snapshot is a follower's, which applies a command only after a later entry confirms it.
    assertArrayEquals(state.encodeSnapshot(), snapshotsByVersion.get(state.getVersion()));
    assertTrue(
        snapshotsByVersion.keySet().stream().filter(version -> version > state.getVersion()).count()
            <= (fixture.endsWith("0.1.0") ? 0 : 1));
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void theStoredObjectsMatchTheSnapshotAndTheBackup(Path fixture) throws IOException {
    SimulatedCluster cluster =
        StoredCluster.readFile(fixture.resolve(DATA_FILE_NAME)).loadCluster();
    FinalChecks.verifyBucket(cluster, cluster.getState());
    ClusterState restored = FinalChecks.restoreBackup(cluster);
    FinalChecks.verifyBucket(cluster, restored);
    assertEquals(
        cluster.getState().getUpdate(Broker.NO_BROKER, 0).topics().stream()
            .map(topic -> topic.isInternal() ? topic : topic.withFirstOffset(1L << 32))
            .toList(),
        restored.getUpdate(Broker.NO_BROKER, 0).topics());
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void newBrokersServeTheStoredContent(Path fixture) throws IOException {
    List<String> expected = Files.readAllLines(fixture.resolve(CONTENT_FILE_NAME));
    List<String> actual =
        recoverContent(StoredCluster.readFile(fixture.resolve(DATA_FILE_NAME))).lines().toList();
    assertEquals(expected.size(), actual.size(), () -> String.join("\n", actual));
    for (int index = 0; index < expected.size(); index++) {
      // A later release may know the offsets of more retries than the one that wrote the fixture.
      String line = expected.get(index);
      String withOffset =
          line.replaceFirst("^baseOffset=(\\d+) .* checksum=\\w+$", "$0 duplicateOf=$1");
      assertEquals(actual.get(index).equals(withOffset) ? withOffset : line, actual.get(index));
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void theStoredFootersDescribeTheirObjects(Path fixture) throws IOException {
    Set<ObjectFooter.Kind> kinds = EnumSet.noneOf(ObjectFooter.Kind.class);
    StoredCluster.readFile(fixture.resolve(DATA_FILE_NAME))
        .objectsByKey()
        .forEach(
            (key, content) -> {
              ObjectId objectId = ObjectKeys.parseKey(key);
              if (objectId != null) {
                var inspection =
                    ObjectInspection.inspectObject(objectId, Unpooled.wrappedBuffer(content));
                assertEquals(List.of(), inspection.problems(), key);
                kinds.add(inspection.footer().kind());
              }
            });
    // This kind exists only between a key compaction and the next index update.
    kinds.remove(ObjectFooter.Kind.PARTITION_ROOT);
    assertEquals(EnumSet.range(ObjectFooter.Kind.DATA, ObjectFooter.Kind.ROOT_PAGES), kinds);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void reportsDamageToTheLastFrameOfAStoredWal(Path fixture) throws IOException {
    SimulatedCluster cluster =
        StoredCluster.readFile(fixture.resolve(DATA_FILE_NAME)).loadCluster();
    Map<Long, Long> damagedPositionByWalEpoch = new TreeMap<>();
    for (Wal wal : cluster.getState().getFleet().getWals()) {
      cluster.getVolumes().getStorage().getBlocks(wal.volumeId()).values().stream()
          .map(StoredFrame::new)
          .filter(frame -> frame.getChecksumSeed() == WalLayout.of(wal).dataRing().checksumSeed())
          .max(Comparator.comparingLong(StoredFrame::getPosition))
          .ifPresent(
              frame -> {
                frame.block()[0] ^= 1;
                damagedPositionByWalEpoch.put(wal.walEpoch(), frame.getPosition());
              });
    }

    cluster.getTrace().tolerateCorruption();
    cluster.getController().electLeader();
    startBrokers(cluster);
    cluster.getScheduler().runFor(10_000);

    assertTrue(
        cluster.getBrokers().stream()
            .anyMatch(broker -> broker.getLog().getEventCount(LogEvent.WAL_CORRUPT) > 0));
    // Recovery does not read a frame that the state ring describes. The upload then finds the
    // damage.
    damagedPositionByWalEpoch.forEach(
        (walEpoch, position) -> {
          Wal wal = cluster.getState().getFleet().findWal(walEpoch);
          assertTrue(
              wal.endPosition() == Wal.UNKNOWN_END || wal.endPosition() > position, wal::toString);
          assertTrue(
              cluster.getBroker(wal.holderBrokerId()).getLog().countCorruptWals() > 0,
              wal::toString);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandoningATailOfVersion1AbortsItsUploadedTransactions(boolean sealed) throws IOException {
    SimulatedCluster cluster =
        StoredCluster.readFile(FIXTURE_DIRECTORY.resolve("0.1.0").resolve(DATA_FILE_NAME))
            .loadCluster();
    Partition stored = cluster.getState().getPartitions().getPartition(PartitionIds.of(1, 0));
    Tail lostTail = stored.tails().getLast();
    long startOffset = lostTail.startOffset();
    cluster.getController().electLeader();
    List<Command> commands = new ArrayList<>();
    if (sealed) {
      // The takeover seals the tail, and cannot upload it.
      cluster.getObjects().setFaultProbability(FakeObjectStore.Fault.LATE_PUT, 1);
      startBrokers(cluster);
      cluster.runUntil(
          "the tail is sealed",
          () -> cluster.getState().getPartitions().getOwnedIds(lostTail.walEpoch()).isEmpty());
    } else {
      for (Broker broker : cluster.getState().getFleet().getBrokers()) {
        commands.add(new SupervisorCommand.FenceBroker(broker.brokerId(), broker.brokerEpoch()));
      }
    }
    commands.add(new OperatorCommand.AbandonWal(lostTail.walEpoch()));
    for (Command command : commands) {
      CommandResult applied =
          cluster.getScheduler().awaitResult(cluster.getOperator().submitCommand(command));
      assertEquals(CommandResult.Status.OK, applied.status(), applied::toString);
    }
    cluster.getObjects().setFaultProbability(FakeObjectStore.Fault.LATE_PUT, 0);
    if (!sealed) {
      startBrokers(cluster);
    }
    cluster.runUntil(
        "the WAL is removed",
        () -> cluster.getState().getFleet().findWal(lostTail.walEpoch()) == null);
    cluster.getScheduler().runFor(10_000);

    assertEquals(
        1,
        cluster.getState().getPartitions().getPartition(stored.partitionId()).lostRanges().size());
    Set<Long> openProducerIds = listOpenProducerIds(cluster, stored, startOffset);
    assertFalse(openProducerIds.isEmpty());
    LeaderPartition owner = findOwner(cluster, stored.partitionId());
    ReadResult result =
        cluster.getScheduler().awaitResult(owner.readCold(startOffset - 1, startOffset, 1 << 20));
    result.batches().release();
    assertEquals(
        openProducerIds,
        result.abortedTransactions().stream()
            .filter(aborted -> aborted.markerOffset() >= startOffset)
            .map(AbortedTransaction::producerId)
            .collect(Collectors.toSet()));
  }

  private static Set<Long> listOpenProducerIds(
      SimulatedCluster cluster, Partition stored, long endOffset) {
    LeaderPartition owner = findOwner(cluster, stored.partitionId());
    Set<Long> producerIds = new TreeSet<>();
    for (long offset = owner.getLogStartOffset(); offset < endOffset; ) {
      ReadResult result =
          cluster.getScheduler().awaitResult(owner.readCold(offset, endOffset, 1 << 20));
      for (MutableRecordBatch batch :
          MemoryRecords.readableRecords(result.batches().nioBuffer()).batches()) {
        if (batch.isControlBatch()) {
          producerIds.remove(batch.producerId());
        } else if (batch.isTransactional()) {
          producerIds.add(batch.producerId());
        }
      }
      result.batches().release();
      offset = result.nextOffset();
    }
    return producerIds;
  }

  /** Also adds the fixture that the system property {@code fixture.name} names. */
  @Test
  void newBrokersServeWhatTheCurrentCodeStores() throws IOException {
    var cluster =
        new SimulatedCluster(
            new SplittableRandom(1), new ClusterConfiguration(0, 4L << 30, WRITER_SETTINGS));
    Map<Long, byte[]> commandsByVersion = new TreeMap<>();
    cluster
        .getController()
        .addCommandListener(
            command ->
                commandsByVersion.put(
                    cluster.getState().getVersion(), COMMAND_CODEC.encodeValue(command)));
    startBrokers(cluster);
    runWorkload(cluster);
    String content = describeContent(cluster);
    FinalChecks.stopNodes(cluster);
    StoredCluster stored = StoredCluster.copyCluster(cluster, commandsByVersion);

    assertEquals(content, recoverContent(stored));

    String fixtureName = System.getProperty("fixture.name");
    if (fixtureName != null) {
      Path fixture = Files.createDirectory(FIXTURE_DIRECTORY.resolve(fixtureName));
      stored.writeFile(fixture.resolve(DATA_FILE_NAME));
      Files.writeString(fixture.resolve(CONTENT_FILE_NAME), content);
    }
  }

  /**
   * Leaves each partition with objects, a sealed tail and an open tail that began with a snapshot.
   */
  private static void runWorkload(SimulatedCluster cluster) {
    for (String name : List.of("events", Topic.CONSUMER_OFFSETS)) {
      cluster
          .getScheduler()
          .awaitResult(cluster.createTopic(name, 1, Map.of("retention.ms", "-1"), List.of(0)));
    }
    // The random workload may abort no transaction.
    for (ReferenceLog reference : cluster.getReferences()) {
      var producer =
          new SimulatedProducer(cluster, reference, SimulatedProducer.Mode.TRANSACTIONAL, 1000);
      producer.produceBatch(20);
      cluster.runUntil("the batch is stored", producer::isIdle);
      producer.bumpEpoch();
      cluster.runUntil("the transaction is aborted", producer::isIdle);
    }
    var workload = new Workload(cluster, 50, 60);
    cluster.getScheduler().runFor(6_000);
    // Uploads fail from now on, and reads succeed.
    cluster.getObjects().setFaultProbability(FakeObjectStore.Fault.LATE_PUT, 1);
    cluster.getScheduler().runFor(1_500);
    cluster.submitCommand(
        new TopicCommand.ReassignPartitions(
            cluster.getReferences().stream()
                .collect(Collectors.toMap(ReferenceLog::getPartitionId, _ -> 1))));
    cluster.getScheduler().runFor(1_500);
    workload.finishProducers();
    for (ReferenceLog reference : cluster.getReferences()) {
      Partition partition =
          cluster.getState().getPartitions().getPartition(reference.getPartitionId());
      assertEquals(2, partition.tails().size(), partition::toString);
      assertTrue(partition.tails().getFirst().startOffset() > 0, partition::toString);
    }
  }

  private static void startBrokers(SimulatedCluster cluster) {
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      cluster.getBrokers().add(new SimulatedBroker(cluster, brokerId));
    }
    cluster.runUntil("every broker has a WAL", cluster::hasAllWalsOpen);
  }

  private static String recoverContent(StoredCluster stored) throws IOException {
    SimulatedCluster cluster = stored.loadCluster();
    cluster.getController().electLeader();
    startBrokers(cluster);
    cluster.runUntil(
        "every partition is on its reassigned broker",
        () ->
            cluster
                .getState()
                .runQuery(new ClusterQuery.ListReassignments())
                .brokerIdByPartitionId()
                .isEmpty());
    return describeContent(cluster);
  }

  private static String describeContent(SimulatedCluster cluster) {
    List<String> lines = new ArrayList<>();
    for (Topic topic : cluster.getState().getUpdate(Broker.NO_BROKER, 0).topics()) {
      long partitionId = PartitionIds.of(topic.topicNumber(), 0);
      cluster.runUntil(topic.name() + " is served", () -> findOwner(cluster, partitionId) != null);
      LeaderPartition partition = findOwner(cluster, partitionId);
      lines.add(
          "topic=%s id=%s configs=%s".formatted(topic.name(), topic.topicId(), topic.configs()));
      describeState(partition, lines);
      describeBatches(cluster, topic, partition, lines);
    }
    return String.join("\n", lines) + "\n";
  }

  private static LeaderPartition findOwner(SimulatedCluster cluster, long partitionId) {
    SimulatedBroker holder = cluster.findHolder(partitionId);
    return holder == null ? null : holder.findActivePartition(partitionId);
  }

  private static void describeState(LeaderPartition partition, List<String> lines) {
    lines.add(
        "logStartOffset=%d lastStableOffset=%d highWatermark=%d"
            .formatted(
                partition.getLogStartOffset(),
                partition.getLastStableOffset(),
                partition.getHighWatermark()));
    List<ProducerDescription> producers = new ArrayList<>(partition.describeProducers());
    producers.sort(Comparator.comparingLong(ProducerDescription::producerId));
    for (ProducerDescription producer : producers) {
      lines.add(
          "producerId=%d epoch=%d lastSequence=%d coordinatorEpoch=%d transactionStartOffset=%d"
              .formatted(
                  producer.producerId(),
                  producer.producerEpoch(),
                  producer.lastSequence(),
                  producer.coordinatorEpoch(),
                  producer.transactionStartOffset()));
    }
    for (KeyedRecord record : partition.getKeyedRecords()) {
      lines.add(
          "key=%s offset=%d producerId=%d epoch=%d valueHash=%08x"
              .formatted(
                  HexFormat.of().formatHex(record.key()),
                  record.offset(),
                  record.producerId(),
                  record.producerEpoch(),
                  Arrays.hashCode(record.value())));
    }
  }

  private static void describeBatches(
      SimulatedCluster cluster, Topic topic, LeaderPartition partition, List<String> lines) {
    Set<AbortedTransaction> abortedTransactions =
        new TreeSet<>(Comparator.comparingLong(AbortedTransaction::markerOffset));
    long offset = partition.getLogStartOffset();
    while (offset < partition.getHighWatermark()) {
      ReadResult result =
          cluster
              .getScheduler()
              .awaitResult(partition.readCold(offset, partition.getHighWatermark(), 1 << 20));
      abortedTransactions.addAll(result.abortedTransactions());
      for (MutableRecordBatch batch :
          MemoryRecords.readableRecords(result.batches().nioBuffer()).batches()) {
        batch.ensureValid();
        lines.add(
            "baseOffset=%d leaderEpoch=%d checksum=%08x%s"
                .formatted(
                    batch.baseOffset(),
                    batch.partitionLeaderEpoch(),
                    batch.checksum(),
                    topic.isInternal() ? "" : describeRetry(partition, batch)));
      }
      result.batches().release();
      offset = result.nextOffset();
    }
    assertFalse(abortedTransactions.isEmpty());
    for (AbortedTransaction aborted : abortedTransactions) {
      lines.add(
          "aborted producerId=%d firstOffset=%d markerOffset=%d"
              .formatted(aborted.producerId(), aborted.firstOffset(), aborted.markerOffset()));
    }
  }

  /** Sends a stored batch again, which shows the producer's last five batches. */
  private static String describeRetry(LeaderPartition partition, MutableRecordBatch batch) {
    if (!batch.hasProducerId() || batch.isControlBatch()) {
      return "";
    }
    var bytes = ByteBuffer.allocate(batch.sizeInBytes());
    batch.writeTo(bytes);
    // With the transactional flag, only a batch of an open transaction is a duplicate.
    bytes.put(FLAGS_POSITION, (byte) (bytes.get(FLAGS_POSITION) & ~TRANSACTIONAL_FLAG));
    var result = new AppendResult();
    partition.appendBatch(Unpooled.wrappedBuffer(bytes.array()), 0, batch.sizeInBytes(), result);
    return result.getStatus() == AppendResult.Status.DUPLICATE
        ? " duplicateOf=" + result.getBaseOffset()
        : "";
  }
}
