package org.apache.kafka.coordinator.group;

import java.util.List;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** The key or the value of a record type that Kafka does not have, and that its tools skip. */
interface AddedRecordMessage extends ApiMessage {
  // Kafka numbers its own types from 0.
  short LOADED_TIMERS_TYPE = 10_000;
  short SHARE_STATE_TYPE = 10_001;

  @Override
  default short lowestSupportedVersion() {
    return 0;
  }

  @Override
  default short highestSupportedVersion() {
    return 0;
  }

  @Override
  default List<RawTaggedField> unknownTaggedFields() {
    return List.of();
  }

  @Override
  default void read(Readable input, short version) {
    throw new UnsupportedOperationException(getClass() + " is immutable");
  }

  @Override
  default ApiMessage duplicate() {
    return this;
  }
}
