package io.tidelog.broker.produce;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.partition.WireTopics;
import io.tidelog.broker.protocol.WireReader;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnknownTopicIsolationTest {
  private static final short VERSION = 5;

  @ParameterizedTest
  @CsvSource({"128, false", "129, true"})
  void leavesARequestWithManyUnknownTopicsToTheIsolationLoop(int topicCount, boolean expected) {
    var data = new ProduceRequestData();
    for (int index = 0; index < topicCount; index++) {
      data.topicData().add(new ProduceRequestData.TopicProduceData().setName("topic-" + index));
    }
    ByteBuf emptyClientId = Unpooled.copyShort(0);
    ByteBuf bytes =
        Unpooled.wrappedBuffer(
            emptyClientId,
            Unpooled.wrappedBuffer(MessageUtil.toByteBufferAccessor(data, VERSION).buffer()));
    var reader = new WireReader();
    reader.wrapBuffer(bytes, 0, bytes.readableBytes());

    new ProduceRequest().parseFields(VERSION, 0, reader, WireTopics.getEmptyTable());

    assertEquals(expected, reader.isCostly());
  }
}
