package io.tidelog.broker.partition;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

class BatchConfigTest {
  @Test
  void topicsThatDifferOnlyInRetentionShareOneConfig() {
    List<Topic> topics =
        IntStream.rangeClosed(1, 2)
            .mapToObj(
                number ->
                    new Topic(
                        number,
                        new UUID(1, number),
                        "topic-" + number,
                        1,
                        Map.of("retention.ms", "100" + number, "max.message.bytes", "5000")))
            .toList();
    WireTopicTable table = WireTopicTable.EMPTY.withTopics(topics);
    assertSame(table.findById(1, 1).getConfig(), table.findById(1, 2).getConfig());
    assertEquals(5000, table.findById(1, 1).getConfig().maxMessageSize());
  }

  @Test
  void selectsEveryConfigThatItParses() {
    Map<String, String> configs =
        Map.of(
            "max.message.bytes",
            "5000",
            "max.decompressed.message.bytes",
            "6000",
            "compression.type",
            "gzip",
            "compression.gzip.level",
            "2",
            "cleanup.policy",
            "compact",
            "message.timestamp.type",
            "LogAppendTime",
            "message.timestamp.before.max.ms",
            "7",
            "message.timestamp.after.max.ms",
            "8");
    assertEquals(
        new BatchConfig(
            5000,
            6000,
            Optional.of(Compression.gzip().level(2).build()),
            true,
            TimestampType.LOG_APPEND_TIME,
            7,
            8),
        BatchConfig.parseConfig(
            BatchConfig.selectConfigs(new Topic(1, new UUID(1, 1), "topic", 1, configs))));
  }
}
