package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import javax.security.sasl.SaslException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

class DeletedUserTest {
  @Test
  void refusesWritesOnAnOpenConnection() {
    try (var secure = SecureCluster.startWithSasl(1, false);
        Admin admin = Admin.create(secure.getProperties("admin"))) {
      getResult(admin.createTopics(List.of(new NewTopic("events", 1, (short) 1))).all());
      secure.createUser(admin, "alice");
      secure.allowOperations(admin, "alice", ResourceType.TOPIC, "events", AclOperation.ALL);
      try (var producer = SecureCluster.createProducer(secure.getProperties("alice"))) {
        getResult(producer.send(new ProducerRecord<>("events", "before")));
        for (var mechanism : List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)) {
          getResult(
              admin
                  .alterUserScramCredentials(
                      List.of(new UserScramCredentialDeletion("alice", mechanism)))
                  .all());
        }
        secure.awaitPropagation(admin);

        var result = producer.send(new ProducerRecord<>("events", "after"));

        // The producer would repeat its authentication until delivery.timeout.ms, which is 120 s.
        TestCluster.waitUntil(
            "the send completes or an authentication fails",
            () -> result.isDone() || hasFailedAuthentication(producer));
        producer.close(Duration.ZERO);
        assertThrows(ExecutionException.class, result::get);
        var partition = new TopicPartition("events", 0);
        var offsets = admin.listOffsets(Map.of(partition, OffsetSpec.latest()));
        assertEquals(1, getResult(offsets.partitionResult(partition)).offset());
      }
    }
  }

  @Test
  void closesOnlyTheConnectionsOfAUserWithoutCredentials() throws SaslException {
    try (var secure = SecureCluster.startWithSasl(1, false);
        Admin admin = Admin.create(secure.getProperties("admin"))) {
      secure.createUser(admin, "alice");
      secure.createUser(admin, "bob");
      var request = new MetadataRequestData();
      try (WireClient active = secure.connectAs(0, "alice");
          WireClient idle = secure.connectWithScram(0, "alice");
          WireClient otherUser = secure.connectAs(0, "bob")) {
        alterCredential(
            admin,
            new UserScramCredentialUpsertion(
                "alice",
                new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096),
                "new-password"));
        alterCredential(
            admin, new UserScramCredentialDeletion("alice", ScramMechanism.SCRAM_SHA_256));
        for (WireClient client : List.of(active, idle)) {
          assertEquals(1, client.<MetadataResponseData>callBroker(request, 9).brokers().size());
        }

        alterCredential(
            admin, new UserScramCredentialDeletion("alice", ScramMechanism.SCRAM_SHA_512));

        assertThrows(RuntimeException.class, () -> active.callBroker(request, 9));
        assertTrue(idle.isClosedByServer());
        assertEquals(1, otherUser.<MetadataResponseData>callBroker(request, 9).brokers().size());
      }
    }
  }

  @Test
  void closesTheConnectionsOfAUserThatIsCreatedAgain() throws SaslException {
    try (var secure = SecureCluster.startWithSasl(1, false);
        Admin admin = Admin.create(secure.getProperties("admin"))) {
      secure.createUser(admin, "alice");
      var request = new MetadataRequestData();
      try (WireClient plain = secure.connectAs(0, "alice");
          WireClient scram = secure.connectWithScram(0, "alice")) {
        for (var mechanism : List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)) {
          alterCredential(admin, new UserScramCredentialDeletion("alice", mechanism));
        }
        secure.createUser(admin, "alice");

        assertThrows(RuntimeException.class, () -> plain.callBroker(request, 9));
        assertThrows(RuntimeException.class, () -> scram.callBroker(request, 9));
      }
      try (WireClient client = secure.connectAs(0, "alice")) {
        assertEquals(1, client.<MetadataResponseData>callBroker(request, 9).brokers().size());
      }
    }
  }

  private static void alterCredential(Admin admin, UserScramCredentialAlteration alteration) {
    getResult(admin.alterUserScramCredentials(List.of(alteration)).all());
  }

  private static boolean hasFailedAuthentication(Producer<?, ?> producer) {
    return producer.metrics().values().stream()
        .anyMatch(
            metric ->
                metric.metricName().name().equals("failed-authentication-total")
                    && (double) metric.metricValue() > 0);
  }
}
