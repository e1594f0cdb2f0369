package io.tidelog.metadata.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.codec.RecordCodec;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Applies seeded sequences of current and stale commands, and verifies the state after each. */
class ClusterStateTest {
  private static final int COMMAND_COUNT = 2000;
  private static final RecordCodec<Command> COMMAND_CODEC = RecordCodec.of(Command.class);

  private final StateFixture fixture = new StateFixture();
  private final ClusterState state = fixture.state;

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsInvariantsReplicasAndViewsConsistent(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    var generator = new CommandGenerator(fixture, random);
    var replica = new ClusterState();
    var views = new ClusterView[CommandGenerator.BROKER_COUNT];
    Arrays.fill(views, ClusterView.EMPTY);
    for (int brokerId = 0; brokerId < views.length; brokerId++) {
      fixture.startBroker(brokerId);
    }
    long handoffCount = 0;
    SnapshotImage image = null;
    byte[] snapshot = null;
    for (int index = 0; index < COMMAND_COUNT; index++) {
      if (index % 100 == 0) {
        image = state.captureSnapshot();
        snapshot = image.encodeSnapshot();
        replica.loadSnapshot(new ByteArrayInputStream(snapshot));
      }
      Command command = generator.generateCommand();
      List<Object> before = describeState();
      CommandResult result = fixture.submitCommand(command);

      if (result.status() != CommandResult.Status.OK) {
        assertEquals(before, describeState(), command::toString);
      }
      assertEquals(
          result,
          replica.applyCommand(
              result.version(), COMMAND_CODEC.decodeValue(COMMAND_CODEC.encodeValue(command))));
      if (index % 100 == 99) {
        assertArrayEquals(state.encodeSnapshot(), replica.encodeSnapshot());
        assertArrayEquals(snapshot, image.encodeSnapshot(), "Later commands have changed an image");
      }
      verifyInvariants();
      int brokerId = random.nextInt(views.length);
      if (state.hasUpdate(brokerId, views[brokerId].version())) {
        views[brokerId] =
            views[brokerId].applyUpdate(state.getUpdate(brokerId, views[brokerId].version()));
      }
      verifyView(brokerId, views[brokerId]);
      handoffCount += command instanceof BrokerCommand.CommitHandoffs ? result.value() : 0;
    }
    assertTrue(handoffCount > 0, "the sequence commits no handoff");
  }

  @Test
  void sendsFullUpdateToBrokerThatPrecedesLoadedSnapshot() throws IOException {
    fixture.startBroker(0);
    long knownVersion = state.getVersion();
    fixture.createTopic("telemetry", 3);
    var replica = new ClusterState();
    replica.loadSnapshot(new ByteArrayInputStream(state.encodeSnapshot()));

    assertEquals(
        List.of(false, true),
        Stream.of(state, replica).map(each -> each.getUpdate(0, knownVersion).full()).toList());
  }

  @Test
  void sendsOnlyTheBrokerAndTheWalThatAFenceChanges() {
    List<Long> walEpochs = IntStream.range(0, 1000).mapToObj(fixture::startBroker).toList();
    fixture.createTopic("telemetry", 4000);
    long knownVersion = state.getVersion();
    fixture.fenceBroker(7);
    ClusterUpdate update = state.getUpdate(0, knownVersion);
    assertEquals(List.of(state.getFleet().findBroker(7)), update.brokers());
    assertEquals(List.of(fixture.getWal(walEpochs.get(7))), update.wals());
    assertTrue(RecordCodec.of(ClusterUpdate.class).encodeValue(update).length < 250);
  }

  @Test
  void sendsADifferenceToTheRecovererOfALargeWal() {
    long walEpoch = fixture.startBroker(0);
    fixture.createTopic("telemetry", 90_000);
    fixture.startBroker(1);
    fixture.attachStandby(walEpoch, 1);
    fixture.fenceBroker(0);
    long knownVersion = state.getVersion();
    fixture.assignRecoverer(walEpoch, 1);
    assertFalse(state.getUpdate(1, knownVersion).full());
  }

