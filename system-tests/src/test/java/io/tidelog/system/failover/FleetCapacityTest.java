package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.compatibility.WireClient;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What brokers register, as Kafka clients and operators see it. */
class FleetCapacityTest {
  /** A heap of 256 MiB holds 8,192 partitions. */
  @RegisterExtension
  private static final FailoverFixture FIXTURE =
      new FailoverFixture(
          3,
          Map.of(
              "broker/jvm.options",
              "-Xmx256m -XX:SoftMaxHeapSize=200m -XX:TieredStopAtLevel=1",
              "broker-0/node.zone",
              "zone-a",
              "broker-1/node.zone",
              "zone-b"));

  @Test
  void refusesTopicsAndDrainsBeyondTheMemoryOfTheFleet() {
    try (Admin admin = FIXTURE.cluster.createKafkaAdmin()) {
      createTopic(admin, "first");
      assertThrows(PolicyViolationException.class, () -> createTopic(admin, "second"));
      CommandRun.runCommand(1, "scale", 1, "--dir", FIXTURE.cluster.getDirectory())
          .assertErrorContains("of the 8500 partitions");
      KafkaClients.getResult(admin.deleteTopics(List.of("first")).all());
    }
  }

  @Test
  void reportsZonesAsRacks() {
    try (Admin admin = FIXTURE.cluster.createKafkaAdmin();
        var client = new WireClient(FIXTURE.cluster.getKafkaAddress(0))) {
      List<String> expectedRacks = Arrays.asList("zone-a", "zone-b", null);

      assertEquals(
          expectedRacks,
          KafkaClients.getResult(admin.describeCluster().nodes()).stream()
              .sorted(Comparator.comparingInt(Node::id))
              .map(Node::rack)
              .toList());
      MetadataResponseData metadata = client.callBroker(new MetadataRequestData(), 8);
      assertEquals(
          expectedRacks, metadata.brokers().stream().map(broker -> broker.rack()).toList());
    }
  }

  private static void createTopic(Admin admin, String name) {
    KafkaClients.getResult(admin.createTopics(List.of(new NewTopic(name, 8500, (short) 1))).all());
  }
}
