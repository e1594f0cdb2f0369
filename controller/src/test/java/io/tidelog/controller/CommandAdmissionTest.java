package io.tidelog.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.Address;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.BrokerConfiguration;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.PartitionLosses;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.ConditionalCommand;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Precondition;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class CommandAdmissionTest {
  private record Proposal(Command command, CompletableFuture<CommandResult> result) {}

  private static final UUID TOPIC_ID = new UUID(1, 1);
  private static final Map<String, String> SHORT_RETENTION = Map.of("retention.ms", "1000");
  private static final Map<String, String> LONG_RETENTION = Map.of("retention.ms", "9000");

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ClusterState state = new ClusterState();
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private CommandAdmission admission;
  private long brokerEpoch;

  @BeforeEach
  void createCluster() {
    startTerm();
    brokerEpoch = registerBroker(0, SHORT_RETENTION);
    long volumeNumber = applyCommand(new SupervisorCommand.RequestVolume("host", 1 << 24, false));
    applyCommand(new SupervisorCommand.RecordVolumeId(volumeNumber, "volume"));
    applyCommand(
        new SupervisorCommand.UpdateAttachment(
            volumeNumber, "host", Volume.Attachment.ATTACHING, Volume.Attachment.ATTACHED));
    applyCommand(
        new BrokerCommand.OpenWal(
            applyCommand(new SupervisorCommand.AssignWal(0, brokerEpoch, volumeNumber))));
    applyCommand(createTopic(TOPIC_ID, "topic"));
  }

  @Test
  void acceptsTheLossOfAWalAfterOtherEntriesHaveReachedTheirLimit() {
    int entryCount = 0;
    for (int sizeBytes = 1 << 21; sizeBytes > 0; sizeBytes /= 2) {
      String value = "x".repeat(sizeBytes);
      while (submitCommand(putEntry("acl/" + entryCount, value)).status() == Status.OK) {
        entryCount++;
      }
    }
    assertEquals(Status.OK, submitCommand(putEntry("acl/0", "y".repeat(1 << 21))).status());
    ClusterView view = ClusterView.EMPTY.applyUpdate(state.getUpdate(0, 0));
    List<Partition> partitions =
        Collections.nCopies(1000, view.findPartition(PartitionIds.of(1, 0)));
    Map<String, byte[]> loss =
        Map.of(PartitionLosses.getKey(7), PartitionLosses.encodeValue(partitions, view.entries()));

    assertEquals(
        Status.OK, submitCommand(new TopicCommand.UpdateEntries(loss, List.of())).status());
    assertEquals(1, new PartitionLosses().getLossCount(loss, PartitionIds.of(1, 0)));
    assertEquals(
        Status.OK,
        submitCommand(new TopicCommand.UpdateEntries(ActiveFeatureLevel.createEntry(0), List.of()))
            .status());
  }

  static Stream<Arguments> listConflicts() {
    long partitionId = PartitionIds.of(1, 0);
    return Stream.of(
        Arguments.of(alterTopic(SHORT_RETENTION), alterTopic(LONG_RETENTION)),
        Arguments.of(alterTopic(SHORT_RETENTION), putEntry("topic-default.v1/0/retention.ms", "1")),
        Arguments.of(
            putEntry("acl/1", ""), new TopicCommand.UpdateEntries(Map.of(), List.of("acl/1"))),
        Arguments.of(
            putEntry("config.v1.group/a/x/y", "1"), putEntry("config.v1.group/b/x/y", "1")),
        Arguments.of(createTopic(new UUID(1, 2), "a.b"), createTopic(new UUID(1, 3), "a_b")),
        Arguments.of(
            new TopicCommand.CreatePartitions(TOPIC_ID, 2, List.of()),
            new TopicCommand.CreatePartitions(TOPIC_ID, 2, List.of())),
        Arguments.of(
            new TopicCommand.BeginTopicDeletions(List.of(TOPIC_ID)),
            new TopicCommand.DeleteTopics(List.of(TOPIC_ID))),
        Arguments.of(
            new TopicCommand.ReassignPartitions(Map.of(partitionId, 0)),
            new TopicCommand.ReassignPartitions(Map.of(partitionId, -1))),
        Arguments.of(
            new TopicCommand.SetReplicationFactors(Map.of(partitionId, 2)),
            new TopicCommand.SetReplicationFactors(Map.of(partitionId, 3))),
        Arguments.of(
            new OperatorCommand.DrainBrokers(List.of(0)),
            new OperatorCommand.CancelDrains(List.of(0))));
  }

  @ParameterizedTest
  @MethodSource("listConflicts")
  void refusesACommandThatIsDelayedAcrossALaterChangeAndAnElection(
      ConditionalCommand command, Command later) {
    Command delayed = addPrecondition(command);
    applyCommand(later);
    startTerm();
    assertRefused(Status.CONFLICT, delayed);
  }

  @ParameterizedTest
  @MethodSource("listConflicts")
  void refusesACommandThatConflictsWithAnUnappliedOne(ConditionalCommand command, Command earlier) {
    CompletableFuture<CommandResult> first = admission.submitCommand(earlier);
    assertEquals(Status.CONFLICT, submitCommand(addPrecondition(command)).status());
    assertEquals(first.resultNow().version(), state.getVersion());
  }

  @Test
  void admitsConcurrentCommandsForDifferentResources() {
    List<CompletableFuture<CommandResult>> results =
        Stream.<ConditionalCommand>of(
                alterTopic(LONG_RETENTION),
                createTopic(new UUID(1, 2), "other"),
                putEntry("config.v1.group/a/x", "1"),
                putEntry("config.v1.group/a/y", "1"))
            .map(command -> admission.submitCommand(addPrecondition(command)))
            .toList();
    assertEquals(results.size(), proposals.size());
  }

  @Test
  void answersARepetitionAfterAnElectionWithoutApplyingIt() {
    Command command = addPrecondition(alterTopic(SHORT_RETENTION));
    CommandResult firstResult = submitCommand(command);
    applyCommand(alterTopic(LONG_RETENTION));
    startTerm();
    assertEquals(firstResult, submitCommand(command));
    assertEquals(LONG_RETENTION, getTopic().configs());
  }

  @Test
  void refusesACommandThatIsDelayedAcrossAFence() {
    Command delayed = addPrecondition(putEntry("acl/1", ""));
    applyCommand(new SupervisorCommand.FenceBroker(0, brokerEpoch));
    assertRefused(Status.CONFLICT, delayed);
    registerBroker(0, SHORT_RETENTION);
    registerBroker(1, SHORT_RETENTION);
    assertRefused(
        Status.CONFLICT,
        new OperatorCommand.DrainBrokers(List.of(0), new Precondition(0, brokerEpoch)));
  }

  @Test
  void resumesADrainInANewRegistrationUnlessItWasCancelled() {
    registerBroker(0, SHORT_RETENTION);
    registerBroker(1, SHORT_RETENTION);
    for (boolean cancelled : List.of(false, true)) {
      applyCommand(new OperatorCommand.DrainBrokers(List.of(1)));
      long version = state.getVersion();
      if (cancelled) {
        applyCommand(new OperatorCommand.CancelDrains(List.of(1)));
      }
      registerBroker(1, SHORT_RETENTION);
      var precondition = new Precondition(version, state.getFleet().findBroker(1).brokerEpoch());
      assertEquals(
          cancelled ? Status.CONFLICT : Status.OK,
          submitCommand(new OperatorCommand.DrainBrokers(List.of(1), precondition)).status());
    }
  }

  @ParameterizedTest
  @CsvSource({"false, OK", "true, STALE_EPOCH"})
  void resumesADrainAfterASnapshotIsLoadedUnlessItWasCancelled(boolean cancelled, Status expected)
      throws IOException {
    registerBroker(0, SHORT_RETENTION);
    registerBroker(1, SHORT_RETENTION);
    applyCommand(new OperatorCommand.DrainBrokers(List.of(1)));
    long version = state.getVersion();
    if (cancelled) {
      applyCommand(new OperatorCommand.CancelDrains(List.of(1)));
    }
    applyCommand(
        new SupervisorCommand.FenceBroker(1, state.getFleet().findBroker(1).brokerEpoch()));
    state.loadSnapshot(new ByteArrayInputStream(state.encodeSnapshot()));

    var precondition = new Precondition(version, registerBroker(1, SHORT_RETENTION));

    assertEquals(
        expected,
        submitCommand(new OperatorCommand.DrainBrokers(List.of(1), precondition)).status());
  }

  @Test
  void resumesADrainWhoseCancellationWasRefused() {
    registerBroker(0, SHORT_RETENTION);
    registerBroker(1, SHORT_RETENTION);
    applyCommand(new OperatorCommand.DrainBrokers(List.of(1)));
    long version = state.getVersion();
    applyCommand(
        new SupervisorCommand.FenceBroker(1, state.getFleet().findBroker(1).brokerEpoch()));
    assertEquals(
        Status.INVALID,
        state
            .applyCommand(state.getVersion() + 1, new OperatorCommand.CancelDrains(List.of(1)))
            .status());
    registerBroker(1, SHORT_RETENTION);
    var precondition = new Precondition(version, state.getFleet().findBroker(1).brokerEpoch());
    assertEquals(
        Status.OK,
        submitCommand(new OperatorCommand.DrainBrokers(List.of(1), precondition)).status());
  }

  @Test
  void refusesATopicChangeAfterARegistrationWithOtherDefaults() {
    registerBroker(0, SHORT_RETENTION);
    Command command = addPrecondition(alterTopic(SHORT_RETENTION));
    registerBroker(1, LONG_RETENTION);
    assertRefused(Status.CONFLICT, command);
  }

  @Test
  void reportsAnUnknownOutcomeAfterASnapshotIsLoaded() throws IOException {
    Command command = addPrecondition(alterTopic(SHORT_RETENTION));
    applyCommand(command);
    state.loadSnapshot(new ByteArrayInputStream(state.encodeSnapshot()));
    assertRefused(Status.STALE_EPOCH, command);
    applyCommand(addPrecondition(alterTopic(LONG_RETENTION)));
  }

  @Test
  void reportsAnUnknownOutcomeAfterTheResultIsEvicted() {
    Command command = addPrecondition(alterTopic(SHORT_RETENTION));
    applyCommand(command);
    for (int count = 0; count < 20_000; count++) {
      applyCommand(addPrecondition(putEntry("acl/1", "")));
    }
    assertRefused(Status.STALE_EPOCH, command);
  }

  @ParameterizedTest
  @CsvSource({
    "retention.ms,-1",
    "retention.bytes,2000",
    "cleanup.policy,delete",
    "cleanup.policy,compact",
    "min.compaction.lag.ms,1",
    "delete.retention.ms,999999999"
  })
  void refusesAJobResultIfAnUnappliedChangeKeepsMoreRecords(String key, String value) {
    applyCommand(alterTopic(Map.of("cleanup.policy", "compact,delete", "retention.bytes", "1000")));
    Command report = createJobReport();
    var _ = admission.submitCommand(alterTopic(Map.of(key, value)));
    assertEquals(Status.UNAVAILABLE, submitCommand(report).status());
  }

  @Test
  void checksAJobResultAgainstTheCurrentDefaults() {
    Command report = createJobReport();
    applyCommand(putEntry("topic-default.v1/0/retention.ms", "1001"));
    assertRefused(Status.UNAVAILABLE, report);
    applyCommand(putEntry("topic-default.v1/0/retention.ms", "999"));
    applyCommand(report);
    applyCommand(new TopicCommand.DeleteTopics(List.of(TOPIC_ID)));
    applyCommand(report);
  }

  @Test
  void keepsRecordsAndWarnsWhileABrokerHasALongerRetention() {
    Command report = createJobReport();
    registerBroker(1, LONG_RETENTION);
    assertRefused(Status.UNAVAILABLE, report);
    assertTrue(listWarnings().getFirst().contains("brokers [1] have {retention.ms=9000}"));
    registerBroker(1, SHORT_RETENTION);
    assertEquals(List.of(), listWarnings());
    applyCommand(report);
  }

  @Test
  void keepsTheLastFailedBrokerWithALongerRetention() {
    Command firstRemoval = failBroker(1, registerBroker(1, LONG_RETENTION));
    Command secondRemoval = failBroker(2, registerBroker(2, LONG_RETENTION));
    CompletableFuture<CommandResult> first = admission.submitCommand(firstRemoval);
    assertEquals(Status.UNAVAILABLE, submitCommand(secondRemoval).status());
    assertEquals(Status.OK, first.resultNow().status());
    applyCommand(putEntry("topic-default.v1/0/retention.ms", "1000"));
    applyCommand(secondRemoval);
  }

  @Test
  void removesABrokerWithAShorterRetentionButNotTheLastBroker() {
    applyCommand(failBroker(1, registerBroker(1, Map.of("retention.ms", "1"))));
    assertRefused(Status.UNAVAILABLE, failBroker(0, brokerEpoch));
  }

  @Test
  void adoptsAShorterRetentionAfterAnOutageOnceAllBrokersHaveItBeforeFeatureLevel2() {
    Map<String, String> changedDefaults = Map.of("retention.ms", "1");
    Command removal = failBroker(1, registerBroker(1, SHORT_RETENTION));
    applyCommand(new SupervisorCommand.FenceBroker(0, brokerEpoch));
    registerBroker(0, changedDefaults);
    assertRefused(Status.UNAVAILABLE, removal);
    assertEquals(SHORT_RETENTION, getTopic().defaultConfigs());
    registerBroker(1, changedDefaults);
    assertEquals(changedDefaults, getTopic().defaultConfigs());
  }

  @Test
  void adoptsAShorterRetentionAfterAScaleInToOneBrokerBeforeFeatureLevel2() {
    Map<String, String> changedDefaults = Map.of("retention.ms", "1");
    applyCommand(failBroker(1, registerBroker(1, SHORT_RETENTION)));
    registerBroker(0, changedDefaults);
    assertEquals(changedDefaults, getTopic().defaultConfigs());
  }

  @Test
  void adoptsOnlyTheChangesThatRemoveNoRecordUntilTheAdminApiSetsTheOthers() {
    state.assignFeatureLevel(FeatureLevel.PROTECTED_TOPIC_DEFAULTS);
    registerBroker(0, Map.of("retention.ms", "-1"));

    registerBroker(
        0, Map.of("retention.bytes", "1", "cleanup.policy", "compact", "max.message.bytes", "99"));

    assertEquals(
        Map.of("retention.ms", "-1", "max.message.bytes", "99"), getTopic().defaultConfigs());
    assertTrue(
        listWarnings()
            .getFirst()
            .contains("the cluster has {max.message.bytes=99, retention.ms=-1}"));
    registerBroker(0, SHORT_RETENTION);
    applyCommand(putEntry("topic-default.v1/0/retention.ms", "1000"));
    assertEquals(SHORT_RETENTION, getTopic().defaultConfigs());
    assertEquals(List.of(), listWarnings());
  }

  @Test
  void keepsRecordsIfTheLastRegisteredBrokerRestartsWithOutdatedDefaults() {
    state.assignFeatureLevel(FeatureLevel.PROTECTED_TOPIC_DEFAULTS);
    registerBroker(0, LONG_RETENTION);
    applyCommand(failBroker(1, registerBroker(1, LONG_RETENTION)));
    brokerEpoch = registerBroker(0, SHORT_RETENTION);
    var report =
        new HistoryCommand.FinishJob(
            new ObjectId(brokerEpoch, 1),
            2,
            1,
            null,
            "",
            Map.of(1, RetentionPolicy.parsePolicy(SHORT_RETENTION, false)));

    assertRefused(Status.UNAVAILABLE, report);
  }

  @Test
  void limitsTheSizeOfAllTopicsIncludingUnappliedOnes() {
    var _ = admission.submitCommand(createLargeTopics(0));
    assertEquals(Status.INSUFFICIENT_CAPACITY, submitCommand(createLargeTopics(1)).status());
    assertRefused(
        Status.INSUFFICIENT_CAPACITY,
        putEntry("topic-default.v1/0/segment.ms", "0".repeat(9000) + "1"));
    applyCommand(alterTopic(LONG_RETENTION));
  }

  @Test
  void sendsAndShrinksStoredTopicsThatExceedAnRpcMessage() {
    for (int group = 0; group < 3; group++) {
      state.applyCommand(state.getVersion() + 1, createLargeTopics(group));
    }
    ClusterUpdate update = state.getUpdate(0, 0);
    assertEquals(9001, update.topics().size());
    assertTrue(RecordCodec.of(ClusterUpdate.class).encodeValue(update).length < 4 << 20);
    assertEquals(
        Map.of(
            "retention.ms",
            "-1",
            "segment.ms",
            "100",
            "cleanup.policy",
            "compact,delete",
            "min.cleanable.dirty.ratio",
            "0.5",
            "leader.replication.throttled.replicas",
            ""),
        update.topics().getLast().configs());
    assertTrue(listWarnings().getFirst().contains("Delete topics or configs"));
    UUID topicId = update.topics().getLast().topicId();
    applyCommand(new TopicCommand.AlterTopicConfigs(topicId, LONG_RETENTION, List.of()));
    applyCommand(new TopicCommand.BeginTopicDeletions(List.of(topicId)));
    applyCommand(createTopic(new UUID(1, 2), Topic.CONSUMER_OFFSETS));
  }

  /** The keys are about as long as Kafka's, and no value can be shortened. */
  @Test
  @ExpectedFailure(bug = "guards-3")
  void sendsStoredTopicsThatExceedAnRpcMessageWithoutPadding() {
    Map<String, String> configs =
        IntStream.range(0, 32)
            .boxed()
            .collect(
                Collectors.toUnmodifiableMap("config.%017d"::formatted, _ -> "" + Long.MAX_VALUE));
    for (int group = 0; group < 100; group++) {
      List<TopicCommand.NewTopic> topics =
          IntStream.range(900 * group, 900 * (group + 1))
              .mapToObj(
                  index ->
                      new TopicCommand.NewTopic(
                          new UUID(2, index), "large-" + index, 1, configs, List.of()))
              .toList();
      state.applyCommand(state.getVersion() + 1, new TopicCommand.CreateTopics(topics));
    }

    int sizeBytes = RecordCodec.of(ClusterUpdate.class).encodeValue(state.getUpdate(0, 0)).length;
    assertTrue(sizeBytes <= 128 << 20, "sizeBytes=" + sizeBytes);
  }

  /** Returns 3,000 topics with 45 MB of configs. */
  private static Command createLargeTopics(int group) {
    String zeros = "0".repeat(3000);
    Map<String, String> configs =
        Map.of(
            "retention.ms",
            "-" + zeros + "1",
            "segment.ms",
            " ".repeat(3000) + "100",
            "cleanup.policy",
            "compact ,".repeat(333) + "delete",
            "min.cleanable.dirty.ratio",
            "0.5" + zeros,
            "leader.replication.throttled.replicas",
            "0:1,".repeat(750) + "0:1");
    return new TopicCommand.CreateTopics(
        IntStream.range(3000 * group, 3000 * (group + 1))
            .mapToObj(
                index ->
                    new TopicCommand.NewTopic(
                        new UUID(2, index), "large-" + index, 1, configs, List.of()))
            .toList());
  }

  private List<String> listWarnings() {
    return state.runQuery(new ClusterQuery.DescribeCluster()).warnings();
  }

  private Topic getTopic() {
    return state.getUpdate(0, 0).topics().getFirst();
  }

  private Command createJobReport() {
    return new HistoryCommand.FinishJob(
        new ObjectId(brokerEpoch, 1), 2, 1, null, "", Map.of(1, RetentionPolicy.of(getTopic())));
  }

  /** Returns the command that removes the registration. */
  private Command failBroker(int brokerId, long epoch) {
    applyCommand(new SupervisorCommand.FenceBroker(brokerId, epoch));
    return new SupervisorCommand.RemoveBroker(brokerId, epoch);
  }

  private void startTerm() {
    admission =
        new CommandAdmission(
            scheduler,
            state,
            command -> {
              proposals.add(new Proposal(command, new CompletableFuture<>()));
              return proposals.getLast().result();
            });
  }

  @CanIgnoreReturnValue
  private long registerBroker(int brokerId, Map<String, String> topicDefaults) {
    var address = new Address("127.0.0.1", 1);
    return applyCommand(
        new BrokerCommand.RegisterBroker(
            brokerId,
            new UUID(1, state.getVersion()),
            "host",
            address,
            address,
            "",
            100_000,
            new BrokerConfiguration(Map.of(), topicDefaults)));
  }

  private Command addPrecondition(ConditionalCommand command) {
    return command.withPrecondition(new Precondition(state.getVersion(), brokerEpoch));
  }

  private void assertRefused(Status expected, Command command) {
    long version = state.getVersion();
    assertEquals(expected, submitCommand(command).status());
    assertEquals(version, state.getVersion());
  }

  @CanIgnoreReturnValue
  private long applyCommand(Command command) {
    CommandResult result = submitCommand(command);
    assertEquals(Status.OK, result.status(), result::message);
    return result.value();
  }

  private CommandResult submitCommand(Command command) {
    CompletableFuture<CommandResult> result = admission.submitCommand(command);
    while (!proposals.isEmpty()) {
      Proposal proposal = proposals.remove();
      proposal.result().complete(state.applyCommand(state.getVersion() + 1, proposal.command()));
      scheduler.runFor(1);
    }
    return result.resultNow();
  }

  private static TopicCommand.CreateTopics createTopic(UUID topicId, String name) {
    return new TopicCommand.CreateTopics(
        List.of(new TopicCommand.NewTopic(topicId, name, 1, Map.of(), List.of())));
  }

  private static TopicCommand.AlterTopicConfigs alterTopic(Map<String, String> updates) {
    return new TopicCommand.AlterTopicConfigs(TOPIC_ID, updates, List.of());
  }

  private static TopicCommand.UpdateEntries putEntry(String key, String value) {
    return new TopicCommand.UpdateEntries(
        Map.of(key, value.getBytes(StandardCharsets.UTF_8)), List.of());
  }
}
