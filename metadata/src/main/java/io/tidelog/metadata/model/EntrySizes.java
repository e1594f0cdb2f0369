package io.tidelog.metadata.model;

import java.util.Map;

/** The size limits of the cluster's entries: ACLs, credentials, quotas, configs and losses. */
public final class EntrySizes {
  public static final int MAX_TOTAL_BYTES = 4 << 20;

  /**
   * The rest is reserved for the feature level and about 200 entries of {@link PartitionLosses}.
   */
  public static final int MAX_UNRESERVED_BYTES = MAX_TOTAL_BYTES - (4 << 10);

  private EntrySizes() {}

  public static long sumSizes(Map<String, byte[]> entries, String keyPrefix) {
    return entries.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(keyPrefix))
        .mapToLong(entry -> entry.getKey().length() + entry.getValue().length)
        .sum();
  }
}
