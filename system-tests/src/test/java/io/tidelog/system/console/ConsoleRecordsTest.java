package io.tidelog.system.console;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.console.RemoteBackend;
import io.tidelog.system.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** The records that the console shows of a real broker. */
class ConsoleRecordsTest {
  @Test
  void showsOnlyRecordsThatAnAclAllowsAndThatAreNotDeleted() throws Exception {
    try (var cluster =
            TestCluster.startCluster(
                1, Map.of("kafka.acl.mode", "on", "kafka.acl.super.users", "User:ANONYMOUS"));
        Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrap()));
        var server =
            new ConsoleServer(
                Map.of(), _ -> new RemoteBackend(cluster.getCluster().getClientSettings()))) {
      getResult(admin.createTopics(List.of(new NewTopic("payroll", 1, (short) 1))).all());
      try (var producer =
          new KafkaProducer<>(
              Map.of("bootstrap.servers", cluster.getBootstrap(), "linger.ms", 60_000),
              new StringSerializer(),
              new StringSerializer())) {
        for (int offset = 0; offset < 50; offset++) {
          var _ = producer.send(new ProducerRecord<>("payroll", "value-" + offset));
        }
      }
      assertEquals(403, readRecords(server).statusCode());

      var acl =
          new AclBinding(
              new ResourcePattern(ResourceType.TOPIC, "payroll", PatternType.LITERAL),
              new AccessControlEntry(
                  "Console:operator", "*", AclOperation.READ, AclPermissionType.ALLOW));
      getResult(admin.createAcls(List.of(acl)).all());
      assertEquals(20, readValues(server).size());

      getResult(
          admin
              .deleteRecords(
                  Map.of(new TopicPartition("payroll", 0), RecordsToDelete.beforeOffset(48)))
              .all());
      assertEquals(List.of("value-48", "value-49"), readValues(server));
    }
  }

  private static List<String> readValues(ConsoleServer server) throws Exception {
    return Pattern.compile("value-[0-9]+")
        .matcher(readRecords(server).body())
        .results()
        .map(MatchResult::group)
        .toList();
  }

  private static HttpResponse<String> readRecords(ConsoleServer server) throws Exception {
    try (var client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(
                  URI.create(server.getUrl() + "api/records?topic=payroll&partition=0"))
              .header("Authorization", "Bearer " + ConsoleServer.OPERATOR_TOKEN)
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
