package io.tidelog.cli.console;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.inspection.BatchInspection;
import io.tidelog.broker.inspection.BrokerInspection.OffsetRange;
import io.tidelog.broker.inspection.BrokerInspection.Offsets;
import io.tidelog.cli.console.OffsetSampler.GroupRow;
import io.tidelog.cli.console.OffsetSampler.LagRow;
import io.tidelog.cli.diagnosis.Diagnosis;
import io.tidelog.cli.health.HealthSample;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.time.Instant;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OffsetSamplerTest {
  private static final int PARTITION_COUNT = 100;

  private final Offsets offsets = new Offsets(new HashMap<>(), new HashMap<>());
  private final List<Partition> partitions = new ArrayList<>();
  private final List<Topic> topics = new ArrayList<>();
  private long nowMs = 1_000_000;
  private long fetchDurationMs;
  private int fetchCount;
  private final OffsetSampler sampler =
      new OffsetSampler(new FakeBackend(), () -> Instant.ofEpochMilli(nowMs));

  OffsetSamplerTest() {
    for (int number = 1; number <= 2; number++) {
      topics.add(
          new Topic(number, new UUID(1, number), "topic-" + number, PARTITION_COUNT, Map.of()));
      for (int index = 0; index < PARTITION_COUNT; index++) {
        long partitionId = PartitionIds.of(number, index);
        partitions.add(new Partition(partitionId, 0, 1, null, 0, List.of()));
        offsets.rangeByPartitionId().put(partitionId, new OffsetRange(0, 10, List.of()));
      }
    }
  }

  @Test
  void doesNotVisitEveryPartitionForAGroupWithOneOffset() {
    var accessCount = new AtomicInteger();
    offsets
        .committedOffsets()
        .put(
            "group",
            new AbstractMap<>() {
              @Override
              public Set<Map.Entry<Long, Long>> entrySet() {
                accessCount.incrementAndGet();
                return Set.of(Map.entry(PartitionIds.of(1, 0), 4L));
              }
            });

    assertEquals(
        List.of(new OffsetSampler.TopicLag("group", "topic-1", 996)), sampler.listTopicLags(10));
    assertTrue(accessCount.get() < 10, "accessCount=" + accessCount);
  }

  @Test
  void countsNoLostOffsetAsLag() {
    long partitionId = PartitionIds.of(1, 0);
    offsets
        .rangeByPartitionId()
        .put(
            partitionId,
            new OffsetRange(2, 1005, List.of(new LostRange(1, 0, 4), new LostRange(2, 10, 1000))));
    offsets.committedOffsets().put("group", Map.of(partitionId, 8L));

    assertEquals(7, sampler.describeGroup("group").getFirst().lag());
    assertEquals(990 + 7, sampler.listTopicLags(10).getFirst().lag());
    assertEquals(990 + 11, sampler.getSummary().topics().getFirst().recordCount());
  }

  @Test
  void groupTotalsEqualThoseOfThePartitionRows() {
    var random = new Random(1);
    for (int iteration = 0; iteration < 300; iteration++) {
      Map<Long, Long> committed =
          new HashMap<>(Map.of(PartitionIds.of(1, 0), 0L, PartitionIds.of(3, 0), 0L));
      offsets.committedOffsets().put("group", committed);
      offsets.rangeByPartitionId().clear();
      double commitProbability = List.of(0.005, 0.5, 0.99, 1.0).get(iteration % 4);
      for (Partition partition : partitions) {
        if (random.nextInt(1000) > 0) {
          offsets
              .rangeByPartitionId()
              .put(
                  partition.partitionId(),
                  new OffsetRange(random.nextLong(300), random.nextLong(300, 1000), List.of()));
        }
        if (random.nextDouble() < commitProbability) {
          committed.put(partition.partitionId(), random.nextLong(1100));
        }
      }
      // The brokers know a partition that is newer than the view.
      committed.put(PartitionIds.of(1, PARTITION_COUNT), 1L);
      offsets
          .rangeByPartitionId()
          .put(PartitionIds.of(1, PARTITION_COUNT), new OffsetRange(0, 5000, List.of()));
      nowMs += 3000;

      List<Long> lags = sampler.describeGroup("group").stream().map(LagRow::lag).toList();
      GroupRow expected =
          lags.contains(null)
              ? new GroupRow("group", lags.size(), null, null)
              : new GroupRow(
                  "group",
                  lags.size(),
                  lags.stream().mapToLong(lag -> lag).sum(),
                  Collections.max(lags));
      assertEquals(List.of(expected), sampler.getSummary().groups());
    }
  }

  @Test
  void reusesASampleThatWaitedForABrokerTimeout() {
    fetchDurationMs = 2000;

    assertEquals(sampler.getSummary(), sampler.getSummary());
    assertEquals(1, fetchCount);
  }

  @Test
  void reportsNoRateIfThePreviousSampleLacksAPartition() {
    OffsetRange range = offsets.rangeByPartitionId().remove(PartitionIds.of(1, 0));
    assertNull(sampler.getSummary().topics().getFirst().recordCount());

    offsets.rangeByPartitionId().put(PartitionIds.of(1, 0), range);
    nowMs += 3000;

    assertEquals(
        new OffsetSampler.TopicRow("topic-1", PARTITION_COUNT, 1000L, null),
        sampler.getSummary().topics().getFirst());
  }

  private final class FakeBackend implements ConsoleBackend {
    @Override
    public Diagnosis takeDiagnosis() {
      return Diagnosis.EMPTY;
    }

    @Override
    public ClusterView fetchView() {
      return ClusterView.EMPTY.applyUpdate(
          new ClusterUpdate(
              1,
              true,
              "cluster",
              List.of(),
              List.of(),
              topics,
              List.of(),
              partitions,
              Map.of(),
              List.of(),
              List.of()));
    }

    @Override
    public Collection<Offsets> fetchOffsets(Collection<Broker> brokers) {
      fetchCount++;
      nowMs += fetchDurationMs;
      return List.of(offsets);
    }

    @Override
    public ClusterStatus describeCluster() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Map<Long, Integer> listReassignments() {
      throw new UnsupportedOperationException();
    }

    @Override
    public HealthSample sampleHealth() {
      throw new UnsupportedOperationException();
    }

    @Override
    public BatchInspection.Batches readBatches(Broker owner, long partitionId, long offset) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<AuditEvent> listAuditEvents(
        Set<AuditEvent.Category> categories, String text, int maxCount) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void recordAuditEvent(AuditEvent event) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void requestDrain(int brokerId, Actor actor) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void requestMove(String topicName, int partitionIndex, int brokerId, Actor actor) {
      throw new UnsupportedOperationException();
    }
  }
}
