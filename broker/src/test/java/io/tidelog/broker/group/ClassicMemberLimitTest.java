package io.tidelog.broker.group;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.tidelog.broker.limits.HeapAccount;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.junit.jupiter.api.Test;

class ClassicMemberLimitTest {
  private final ClassicMemberLimit limit =
      new ClassicMemberLimit(1 << 30, HeapAccount.createUnlimited());

  @Test
  void limitsTheLargeMembersOfOnePartitionAcrossTenants() {
    for (String tenant : List.of("first", "second", "third")) {
      assertNotNull(joinGroup(tenant, "a", 15 << 20));
    }

    assertNull(joinGroup("fourth", "a", 15 << 20));
    assertNotNull(joinGroup("fourth", "a", 100));
    assertNotNull(joinGroup("fourth", "b", 15 << 20));
  }

  private ClassicMemberLimit.Allocation joinGroup(String tenant, String groupId, int sizeBytes) {
    var request = new JoinGroupRequestData().setGroupId(groupId);
    request.protocols().add(new JoinGroupRequestProtocol().setMetadata(new byte[sizeBytes]));
    return limit.beginJoin(tenant, "client", request);
  }
}
