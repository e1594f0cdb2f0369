package io.tidelog.system.security;

import static io.tidelog.system.CommandRun.runCommand;
import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.config.HttpSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Changes through stock clients, the command line and the console, across an election. */
class AuditLogTest {
  @AutoClose
  private final SecureCluster secure = new SecureCluster(2, 3, false, SecureCluster.SASL_SETTINGS);

  private final TestCluster cluster = secure.cluster;

  @Test
  void recordsEachChangeAndRefusedLoginWithoutSecrets() throws Exception {
    changeThroughKafkaApis();
    for (String user : List.of("alice", "a-password-in-the-wrong-field")) {
      try (Admin admin = Admin.create(secure.getProperties("SCRAM-SHA-256", user, "wrong"))) {
        assertThrows(
            SaslAuthenticationException.class, () -> getResult(admin.listTopics().names()));
      }
    }
    runCommand(0, "move", "orders", 0, 1, "--dir", cluster.getDirectory());
    waitForRows(
        "User:admin 127.0.0.1 Set SCRAM-SHA-512 password user alice a new password",
        "User:admin 127.0.0.1 Create ACL topic ord (prefix) ALLOW WRITE to User:alice from *",
        "User:admin 127.0.0.1 Set producer_byte_rate user alice 1000000 -> 2500",
        "User:admin 127.0.0.1 Set retention.ms topic orders default -> 168",
        "User:admin 127.0.0.1 Set max.connections broker defaults default -> 5000",
        "User:admin 127.0.0.1 Set log level of root broker 0 WARN",
        "User:admin 127.0.0.1 Set offsets group billing orders-0=0",
        "User:admin 127.0.0.1 Delete group group billing",
        "Cli:%s 127.0.0.1 Move partition partition orders-0 broker 0 -> pinned to broker 1"
            .formatted(System.getProperty("user.name")),
        "User:alice 127.0.0.1 Refuse login",
        "Unknown 127.0.0.1 Refuse login");

    drainThroughTheConsoleDuringAnElection();
    String rows =
        waitForRows(
            "Console:operator 127.0.0.1 Drain broker broker 1 ACTIVE -> DRAINING",
            "default -> 168",
            "console its token is wrong");
    assertFalse(
        rows.contains(SecureCluster.getPassword("alice")) || rows.contains("wrong-field"), rows);
    assertFalse(rows.contains("orders-0=9"), "an ordinary commit");
  }

  private void changeThroughKafkaApis() {
    try (Admin admin = Admin.create(secure.getProperties("admin"))) {
      getResult(admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(0))))).all());
      secure.createUser(admin, "alice");
      secure.allowOperations(admin, "alice", ResourceType.TOPIC, "ord", AclOperation.WRITE);
      for (double rate : List.of(1e6, 2500.0)) {
        var alteration =
            new ClientQuotaAlteration(
                new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "alice")),
                List.of(new ClientQuotaAlteration.Op("producer_byte_rate", rate)));
        getResult(admin.alterClientQuotas(List.of(alteration)).all());
      }
      setConfig(admin, ConfigResource.Type.TOPIC, "orders", "retention.ms", "168");
      setConfig(admin, ConfigResource.Type.BROKER, "", "max.connections", "5000");
      setConfig(admin, ConfigResource.Type.BROKER_LOGGER, "0", "root", "WARN");
      getResult(
          admin
              .alterConsumerGroupOffsets(
                  "billing", Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(9)))
              .all());
      Path clientFile =
          SecureCluster.writeFile(
              secure.getProperties("admin").entrySet().stream()
                  .map(Object::toString)
                  .collect(Collectors.joining("\n")));
      KafkaClients.startTool(
              cluster.getBootstrap(),
              "consumer.group.ConsumerGroupCommand",
              "--command-config "
                  + clientFile
                  + " --group billing --topic orders --reset-offsets --to-earliest --execute")
          .assertExitCode(0);
      getResult(admin.deleteConsumerGroups(List.of("billing")).all());
    }
  }

  /** An outage of the object store keeps the drain from ending before the election. */
  private void drainThroughTheConsoleDuringAnElection() throws Exception {
    LocalNode leader;
    try (var quorum = new QuorumClient(cluster.getCluster().getClientSettings())) {
      int leaderId =
          quorum.describeMembers().stream()
              .filter(member -> member.status() != null && member.status().leader())
              .findFirst()
              .orElseThrow()
              .nodeId();
      leader = cluster.getCluster().getNode(Role.CONTROLLER, leaderId);
    }
    LocalNode follower =
        cluster.getCluster().getNode(Role.CONTROLLER, (leader.getId().id() + 1) % 3);
    String url = "http://" + follower.getAddress(NodeSettings.HTTP_PORT) + "/api/";
    String token = cluster.getCluster().getClientSettings().getValue(HttpSettings.OPERATOR_TOKEN);
    try (var http = HttpClient.newHttpClient();
        var objectService = cluster.createObjectServiceAdmin();
        var producer =
            KafkaClients.createProducer(cluster.getBootstrap(), secure.getProperties("admin"))) {
      objectService.setFaultProbability(ObjectFault.UNAVAILABLE, 1);
      getResult(producer.send(new ProducerRecord<>("orders", "value")));
      for (String bearer : List.of("mistyped", token)) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(url + "drain"))
                .header("Authorization", "Bearer " + bearer)
                .POST(HttpRequest.BodyPublishers.ofString("{\"brokerId\": 1}"))
                .build();
        assertEquals(
            bearer.equals(token) ? 200 : 401,
            http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode());
      }
      HttpRequest status =
          HttpRequest.newBuilder(URI.create(url + "drain-status?broker=1&initialDrainCount=0"))
              .build();
      Predicate<String> hasStatus =
          text ->
              http.sendAsync(status, HttpResponse.BodyHandlers.ofString())
                  .join()
                  .body()
                  .contains(text);
      leader.killProcess();
      TestCluster.waitUntil(
          "the next leader continues the drain", () -> hasStatus.test("is draining"));
      objectService.setFaultProbability(ObjectFault.UNAVAILABLE, 0);
      TestCluster.waitUntil(
          "the console reports the end", () -> hasStatus.test("Broker 1 has drained"));
    }
  }

  @CanIgnoreReturnValue
  private String waitForRows(String... expectedRows) {
    var output = new AtomicReference<>("");
    assertTrue(
        Polling.pollUntil(
            TestCluster.TIMEOUT,
            () -> {
              output.set(
                  runCommand(
                          0,
                          "audit",
                          "--category",
                          "change,refused_login",
                          "--dir",
                          cluster.getDirectory())
                      .getOutput()
                      .replaceAll(" +", " "));
              return Arrays.stream(expectedRows).allMatch(output.get()::contains);
            }),
        output::get);
    return output.get();
  }

  private static void setConfig(
      Admin admin, ConfigResource.Type type, String name, String key, String value) {
    KafkaClients.alterConfig(
        admin, new ConfigResource(type, name), AlterConfigOp.OpType.SET, key, value);
  }
}
