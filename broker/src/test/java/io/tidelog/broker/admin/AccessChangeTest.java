package io.tidelog.broker.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tidelog.broker.security.CopiedAccessRules;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The conditions under which a change of ACLs or credentials is confirmed. */
class AccessChangeTest {
  static Stream<ApiMessage> listChanges() {
    var denial =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, "events", PatternType.LITERAL),
            new AccessControlEntry("User:a", "*", AclOperation.READ, AclPermissionType.DENY));
    return Stream.of(
        new CreateAclsRequestData().setCreations(List.of(CreateAclsRequest.aclCreation(denial))),
        new DeleteAclsRequestData()
            .setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(denial.toFilter()))),
        createUpsertion());
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void confirmsAChangeOnlyOnceEveryBrokerHasIt(ApiMessage change) {
    try (var fixture = new AdminFixture()) {
      isolatePeer(fixture);

      CompletableFuture<Set<Errors>> first = fixture.startRequest(change);
      runFor(fixture, 21_000);
      assertEquals(Set.of(Errors.REQUEST_TIMED_OUT), first.resultNow());

      CompletableFuture<Set<Errors>> repetition = fixture.startRequest(change);
      runFor(fixture, 5000);
      assertFalse(repetition.isDone());
      fixture.peerVersion = fixture.state.getVersion();
      runFor(fixture, 500);
      assertEquals(Set.of(Errors.NONE), repetition.resultNow());
    }
  }

  @Test
  void storesDenialsAndGrantsAlthoughABrokerDelaysTheConfirmation() {
    try (var fixture = new AdminFixture()) {
      isolatePeer(fixture);

      CompletableFuture<Set<Errors>> errors =
          fixture.startRequest(
              new CreateAclsRequestData()
                  .setCreations(
                      List.of(
                          createAcl("denied", AclPermissionType.DENY),
                          createAcl("allowed", AclPermissionType.ALLOW))));
      runFor(fixture, 21_000);

      assertEquals(Set.of(Errors.REQUEST_TIMED_OUT), errors.resultNow());
      assertEquals(2, fixture.getCurrentView().acls().listAll().size());
    }
  }

  @Test
  void commitsEveryPartOfALargeDeletionAlthoughABrokerDelaysTheConfirmation() {
    try (var fixture = new AdminFixture()) {
      activateAwaitedChanges(fixture);
      for (int start = 0; start < 16_000; start += 4000) {
        List<AclCreation> creations =
            IntStream.range(start, start + 4000)
                .mapToObj(index -> createAcl("%0200d".formatted(index), AclPermissionType.ALLOW))
                .toList();
        var _ = fixture.startRequest(new CreateAclsRequestData().setCreations(creations));
        runFor(fixture, 1000);
      }
      assertEquals(16_000, fixture.getCurrentView().acls().listAll().size());
      isolatePeer(fixture);

      CompletableFuture<Set<Errors>> errors =
          fixture.startRequest(
              new DeleteAclsRequestData()
                  .setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(AclBindingFilter.ANY))));
      runFor(fixture, 21_000);

      assertEquals(Set.of(Errors.REQUEST_TIMED_OUT), errors.resultNow());
      assertEquals(0, fixture.getCurrentView().acls().listAll().size());
    }
  }

  @Test
  void storesNoNewCredentialWithoutAClusterSecret() {
    try (var fixture = new AdminFixture("")) {
      assertEquals(Set.of(Errors.UNACCEPTABLE_CREDENTIAL), fixture.runRequest(createUpsertion()));
      assertEquals(Set.of(), CopiedAccessRules.listScramUsers(fixture.getCurrentView()));
    }
  }

  private static void activateAwaitedChanges(AdminFixture fixture) {
    fixture.applyCommand(
        new TopicCommand.UpdateEntries(
            ActiveFeatureLevel.createEntry(FeatureLevel.AWAITED_ACCESS_CHANGES), List.of()));
    fixture.updateLocalView();
  }

  private static void isolatePeer(AdminFixture fixture) {
    activateAwaitedChanges(fixture);
    fixture.peerVersion = fixture.state.getVersion();
  }

  private static AclCreation createAcl(String topicName, AclPermissionType permission) {
    return CreateAclsRequest.aclCreation(
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, topicName, PatternType.LITERAL),
            new AccessControlEntry("User:a", "*", AclOperation.READ, permission)));
  }

  private static void runFor(AdminFixture fixture, long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      fixture.deliverAllCalls();
      fixture.scheduler.runFor(100);
    }
  }

  private static ApiMessage createUpsertion() {
    return new AlterUserScramCredentialsRequestData()
        .setUpsertions(
            List.of(
                new ScramCredentialUpsertion()
                    .setName("a")
                    .setMechanism((byte) 1)
                    .setIterations(4096)
                    .setSalt(new byte[1])
                    .setSaltedPassword(new byte[1])));
  }
}
