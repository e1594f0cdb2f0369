package io.tidelog.broker.network;

import java.util.Objects;
import java.util.function.Supplier;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;

/**
 * Parses CreateTopics into collections of their final size. Kafka's parser grows them, which takes
 * seconds for the consecutive partition indexes of a large manual assignment.
 */
final class CreateTopicsParser {
  private static final short FIRST_FLEXIBLE_VERSION = 5;

  private final Readable input;
  private final short version;
  private final boolean flexible;

  CreateTopicsParser(Readable input, short version) {
    this.input = input;
    this.version = version;
    flexible = version >= FIRST_FLEXIBLE_VERSION;
  }

  CreateTopicsRequest parseRequest() {
    var data = new CreateTopicsRequestData();
    readElements(data.topics(), this::readTopic);
    data.setTimeoutMs(input.readInt()).setValidateOnly(input.readByte() != 0);
    skipTaggedFields();
    return new CreateTopicsRequest(data, version);
  }

  private CreatableTopic readTopic() {
    int nameLength = flexible ? input.readUnsignedVarint() - 1 : input.readShort();
    var topic =
        new CreatableTopic()
            .setName(input.readString(Objects.checkIndex(nameLength, Short.MAX_VALUE + 1)))
            .setNumPartitions(input.readInt())
            .setReplicationFactor(input.readShort());
    readElements(topic.assignments(), () -> new CreatableReplicaAssignment(input, version));
    readElements(topic.configs(), () -> new CreatableTopicConfig(input, version));
    skipTaggedFields();
    return topic;
  }

  private <E extends ImplicitLinkedHashCollection.Element> void readElements(
      ImplicitLinkedHashCollection<E> elements, Supplier<E> readElement) {
    int count =
        Objects.checkIndex(
            flexible ? input.readUnsignedVarint() - 1 : input.readInt(), input.remaining() + 1);
    // The collection grows before it is half full, and so before its last expected element.
    elements.clear(count == 0 ? 0 : count + 2);
    for (int index = 0; index < count; index++) {
      elements.add(readElement.get());
    }
  }

  private void skipTaggedFields() {
    for (int remaining = flexible ? input.readUnsignedVarint() : 0; remaining > 0; remaining--) {
      var _ = input.readUnsignedVarint();
      var _ = input.readByteBuffer(input.readUnsignedVarint());
    }
  }
}