  @Test
  void keepsStateIfSnapshotIsTruncated() throws IOException {
    fixture.startBroker(0);
    byte[] snapshot = state.encodeSnapshot();
    fixture.createTopic("telemetry", 3);

    assertThrows(
        IOException.class,
        () -> state.loadSnapshot(new ByteArrayInputStream(snapshot, 0, snapshot.length - 1)));
    assertEquals(3, state.getPartitions().getPartitionCount());
  }

  private List<Object> describeState() {
    ClusterUpdate all = state.getUpdate(0, 0);
    return List.of(
        all.brokers(),
        all.wals(),
        all.topics(),
        fixture.listPartitions(),
        List.copyOf(state.getFleet().getVolumes()),
        state.getPartitions().getPinnedBrokerIds().toString());
  }

  private void verifyInvariants() {
    List<Partition> partitions = fixture.listPartitions();
    partitions.forEach(this::verifyPartition);
    PartitionTable table = state.getPartitions();
    for (Wal wal : state.getFleet().getWals()) {
      long walEpoch = wal.walEpoch();
      if (wal.holderBrokerId() == Broker.NO_BROKER) {
        assertEquals(Wal.Phase.REVOKED, wal.phase());
      } else {
        assertTrue(state.getFleet().findBroker(wal.holderBrokerId()).isRunning());
      }
      assertEquals(
          selectIds(partitions, partition -> partition.walEpoch() == walEpoch),
          table.getOwnedIds(walEpoch));
      assertEquals(
          selectIds(partitions, partition -> hasTail(partition, walEpoch)),
          table.getTailIds(walEpoch));
      assertEquals(
          selectIds(partitions, partition -> isTarget(partition, walEpoch)),
          table.getIncomingIds(walEpoch));
    }
  }

  private void verifyPartition(Partition partition) {
    long offset = partition.logStartOffset();
    int leaderEpoch = -1;
    for (Tail tail : partition.tails()) {
      assertNotNull(fixture.getWal(tail.walEpoch()), partition::toString);
      assertTrue(
          offset <= tail.startOffset()
              && tail.startOffset() < tail.endOffset()
              && leaderEpoch < tail.leaderEpoch(),
          partition::toString);
      offset = tail.endOffset();
      leaderEpoch = tail.leaderEpoch();
    }
    assertEquals(Tail.OPEN_END, offset);
    assertEquals(partition.leaderEpoch(), leaderEpoch);
    assertEquals(partition.walEpoch(), partition.tails().getLast().walEpoch());
    if (partition.attempt() != null) {
      assertTrue(partition.attempt().leaderEpoch() > leaderEpoch);
      assertEquals(Wal.Phase.OPEN, fixture.getWal(partition.attempt().targetWalEpoch()).phase());
    }
  }

  /** Every route is current, and so is every partition in which the broker has a role. */
  private void verifyView(int brokerId, ClusterView view) {
    ClusterUpdate expected = state.getUpdate(brokerId, 0);
    assertEquals(expected.brokers(), List.copyOf(view.brokers().values()));
    assertEquals(expected.wals(), List.copyOf(view.wals().values()));
    assertEquals(Set.copyOf(expected.topics()), Set.copyOf(view.topicsById().values()));
    for (Partition partition : fixture.listPartitions()) {
      Partition actual = view.findPartition(partition.partitionId());
      assertEquals(partition.leaderEpoch(), actual.leaderEpoch());
      assertEquals(partition.walEpoch(), actual.walEpoch());
      for (Wal wal : state.getFleet().getHeldWals(brokerId)) {
        if (hasTail(partition, wal.walEpoch()) || isTarget(partition, wal.walEpoch())) {
          assertEquals(partition, actual);
        } else {
          assertTrue(!hasTail(actual, wal.walEpoch()), () -> "a released tail in " + actual);
        }
      }
    }
  }

  private static boolean hasTail(Partition partition, long walEpoch) {
    return partition.tails().stream().anyMatch(tail -> tail.walEpoch() == walEpoch);
  }

  private static boolean isTarget(Partition partition, long walEpoch) {
    return partition.attempt() != null && partition.attempt().targetWalEpoch() == walEpoch;
  }

  private static Set<Long> selectIds(List<Partition> partitions, Predicate<Partition> condition) {
    return partitions.stream()
        .filter(condition)
        .map(Partition::partitionId)
        .collect(Collectors.toSet());
  }
}
