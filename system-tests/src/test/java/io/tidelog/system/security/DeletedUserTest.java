package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.common.ExpectedFailure;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

class DeletedUserTest {
  /** Passes if the producer happens to reconnect. */
  @Test
  @ExpectedFailure(bug = "J44", deterministic = false)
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

        assertThrows(ExecutionException.class, result::get);
      }
    }
  }
}
