package io.tidelog.broker.discovery;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.netty.buffer.ByteBufUtil;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.protocol.Messages;
import io.tidelog.broker.protocol.ReportedReplicas;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerConfiguration;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Reader;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class TopicMetadataCacheTest {
  private static final Topic WIDE = new Topic(1, new UUID(1, 1), "wide", 200, Map.of());
  private static final Topic NARROW = new Topic(2, new UUID(1, 2), "narrow", 1, Map.of());

  private final ClusterView initialView = createView();
  private final ClusterView failedView =
      initialView.applyUpdate(
          createUpdate(
              2, List.of(), List.of(createWal(1, Wal.Phase.REVOKED)), List.of(), List.of()));

  @Test
  void encodesEveryVersionAsKafkaDoes() {
    for (short version : ApiKeys.METADATA.allVersions()) {
      TopicMetadataCache cache = createCache(version);
      for (ClusterView view : List.of(initialView, failedView, initialView)) {
        assertArrayEquals(
            encodeExpectedTopic(view, version),
            cache.getTopic(cache.takeSnapshot(view), WIDE),
            "version=" + version);
      }
    }
  }

  @Test
  void keepsTheTopicsThatAFailureDoesNotChange() {
    TopicMetadataCache cache = createCache((short) 13);
    TopicMetadataCache.Snapshot before = cache.takeSnapshot(initialView);
    byte[] wide = cache.getTopic(before, WIDE);
    byte[] narrow = cache.getTopic(before, NARROW);

    TopicMetadataCache.Snapshot after = cache.takeSnapshot(failedView);

    assertNotSame(wide, cache.getTopic(after, WIDE));
    assertSame(narrow, cache.getTopic(after, NARROW));
  }

  @Test
  void givesEachReaderAnEqualShareAndFollowsTheirList() {
    TopicMetadataCache cache = createReaderCache(0);
    for (int readerCount : List.of(4, 5, 1)) {
      List<Integer> leaderIds = listLeaderIds(cache, readerCount, Set.of(), WIDE);
      for (int readerId = 0; readerId < readerCount; readerId++) {
        assertEquals(
            WIDE.partitionCount() / readerCount,
            Collections.frequency(leaderIds, Reader.FIRST_NODE_ID + readerId));
      }
    }
  }

  @Test
  void spreadsOnlyTheClientsOfASmallTopicOrAHotPartition() {
    List<TopicMetadataCache> caches =
        IntStream.range(0, 4).mapToObj(TopicMetadataCacheTest::createReaderCache).toList();
    assertEquals(4, countFirstLeaders(caches, Set.of(), NARROW));
    assertEquals(1, countFirstLeaders(caches, Set.of(), WIDE));
    assertEquals(
        4, countFirstLeaders(caches, Set.of(PartitionIds.of(WIDE.topicNumber(), 0)), WIDE));
  }

  /** Returns how many readers the clients of {@code caches} use for the first partition. */
  private long countFirstLeaders(
      List<TopicMetadataCache> caches, Set<Long> hotPartitionIds, Topic topic) {
    return caches.stream()
        .map(cache -> listLeaderIds(cache, caches.size(), hotPartitionIds, topic).getFirst())
        .distinct()
        .count();
  }

  private List<Integer> listLeaderIds(
      TopicMetadataCache cache, int readerCount, Set<Long> hotPartitionIds, Topic topic) {
    Map<Integer, Broker> readers = new TreeMap<>();
    for (int readerId = 0; readerId < readerCount; readerId++) {
      var address = new Address("reader", 1 + readerId);
      Broker reader = new Reader(readerId, address, address, "", Map.of(), 0, Map.of()).toBroker();
      readers.put(reader.brokerId(), reader);
    }
    byte[] bytes =
        cache.getTopic(
            cache.takeSnapshot(initialView.withOnlyBrokers(readers), hotPartitionIds), topic);
    return new MetadataResponseTopic(new ByteBufferAccessor(ByteBuffer.wrap(bytes)), (short) 13)
        .partitions().stream().map(MetadataResponsePartition::leaderId).toList();
  }

  private static TopicMetadataCache createReaderCache(int lane) {
    return new TopicMetadataCache(
        new TopicMetadataCache.Format((short) 13, false, false, Broker.NO_BROKER, false, lane));
  }

  private static TopicMetadataCache createCache(short version) {
    return new TopicMetadataCache(
        new TopicMetadataCache.Format(version, false, Broker.NO_BROKER, false));
  }

  private static byte[] encodeExpectedTopic(ClusterView view, short version) {
    var message =
        new MetadataResponseTopic()
            .setName(WIDE.name())
            .setTopicId(TopicLookup.toKafkaId(WIDE.topicId()));
    for (int index = 0; index < WIDE.partitionCount(); index++) {
      Partition partition = view.findPartition(PartitionIds.of(WIDE.topicNumber(), index));
      int leaderId = view.getLeaderId(partition);
      ReportedReplicas.Replicas replicas =
          new ReportedReplicas(view).getReplicas(leaderId, WIDE, index);
      message
          .partitions()
          .add(
              new MetadataResponsePartition()
                  .setErrorCode(leaderId < 0 ? Errors.LEADER_NOT_AVAILABLE.code() : 0)
                  .setPartitionIndex(index)
                  .setLeaderId(leaderId)
                  .setLeaderEpoch(partition.leaderEpoch())
                  .setReplicaNodes(replicas.all())
                  .setIsrNodes(replicas.inSync())
                  .setOfflineReplicas(replicas.offline()));
    }
    return ByteBufUtil.getBytes(Messages.encodeMessage(message, version));
  }

  /** Broker N holds walEpoch=N. The narrow topic is on broker 0. */
  private static ClusterView createView() {
    List<Partition> partitions = new ArrayList<>();
    for (Topic topic : List.of(WIDE, NARROW)) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        long partitionId = PartitionIds.of(topic.topicNumber(), index);
        partitions.add(new Partition(partitionId, 3 * index, index % 3, null, 0, List.of()));
      }
    }
    return ClusterView.EMPTY.applyUpdate(
        createUpdate(
            1,
            IntStream.range(0, 3).mapToObj(TopicMetadataCacheTest::createBroker).toList(),
            IntStream.range(0, 3).mapToObj(id -> createWal(id, Wal.Phase.OPEN)).toList(),
            List.of(WIDE, NARROW),
            partitions));
  }

  private static ClusterUpdate createUpdate(
      long version,
      List<Broker> brokers,
      List<Wal> wals,
      List<Topic> topics,
      List<Partition> partitions) {
    return new ClusterUpdate(
        version,
        false,
        "cluster",
        brokers,
        wals,
        topics,
        List.of(),
        partitions,
        null,
        List.of(),
        List.of());
  }

  private static Wal createWal(int brokerId, Wal.Phase phase) {
    return new Wal(brokerId, "volume", 1 << 30, phase, brokerId, brokerId, Wal.UNKNOWN_END);
  }

  private static Broker createBroker(int brokerId) {
    var address = new Address("127.0.0.1", 1000 + brokerId);
    return new Broker(
        brokerId,
        1,
        "host",
        address,
        address,
        Broker.Phase.ACTIVE,
        "",
        0,
        null,
        BrokerConfiguration.EMPTY);
  }
}
