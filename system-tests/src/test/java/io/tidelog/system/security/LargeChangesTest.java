package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.system.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Administrative changes of the sizes that a large Kafka cluster brings. */
class LargeChangesTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startCluster(
          1, Map.of("kafka.acl.mode", "on", "kafka.acl.super.users", "User:ANONYMOUS"));

  @AutoClose
  private final Admin admin = Admin.create(Map.of("bootstrap.servers", CLUSTER.getBootstrap()));

  @Test
  void storesADenialBesideTheMostAclsAndDeletesAllInOneRequest() {
    // Each counts as 128 bytes, so these fill 32 MiB.
    int aclCount = 1 << 18;
    int batchSize = 1 << 14;
    for (int firstIndex = 0; firstIndex < aclCount; firstIndex += batchSize) {
      getResult(
          admin
              .createAcls(
                  IntStream.range(firstIndex, firstIndex + batchSize)
                      .mapToObj(index -> createAcl(index, AclPermissionType.ALLOW))
                      .toList())
              .all());
    }
    AclBinding grant = createAcl(aclCount, AclPermissionType.ALLOW);
    AclBinding denial = createAcl(0, AclPermissionType.DENY);

    var results = admin.createAcls(List.of(grant, denial)).values();

    assertThrows(InvalidRequestException.class, () -> getResult(results.get(grant)));
    getResult(results.get(denial));
    assertEquals(aclCount + 1, getResult(admin.describeAcls(AclBindingFilter.ANY).values()).size());
    assertEquals(
        aclCount + 1, getResult(admin.deleteAcls(List.of(AclBindingFilter.ANY)).all()).size());
    assertEquals(0, getResult(admin.describeAcls(AclBindingFilter.ANY).values()).size());
  }

  @Test
  void storesTheThrottledReplicasOfALargeReassignment() {
    getResult(admin.createTopics(List.of(new NewTopic("events", 1, (short) 1))).all());
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, "events");
    String replicas =
        IntStream.range(0, 4500)
            .mapToObj(index -> index / 3 + ":" + index % 3)
            .collect(Collectors.joining(","));
    for (String role : List.of("leader", "follower")) {
      var entry = new ConfigEntry(role + ".replication.throttled.replicas", replicas);

      getResult(
          admin
              .incrementalAlterConfigs(
                  Map.of(topic, List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
              .all());

      assertEquals(
          replicas,
          getResult(admin.describeConfigs(List.of(topic)).all())
              .get(topic)
              .get(entry.name())
              .value());
    }
  }

  private static AclBinding createAcl(int index, AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(
            ResourceType.TOPIC, "topic-%033d".formatted(index / 10), PatternType.LITERAL),
        new AccessControlEntry("User:%035d".formatted(index), "*", AclOperation.READ, permission));
  }
}
