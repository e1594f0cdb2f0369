package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Wal;
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import io.tidelog.system.compatibility.WireClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The {@code drain} command, and the Metadata of brokers during drains and takeovers. */
class DrainTest {
  @Test
  void failsWithTheReasonUntilTheWalOfADeadBrokerIsRecoveredAndUploaded() {
    try (var fixture = new FailoverFixture(3, Map.of())) {
      fixture.restoreBrokers();
      VerifiedTopic topic = fixture.createTopic("telemetry", 4, 2);
      fixture.setObjectStoreAvailable(false);
      topic.produceRecords(100);
      Wal wal = fixture.getWal(2).wal();
      fixture.setVolumeStalled(wal, true);
      fixture.getBroker(2).killProcess();
      var _ = fixture.waitForRecoverer(wal, 2);
      CommandRun run = startDrain(fixture, "--timeout=2").assertExitCode(1);
      run.assertErrorContains("4 partitions of WAL " + wal.walEpoch() + " are offline");
      assertEquals("", run.getOutput());

      fixture.setVolumeStalled(wal, false);
      fixture.waitUntilEvacuated(wal);
      startDrain(fixture, "--timeout=2")
          .assertExitCode(1)
          .assertErrorContains("needs the object store");

      fixture.setObjectStoreAvailable(true);
      assertEquals(
          "Drained brokers [2].\n",
          startDrain(fixture, "--timeout=90").assertExitCode(0).getOutput());
      topic.verifyRecords();
    }
  }

  @Test
  void cancelsADrainThatWaitsForTheObjectStore() {
    try (var fixture = new FailoverFixture(3, Map.of())) {
      VerifiedTopic topic = fixture.createTopic("telemetry", 4, 2);
      fixture.setObjectStoreAvailable(false);
      topic.produceRecords(100);
      Wal wal = fixture.getWal(2).wal();
      CommandRun drain = startDrain(fixture, "--timeout=90");
      fixture.waitUntilEvacuated(wal);
      assertForwardsOnlyTheLeaveOfAJavaMember(fixture);
      CommandRun.runCommand(0, "drain", "--cancel", 2, "--dir", fixture.cluster.getDirectory());
      drain.assertExitCode(1).assertErrorContains("The drain of broker 2 was cancelled.");
      fixture.moveTopic("telemetry", 2);
      topic.produceRecords(100);
      fixture.setObjectStoreAvailable(true);
      fixture.waitUntilRemoved(wal);
      topic.verifyRecords();
    }
  }

  @Test
  void answersARequestThatIsPendingWhenTheDrainEnds() {
    try (var fixture = new FailoverFixture(3, Map.of("broker.drained.grace.ms", "600000"));
        var busyClient = new WireClient(fixture.cluster.getKafkaAddress(2));
        var idleClient = new WireClient(fixture.cluster.getKafkaAddress(2))) {
      var _ = fixture.createTopic("deleted", 1, 0);
      fixture.admin.fetchView().topicsByName().keySet().forEach(name -> fixture.moveTopic(name, 0));
      var _ = fetchMetadata(idleClient);
      // A deletion waits for every running broker.
      fixture.getBroker(1).pauseProcess();
      try {
        busyClient.sendRequest(
            new DeleteTopicsRequestData().setTopicNames(List.of("deleted")).setTimeoutMs(90_000),
            5);
        fixture.admin.requestDrain(List.of(2));
        assertTrue(idleClient.isClosedByServer());
      } finally {
        fixture.getBroker(1).resumeProcess();
      }
      assertInstanceOf(DeleteTopicsResponseData.class, busyClient.receiveResponse());
    }
  }

  @Test
  void closesIdleConnectionsAndAnswersMetadataDuringTheGracePeriod() {
    try (var fixture = new FailoverFixture(3, Map.of("broker.drained.grace.ms", "600000"));
        var idleClient = new WireClient(fixture.cluster.getKafkaAddress(2))) {
      assertEquals(3, fetchMetadata(idleClient).brokers().size());
      fixture.admin.requestDrain(List.of(2));
      assertTrue(idleClient.isClosedByServer());
      try (var client = new WireClient(fixture.cluster.getKafkaAddress(2))) {
        assertEquals(
            List.of(0, 1),
            fetchMetadata(client).brokers().stream().map(broker -> broker.nodeId()).toList());
      }
    }
  }

  @Test
  void delaysMetadataOfAnUnknownClientUntilATakeoverEnds() {
    try (var fixture = new FailoverFixture(3, Map.of());
        var client = new WireClient(fixture.cluster.getKafkaAddress(0))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic("telemetry", 1, 2);
      TestCluster.waitUntil("broker 0 reports the move", () -> fetchLeaderId(client) == 2);
      CompletableFuture<Void> kill = CompletableFuture.runAsync(fixture.getBroker(2)::killProcess);
      int leaderId = 2;
      while (leaderId == 2) {
        leaderId = fetchLeaderId(client);
      }
      kill.join();
      assertNotEquals(-1, leaderId);
    }
  }

  private static int fetchLeaderId(WireClient client) {
    return fetchMetadata(client).topics().find("telemetry").partitions().getFirst().leaderId();
  }

  private static void assertForwardsOnlyTheLeaveOfAJavaMember(FailoverFixture fixture) {
    try (var client = new WireClient(fixture.cluster.getKafkaAddress(2))) {
      var _ =
          client.callBroker(
              new ApiVersionsRequestData()
                  .setClientSoftwareName("apache-kafka-java")
                  .setClientSoftwareVersion("4.4.0"),
              3);
      var _ = client.callBroker(new FindCoordinatorRequestData().setKey("group"), 3);
      var leave = new LeaveGroupRequestData().setGroupId("group").setMemberId("member");
      TestCluster.waitUntil(
          "the coordinator answers the leave",
          () ->
              client.<LeaveGroupResponseData>callBroker(leave, 2).errorCode()
                  == Errors.UNKNOWN_MEMBER_ID.code());
      var heartbeat = new HeartbeatRequestData().setGroupId("group").setMemberId("member");
      assertEquals(
          Errors.NOT_COORDINATOR,
          Errors.forCode(client.<HeartbeatResponseData>callBroker(heartbeat, 2).errorCode()));
    }
  }

  private static MetadataResponseData fetchMetadata(WireClient client) {
    return client.callBroker(new MetadataRequestData().setTopics(null), 8);
  }

  private static CommandRun startDrain(FailoverFixture fixture, String option) {
    return CommandRun.startCommand(
        Map.of(), "drain", 2, "--dir", fixture.cluster.getDirectory(), option);
  }
}
