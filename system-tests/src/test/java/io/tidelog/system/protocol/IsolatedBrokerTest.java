package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static io.tidelog.system.protocol.ProtocolFixture.describePartition;
import static io.tidelog.system.protocol.ProtocolFixture.fetchPartition;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.config.Role;
import io.tidelog.metadata.model.Wal;
import io.tidelog.system.compatibility.WireClient;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A broker that reaches neither a controller nor its volume may have been taken over. */
class IsolatedBrokerTest {
  private static final String TOPIC = "isolated";

  @Test
  void answersFetchAndMetadataWithoutControllerOnlyWhileItsWalIsConfirmed()
      throws InterruptedException {
    try (var fixture = new ProtocolFixture(1, Map.of("wal.stall.timeout.ms", "600000"));
        WireClient client = fixture.createTopic(TOPIC, 1)) {
      assertAppended(0, produceBatch(client, TOPIC, Batches.createBatch("value")));
      Wal wal = fixture.failover.getWal(0).wal();
      var controller = fixture.failover.cluster.getCluster().getNode(Role.CONTROLLER, 0);
      controller.pauseProcess();
      try {
        // The view stays recent for 3 s.
        Thread.sleep(Duration.ofMillis(3500));
        assertEquals(1, fetchPartition(client, TOPIC, 0).highWatermark());
        assertEquals(0, describePartition(client, TOPIC).leaderId());

        fixture.failover.setVolumeStalled(wal, true);
        Thread.sleep(Duration.ofSeconds(1));
        assertError(Errors.NOT_LEADER_OR_FOLLOWER, fetchPartition(client, TOPIC, 0).errorCode());
        client.sendRequest(new MetadataRequestData(), 12);
        assertTrue(client.isClosedByServer());
        // kafka-python infers an old broker version from an answer to any of these.
        Map<ApiMessage, Integer> versionsByProbe =
            Map.of(
                new ApiVersionsRequestData(),
                0,
                new ListGroupsRequestData(),
                0,
                new OffsetFetchRequestData(),
                1);
        versionsByProbe.forEach(
            (probe, version) -> {
              try (WireClient reconnected = fixture.connectTo(0)) {
                reconnected.sendRequest(probe, version);
                assertTrue(reconnected.isClosedByServer());
              }
            });
      } finally {
        controller.resumeProcess();
      }
    }
  }
}
