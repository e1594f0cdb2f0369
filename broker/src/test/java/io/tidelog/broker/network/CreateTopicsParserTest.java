package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreateTopicsParserTest {
  @ParameterizedTest
  @ValueSource(shorts = {2, 3, 4, 5, 6, 7})
  void readsWhatKafkaWrites(short version) {
    var large =
        new CreatableTopic().setName("large").setNumPartitions(-1).setReplicationFactor((short) -1);
    large.assignments().clear(100_000);
    IntStream.range(0, 50_000)
        .forEach(
            index ->
                large
                    .assignments()
                    .add(
                        new CreatableReplicaAssignment()
                            .setPartitionIndex(index)
                            .setBrokerIds(List.of(index % 3))));
    var configured =
        new CreatableTopic()
            .setName("configured")
            .setNumPartitions(2)
            .setReplicationFactor((short) 3);
    configured.configs().add(new CreatableTopicConfig().setName("retention.ms").setValue("1"));
    var expected = new CreateTopicsRequestData().setTimeoutMs(7).setValidateOnly(true);
    expected.topics().addAll(List.of(large, configured));

    assertEquals(
        expected,
        new CreateTopicsParser(MessageUtil.toByteBufferAccessor(expected, version), version)
            .parseRequest()
            .data());
  }
}
