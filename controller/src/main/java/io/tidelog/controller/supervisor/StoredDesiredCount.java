package io.tidelog.controller.supervisor;

import io.tidelog.metadata.protocol.TopicCommand;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** The entry from which a new leader, which has no load reports, takes the desired broker count. */
final class StoredDesiredCount {
  static final String ENTRY_KEY = "desired-brokers.v1";

  private StoredDesiredCount() {}

  /** Returns the minimum count while there is no entry. */
  static int readCount(LeaderContext context) {
    byte[] value = context.getEntries().get(ENTRY_KEY);
    return value == null ? context.getMinBrokerCount() : ByteBuffer.wrap(value).getInt();
  }

  /** Submits {@code brokerCount} unless it is stored, or an earlier count is pending. */
  static void storeCount(LeaderContext context, int brokerCount) {
    if (readCount(context) != brokerCount) {
      byte[] value = ByteBuffer.allocate(Integer.BYTES).putInt(brokerCount).array();
      context.submitCommand(
          ENTRY_KEY, new TopicCommand.UpdateEntries(Map.of(ENTRY_KEY, value), List.of()));
    }
  }
}
