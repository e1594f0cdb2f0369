package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.EntrySizes;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The path of ACLs from a broker's command through the controller's state to a broker's view. */
class AclStorageTest {
  private static final RecordCodec<ClusterUpdate> CODEC = RecordCodec.of(ClusterUpdate.class);

  private final ClusterState state = new ClusterState();
  private ClusterView view = ClusterView.EMPTY;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsViewsExactThroughSkippedVersionsSnapshotsAndTheActivation(int seed) throws IOException {
    var random = new Random(seed);
    var expected = new TreeSet<Acl>();
    ClusterView laggingView = ClusterView.EMPTY;
    for (int step = 0; step < 100; step++) {
      if (step % 50 == 0) {
        activateLevel(1 + step / 50);
      }
      List<Acl> added = AclAuthorizerTest.createAcls(random, random.nextInt(10));
      List<Acl> removed = expected.stream().filter(_ -> random.nextInt(10) == 0).toList();
      if (!added.isEmpty() || !removed.isEmpty()) {
        assertEquals(Status.OK, changeAcls(added, removed));
      }
      removed.forEach(expected::remove);
      expected.addAll(added);
      if (random.nextInt(20) == 0) {
        state.loadSnapshot(new ByteArrayInputStream(state.encodeSnapshot()));
      }
      if (random.nextInt(4) == 0) {
        ClusterUpdate update = state.getUpdate(0, laggingView.version());
        assertTrue(CODEC.getRequiredLevel(update) <= state.getFeatureLevel());
        laggingView = laggingView.applyUpdate(CODEC.decodeValue(CODEC.encodeValue(update)));
        assertEquals(List.copyOf(expected), laggingView.acls().listAll());
        assertEquals(
            expected.stream().mapToLong(Acl::computeSizeBytes).sum(),
            laggingView.acls().getSizeBytes());
      }
    }
  }

  @Test
  void refusesADeletionThatWasComputedBeforeTheActivation() {
    activateLevel(1);
    List<Acl> acls = createAcls(0, 1, AclPermissionType.ALLOW);
    assertEquals(Status.OK, changeAcls(acls, List.of()));
    Command deletion = (Command) AclHandlers.buildCommand(view, List.of(), acls);
    activateLevel(2);

    assertEquals(Status.CONFLICT, submitCommand(deletion));
  }

  @ParameterizedTest
  @CsvSource({"1, 35000", "2, 200000"})
  void acceptsRevocationsOnceGrantsAreRefused(int level, int minCount) {
    activateLevel(level);
    assertEquals(Status.OK, storeCredential(100));
    int count = 0;
    for (int batchSize = 10_000; batchSize > 0; batchSize /= 10) {
      while (changeAcls(createAcls(count, batchSize, AclPermissionType.ALLOW), List.of())
          == Status.OK) {
        count += batchSize;
      }
    }

    assertTrue(count >= minCount, "count=" + count);
    assertEquals(Status.OK, changeAcls(createAcls(0, 1000, AclPermissionType.DENY), List.of()));
    assertEquals(Status.OK, storeCredential(400));
    assertEquals(Status.OK, changeAcls(List.of(), createAcls(0, 1, AclPermissionType.ALLOW)));
    assertEquals(
        count + 999, view.applyUpdate(state.getUpdate(0, view.version())).acls().listAll().size());
  }

  @Test
  @ExpectedFailure(bug = "reports-7")
  void acceptsMoreDenialsThanOneMessageHolds() {
    activateLevel(2);
    for (int count = 0; count < 600_000; count += 20_000) {
      assertEquals(
          Status.OK, changeAcls(createAcls(count, 20_000, AclPermissionType.DENY), List.of()));
    }
  }

  @Test
  void sendsOnlyTheChangedAcl() {
    activateLevel(2);
    assertEquals(Status.OK, changeAcls(createAcls(0, 60_000, AclPermissionType.ALLOW), List.of()));
    long knownVersion = state.getVersion();
    assertEquals(Status.OK, changeAcls(createAcls(0, 1, AclPermissionType.DENY), List.of()));
    assertEquals(Status.OK, storeCredential(100));

    int sizeBytes = CODEC.encodeValue(state.getUpdate(0, knownVersion)).length;
    assertTrue(sizeBytes < 500, "sizeBytes=" + sizeBytes);
  }

  static List<Acl> createAcls(int firstIndex, int count, AclPermissionType permission) {
    return IntStream.range(firstIndex, firstIndex + count)
        .mapToObj(
            index ->
                new Acl(
                    ResourceType.TOPIC.code(),
                    PatternType.LITERAL.code(),
                    "production.orders.events-" + index / 10,
                    "User:service-0000" + index % 10,
                    "*",
                    AclOperation.READ.code(),
                    permission.code()))
        .toList();
  }

  private void activateLevel(int level) {
    assertEquals(
        Status.OK,
        submitCommand(
            new TopicCommand.UpdateEntries(ActiveFeatureLevel.createEntry(level), List.of())));
    view = view.applyUpdate(state.getUpdate(0, view.version()));
  }

  private Status storeCredential(int sizeBytes) {
    return submitCommand(
        new TopicCommand.UpdateEntries(
            Map.of(EntrySizes.CREDENTIAL_KEY_PREFIX + "alice", new byte[sizeBytes]), List.of()));
  }

  private Status changeAcls(List<Acl> added, List<Acl> removed) {
    return submitCommand((Command) AclHandlers.buildCommand(view, added, removed));
  }

  private Status submitCommand(Command command) {
    CommandResult refusal = state.getAdmissionRules().findAnswer(command);
    return (refusal != null ? refusal : state.applyCommand(state.getVersion() + 1, command))
        .status();
  }
}
