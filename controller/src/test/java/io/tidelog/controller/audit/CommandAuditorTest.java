package io.tidelog.controller.audit;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.AuditEvent.Category;
import io.tidelog.metadata.model.AuditEvent.Change;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Precondition;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.metadata.state.CommandMutator;
import io.tidelog.metadata.state.StateFixture;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommandAuditorTest {
  private static final Actor ALICE = new Actor("User:alice", "10.0.0.7", "adminclient-1");
  private static final long TIME_MS = 1_800_000_000_000L;
  private static final RecordCodec<Command> CODEC = RecordCodec.of(Command.class);

  private final StateFixture fixture = new StateFixture();
  private final List<Command> appendedCommands = new ArrayList<>();
  private final CommandAuditor auditor =
      new CommandAuditor(
          fixture.state,
          () -> TIME_MS,
          command -> {
            appendedCommands.add(command);
            return CompletableFuture.completedFuture(
                fixture.submitCommand(CODEC.decodeValue(CODEC.encodeValue(command))));
          });
  private Topic topic;

  @BeforeEach
  void createTopic() {
    var _ = fixture.startBroker(0);
    topic = fixture.createTopic("orders", 2);
  }

  @Test
  void storesTheOldAndNewValuesWithTheCommandAndInSnapshots() throws IOException {
    activateLevel();
    appendedCommands.clear();
    submitCommand(alterRetention("604800000"));
    submitCommand(alterRetention("168"));
    submitCommand(alterRetention("168"));

    assertEquals(3, appendedCommands.size());
    var restored = new ClusterState();
    restored.loadSnapshot(new ByteArrayInputStream(fixture.state.encodeSnapshot()));
    assertEquals(
        List.of(
            createEvent(new Change("Set retention.ms", "topic orders", "604800000", "168")),
            createEvent(new Change("Set retention.ms", "topic orders", "default", "604800000"))),
        restored
            .runQuery(new ClusterQuery.ListAuditEvents(Set.of(Category.CHANGE), "ORDERS", 10))
            .events());
  }

  @Test
  void appendsNothingThatAnEarlierReleaseCannotReadUntilTheUpgradeIsFinished() {
    submitCommand(alterRetention("168"));
    assertEquals(List.of(alterRetention("168")), appendedCommands);

    activateLevel();
    assertEquals(
        List.of(new Change("Set feature level", "cluster", "0", "" + FeatureLevel.AUDIT_LOG)),
        listChanges(Category.CHANGE, ""));
  }

  @Test
  void storesTheLimitsThatAnUndoWritesAndADeletionOfHiddenRecords() {
    activateLevel();
    var _ = fixture.submitCommand(new SupervisorCommand.AdvanceDeletionClock(0, 60_000));
    long partitionId = PartitionIds.of(topic.topicNumber(), 0);
    submitCommand(alterRetention("168"));
    var _ =
        fixture.submitCommand(new TopicCommand.AdvanceLogStartOffsets(Map.of(partitionId, 100L)));
    submitCommand(new TopicCommand.AdvanceLogStartOffsets(Map.of(partitionId, 60L)));
    ClusterQuery.Deletions listing = fixture.state.runQuery(new ClusterQuery.ListDeletions());

    submitCommand(
        new OperatorCommand.UndoDeletion(
            topic.topicNumber(),
            topic.topicId(),
            listing.deletions().getFirst().deletionId(),
            listing.version(),
            topic.name(),
            Precondition.NONE));

    assertEquals(
        new Change("Set retention.ms", "topic orders", "168", "604800000"),
        listChanges(Category.CHANGE, "orders").getFirst());
    assertEquals(
        List.of(
            new Change(
                "Delete records",
                "partition orders-0",
                "restorable from offset 0",
                "start offset 60")),
        listChanges(Category.CHANGE, "orders-0"));
  }

  @Test
  void omitsRefusedCommandsAndItems() {
    activateLevel();
    submitCommand(new OperatorCommand.DrainBrokers(List.of(0)));
    submitCommand(
        new TopicCommand.CreateTopics(List.of(createNewTopic("orders"), createNewTopic("new"))));

    assertEquals(List.of(), listChanges(Category.CHANGE, "broker"));
    assertEquals(
        List.of(new Change("Create topic", "topic new", null, "partitions=1")),
        listChanges(Category.CHANGE, "topic"));
  }

  @Test
  void showsNoSecretAndNoValueOfAnUnknownEntry() {
    activateLevel();
    byte[] secret = "hunter2".getBytes(StandardCharsets.UTF_8);
    submitCommand(
        new TopicCommand.UpdateEntries(
            Map.of(
                "scram.v1/0", "\4bob\1hunter2".getBytes(StandardCharsets.UTF_8),
                "scram.v1/malformed", secret,
                "config.v1.broker/ssl.key.password/", secret,
                "future.v1/token", secret),
            List.of()));

    assertEquals(List.of(), listChanges(Category.CHANGE, "unter2"));
    assertEquals(
        List.of(new Change("Set SCRAM-SHA-256 password", "user bob", null, "a new password")),
        listChanges(Category.CHANGE, "bob"));
    assertEquals(5, listChanges(Category.CHANGE, "").size());
  }

  @Test
  void refusedLoginsAndAutomaticChangesEvictNoChange() {
    activateLevel();
    submitCommand(alterRetention("168"));
    for (int index = 0; index < 2000; index++) {
      for (Category category : List.of(Category.REFUSED_LOGIN, Category.AUTOMATIC)) {
        var change = new Change("Refuse login", "listener " + index, null, "x".repeat(5000));
        submitCommand(
            new AuditCommand.RecordEvents(List.of(new AuditEvent(category, ALICE, change))));
      }
    }

    assertEquals(1, listChanges(Category.CHANGE, "retention").size());
    assertEquals("listener 1999", listChanges(Category.REFUSED_LOGIN, "").getFirst().resource());
    assertTrue(fixture.state.encodeSnapshot().length < (1 << 20) + 10_000);
  }

  @Test
  void aFrequentChangeEvictsNoRareOneAlsoAfterASnapshot() throws IOException {
    activateLevel();
    submitCommand(alterRetention("168"));
    var replica = new ClusterState();
    for (int offset = 1; offset <= 3000; offset++) {
      var change =
          new Change("Delete records", "x".repeat(500), "車".repeat(500), "start offset " + offset);
      var event = new AuditEvent(Category.CHANGE, ALICE, change);
      var _ = fixture.submitCommand(new AuditCommand.RecordEvents(List.of(event)));
      if (offset == 2500) {
        replica.loadSnapshot(new ByteArrayInputStream(fixture.state.encodeSnapshot()));
      } else if (offset > 2500) {
        var _ =
            replica.applyCommand(
                fixture.state.getVersion(), new AuditCommand.RecordEvents(List.of(event)));
      }
    }

    assertEquals(1, listChanges(Category.CHANGE, "retention").size());
    List<Change> deletions = listChanges(Category.CHANGE, "Delete records");
    assertEquals("start offset 3000", deletions.getFirst().newValue());
    assertTrue(deletions.size() < 2500);
    assertArrayEquals(fixture.state.encodeSnapshot(), replica.encodeSnapshot());
  }

  @Test
  void recordsThePurgesOfKafkaStreamsAsAutomatic() {
    activateLevel();
    int topicNumber = fixture.createTopic("counts-repartition", 1).topicNumber();
    submitCommand(
        new TopicCommand.AdvanceLogStartOffsets(Map.of(PartitionIds.of(topicNumber, 0), 5L)));

    assertEquals(
        List.of(
            new Change(
                "Delete records",
                "partition counts-repartition-0",
                "start offset 0",
                "start offset 5")),
        listChanges(Category.AUTOMATIC, ""));
  }

  /** An exception would halt each leader to which the client repeats the command. */
  @Test
  void describesArbitraryCommandsWithoutAnException() {
    var mutator = new CommandMutator(new Random(1));
    int changeCount = 0;
    for (int index = 0; index < 5000; index++) {
      try {
        Command command =
            index % 4 == 0 ? mutator.mutateCommand(alterRetention("1")) : mutator.createCommand();
        changeCount += new ChangeDescriber(fixture.state).describeCommand(command).size();
      } catch (ReflectiveOperationException _) {
        // A constructor has refused the components.
      }
    }
    assertTrue(changeCount > 250, "changeCount=" + changeCount);

    var random = new Random(1);
    for (int index = 0; index < 5000; index++) {
      var value = new byte[random.nextInt(40)];
      random.nextBytes(value);
      for (String key :
          List.of("acl.v1/0", "scram.v1/0", "quota.v1/0", ActiveFeatureLevel.ENTRY_KEY)) {
        assertEquals(1, EntryDescriber.describeEntry(key, null, value).count());
      }
    }
  }

  @Test
  void countsTheChangesOfALargeCommandBeyondItsLimit() {
    activateLevel();
    List<Acl> acls =
        IntStream.range(0, 10_000)
            .mapToObj(
                index ->
                    new Acl((byte) 2, (byte) 4, "t" + index, "User:bob", "*", (byte) 3, (byte) 3))
            .toList();
    submitCommand(new TopicCommand.UpdateAcls(acls, List.of()));

    List<AuditEvent> events = listEvents(Category.CHANGE, "Create ACL");
    assertEquals(10_000, events.stream().mapToInt(AuditEvent::count).sum());
    assertTrue(events.size() < 3000);
    assertEquals(
        new Change("Create ACL", "topic t0 (prefix)", null, "ALLOW READ to User:bob from *"),
        events.getLast().change());
  }

  @Test
  void recordsACommandWithoutAnActorAsAutomaticWithThePeersAddress() {
    activateLevel();
    var _ = auditor.appendCommand(alterRetention("1"), Actor.NODE, "10.0.0.1");

    assertEquals(
        new Actor("Node", "10.0.0.1", ""), listEvents(Category.AUTOMATIC, "").getFirst().actor());
  }

  private void activateLevel() {
    submitCommand(
        new TopicCommand.UpdateEntries(
            ActiveFeatureLevel.createEntry(FeatureLevel.AUDIT_LOG), List.of()));
  }

  private void submitCommand(Command command) {
    var _ = auditor.appendCommand(command, ALICE, "10.0.0.1").join();
  }

  private Command alterRetention(String value) {
    return new TopicCommand.AlterTopicConfigs(
        topic.topicId(), Map.of("retention.ms", value), List.of());
  }

  private List<AuditEvent> listEvents(Category category, String text) {
    return fixture
        .state
        .runQuery(new ClusterQuery.ListAuditEvents(Set.of(category), text, Integer.MAX_VALUE))
        .events();
  }

  private List<Change> listChanges(Category category, String text) {
    return listEvents(category, text).stream().map(AuditEvent::change).toList();
  }

  private static AuditEvent createEvent(Change change) {
    return new AuditEvent(TIME_MS, Category.CHANGE, ALICE, change, 1);
  }

  private static TopicCommand.NewTopic createNewTopic(String name) {
    return new TopicCommand.NewTopic(UUID.randomUUID(), name, 1, Map.of(), List.of());
  }
}
