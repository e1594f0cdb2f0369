package io.tidelog.broker.share;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShareGroupPolicyTest {
  @ParameterizedTest
  @ValueSource(strings = {"PT9223372036854775807S", "P999999999999D", "P200000000000D"})
  void resetsToTheStartIfTheDurationOverflowsATimestamp(String duration) {
    var policy =
        ShareGroupPolicy.resolvePolicy(
            Map.of("share.auto.offset.reset", "by_duration:" + duration),
            ShareGroupConfig.fromProps(Map.of()));

    assertEquals(0, policy.computeResetTimestamp());
  }
}
