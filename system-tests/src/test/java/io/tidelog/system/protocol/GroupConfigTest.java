package io.tidelog.system.protocol;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One broker, whose view includes each change before it answers. */
class GroupConfigTest {
  private static final String KEY = "consumer.heartbeat.interval.ms";

  @AutoClose private final ProtocolFixture fixture = new ProtocolFixture(1, Map.of());

  /** Entries are named KEY/GROUP, and the ACL check covers only the group of the request. */
  @Test
  void deletesNoConfigOfAnotherGroupThroughKeyWithSeparator() {
    var otherGroup = new ConfigResource(ConfigResource.Type.GROUP, "team/orders");
    alterConfig(otherGroup, OpType.SET, KEY, "1234");

    alterConfig(
        new ConfigResource(ConfigResource.Type.GROUP, "orders"), OpType.DELETE, KEY + "/team", "");

    assertEquals("1234", getConfigValue(otherGroup));
    alterConfig(otherGroup, OpType.DELETE, KEY, "");
    assertEquals("5000", getConfigValue(otherGroup));
  }

  private void alterConfig(ConfigResource resource, OpType operation, String key, String value) {
    var edit = new AlterConfigOp(new ConfigEntry(key, value), operation);
    getResult(fixture.admin.incrementalAlterConfigs(Map.of(resource, List.of(edit))).all());
  }

  private String getConfigValue(ConfigResource resource) {
    return getResult(fixture.admin.describeConfigs(List.of(resource)).all())
        .get(resource)
        .get(KEY)
        .value();
  }
}
