package io.tidelog.controller.supervisor;

import io.tidelog.metadata.protocol.TopicCommand;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * The most brokers that the cluster has had, which tells a fleet that has lost brokers from one
 * that was always small. An entry keeps the count once a stopped broker is removed.
 */
final class LargestFleet {
  private static final String ENTRY_KEY = "largest-fleet.v1";

  private LargestFleet() {}

  static int getBrokerCount(LeaderContext context) {
    return Math.max(readStoredCount(context), context.getFleet().getBrokers().size());
  }

  /** Returns whether the entry covers the listed brokers, and otherwise submits it. */
  static boolean ensureStored(LeaderContext context) {
    int brokerCount = context.getFleet().getBrokers().size();
    if (readStoredCount(context) >= brokerCount) {
      return true;
    }
    byte[] value = ByteBuffer.allocate(Integer.BYTES).putInt(brokerCount).array();
    context.submitCommand(
        ENTRY_KEY, new TopicCommand.UpdateEntries(Map.of(ENTRY_KEY, value), List.of()));
    return false;
  }

  private static int readStoredCount(LeaderContext context) {
    byte[] value = context.getEntries().get(ENTRY_KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getInt();
  }
}
