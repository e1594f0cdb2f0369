package io.tidelog.metadata.model;

import java.nio.ByteBuffer;
import java.util.Map;

/**
 * Counts the WALs that were abandoned while a controller might have had feature level 0. Such a
 * controller sends lost ranges only to brokers with a role in the partition, but every broker
 * receives this entry. Transaction coordinators count it as lost ranges of every partition.
 */
public final class UnpublishedLosses {
  private static final String ENTRY_KEY = "unpublished-loss-count";

  private UnpublishedLosses() {}

  public static Map<String, byte[]> createEntry(int lossCount) {
    return Map.of(ENTRY_KEY, ByteBuffer.allocate(Integer.BYTES).putInt(lossCount).array());
  }

  public static int getCount(Map<String, byte[]> entries) {
    byte[] value = entries.get(ENTRY_KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getInt();
  }
}
