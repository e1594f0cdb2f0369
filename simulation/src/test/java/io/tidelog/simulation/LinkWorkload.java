package io.tidelog.simulation;

import static io.tidelog.simulation.ClusterConfiguration.drawValue;

import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.LinkCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.agrona.LangUtil;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A link whose source changes its leaders, compacts and deletes records, with promotions at random
 * times. Clients write one topic through the cluster, and the source's own producers the others.
 */
final class LinkWorkload {
  private static final String RELAYED_TOPIC = "relayed";
  private static final int TRANSACTIONAL_PRODUCER_COUNT = 3;
  private static final int KEY_COUNT = 40;

  private final SimulatedCluster cluster;
  private final SimulatedSource source;
  private final RandomGenerator random;
  private final ClientOracle oracle;
  private final LinkOperator operator;
  private final Topic relayedTopic;
  private final List<Topic> sourceTopics;
  private final List<SourceLog> writtenLogs;
  private final List<FetchingConsumer> consumers = new ArrayList<>();
  private boolean promoting;
  private boolean stopped;

  LinkWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    source = cluster.getSource();
    random = cluster.getRandom();
    oracle = new ClientOracle(cluster);
    operator = new LinkOperator(cluster, drawValue(random, 0, 0, 100_000));
    relayedTopic =
        operator.createTopic(RELAYED_TOPIC, Map.of("retention.ms", "-1"), List.of(0L, 0L));
    sourceTopics =
        List.of(
            operator.createTopic(
                "sparse",
                Map.of("retention.ms", "-1"),
                List.of(0L, drawValue(random, 7L, 5L << 31))),
            operator.createTopic(
                AgedWorkload.COMPACTED_TOPIC,
                Map.of(
                    "cleanup.policy",
                    "compact",
                    "segment.ms",
                    "1000",
                    "min.cleanable.dirty.ratio",
                    "0.01"),
                List.of(0L)));
    writtenLogs =
        source.getLogs().stream().filter(log -> !log.topicName.equals(RELAYED_TOPIC)).toList();
    for (int count = drawValue(random, 0, 300); count > 0; count--) {
      appendToSource();
    }
    for (int index = 0; index < relayedTopic.partitionCount(); index++) {
      consumers.add(new FetchingConsumer(cluster, oracle, relayedTopic, index));
    }
    repeatAction(drawValue(random, 20, 100), this::appendToSource);
    repeatAction(300, this::startProducer);
    repeatAction(drawValue(random, 300, 1500), this::movePartition);
    repeatAction(
        drawValue(random, 500, 3000),
        () ->
            cluster
                .drawElement(source.getLogs())
                .electLeader(random.nextInt(SimulatedSource.BROKER_COUNT)));
    repeatAction(1000, () -> cluster.drawElement(writtenLogs).compactRecords());
    repeatAction(5000, this::deleteRecords);
    repeatAction(8000, () -> interruptFor(source.getProcess()::setPaused));
    repeatAction(8000, () -> interruptFor(operator::setPaused));
    repeatAction(drawValue(random, 5000, 20_000), this::promoteRelayedTopic);
    repeatAction(30_000, this::promoteByForce);
  }

  /**
   * Stops the load, promotes the relayed topic, and compares the clusters. No fault may be active.
   */
  void checkCopies() {
    stopped = true;
    // Every pending send gets its outcome, and every interruption ends.
    cluster.getScheduler().runFor(8000);
    cluster
        .getController()
        .addCommandListener(
            command -> {
              // A repeated command may arrive after the later ones.
              if (command instanceof LinkCommand.SetLinkPaused(_, boolean paused) && paused) {
                cluster.getClientProcess().execute(() -> operator.setPaused(false));
              }
            });
    operator.setPaused(false);
    cluster.runUntil(
        "the relayed topic is promoted",
        () -> {
          promoteRelayedTopic();
          return !operator.getTopic(RELAYED_TOPIC).isUnpromoted();
        });
    cluster.runUntil(
        "every partition is read", () -> consumers.stream().allMatch(FetchingConsumer::isAtEnd));
    consumers.forEach(FetchingConsumer::stopConsumer);
    oracle.checkFinalState(
        consumers.stream()
            .collect(
                Collectors.toMap(FetchingConsumer::getPartitionId, FetchingConsumer::getReceived)));
    for (SourceLog log : writtenLogs) {
      new CopyChecker(cluster, operator.getTopic(log.topicName), log).checkCopy();
    }
  }

  private void repeatAction(long meanIntervalMs, Runnable action) {
    cluster
        .getClientProcess()
        .scheduleMs(
            (long) (random.nextExponential() * meanIntervalMs),
            () -> {
              if (!stopped) {
                action.run();
                repeatAction(meanIntervalMs, action);
              }
            });
  }

  private void interruptFor(Consumer<Boolean> setInterrupted) {
    setInterrupted.accept(true);
    cluster
        .getClientProcess()
        .scheduleMs(random.nextLong(2000), () -> setInterrupted.accept(false));
  }

  private void appendToSource() {
    SourceLog log = cluster.drawElement(writtenLogs);
    long timeMs = cluster.getScheduler().getWallTimeMs();
    var records = new SimpleRecord[random.nextInt(1, 5)];
    Arrays.setAll(
        records,
        _ ->
            new SimpleRecord(
                timeMs,
                new byte[] {(byte) random.nextInt(KEY_COUNT)},
                ByteBuffer.allocate(random.nextInt(8, 600)).putLong(random.nextLong()).array()));
    Compression compression = drawValue(random, Compression.NONE, Compression.gzip().build());
    long producerId = random.nextInt(TRANSACTIONAL_PRODUCER_COUNT);
    var marker =
        new EndTransactionMarker(
            drawValue(random, ControlRecordType.COMMIT, ControlRecordType.ABORT), 0);
    var _ =
        log.appendBatch(
            switch (random.nextInt(4)) {
              case 0 -> MemoryRecords.withRecords(compression, records);
              case 1 ->
                  MemoryRecords.withEndTransactionMarker(timeMs, producerId, (short) 0, marker);
              default ->
                  MemoryRecords.withTransactionalRecords(
                      compression, producerId, (short) 0, (int) (log.endOffset % 1000), records);
            });
  }

  /** The offset may lie within a batch, and beyond the copy's end. */
  private void deleteRecords() {
    SourceLog log = cluster.drawElement(writtenLogs);
    if (!log.topicName.equals(AgedWorkload.COMPACTED_TOPIC)) {
      log.deleteRecords(random.nextLong(log.startOffset, log.endOffset + 1));
    }
  }

  private void startProducer() {
    AgedWorkload.allocateProducer(
        cluster,
        identity -> {
          var library = drawValue(random, RetryingProducer.Library.values());
          var partition =
              new TopicPartition(RELAYED_TOPIC, random.nextInt(relayedTopic.partitionCount()));
          var producer =
              new RetryingProducer(
                  cluster,
                  oracle,
                  new ClientConnections(cluster, library),
                  library,
                  partition,
                  identity,
                  null);
          for (int count = random.nextInt(1, 30); count > 0; count--) {
            cluster
                .getClientProcess()
                .scheduleMs(
                    random.nextLong(drawValue(random, 20, 2000)),
                    () -> {
                      var _ = producer.sendRecord(null);
                    });
          }
        });
  }

  private void movePartition() {
    Topic topic = cluster.drawElement(cluster.listTopics());
    long partitionId = PartitionIds.of(topic.topicNumber(), random.nextInt(topic.partitionCount()));
    cluster.submitCommand(
        new TopicCommand.ReassignPartitions(
            Map.of(partitionId, random.nextInt(cluster.getBrokers().size()))));
  }

  private void promoteRelayedTopic() {
    if (!promoting) {
      promoting = true;
      cluster
          .getClientProcess()
          .onCompletion(
              operator.promoteTopics(List.of(relayedTopic)),
              promoted -> {
                promoting = promoted;
                cluster.getTrace().countPath(promoted ? "link.promoted" : "link.drain_cancelled");
              },
              LangUtil::rethrowUnchecked);
    }
  }

  private void promoteByForce() {
    cluster
        .getClientProcess()
        .onCompletion(
            operator.promoteByForce(sourceTopics),
            promoted -> cluster.getTrace().addCount("link.promoted_by_force", promoted ? 1 : 0),
            LangUtil::rethrowUnchecked);
  }
}
