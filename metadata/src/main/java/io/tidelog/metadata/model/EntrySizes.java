package io.tidelog.metadata.model;

import java.util.List;
import java.util.Map;

/**
 * The size limits of the ACLs, and of the cluster's entries: credentials, quotas, configs and
 * losses.
 */
public final class EntrySizes {
  public static final int MAX_TOTAL_BYTES = 4 << 20;

  /**
   * The rest is reserved for the feature level and about 200 entries of {@link PartitionLosses}.
   */
  private static final int MAX_UNRESERVED_BYTES = MAX_TOTAL_BYTES - (4 << 10);

  /** The rest of {@link #MAX_UNRESERVED_BYTES} is reserved for revocations. */
  public static final int MAX_GRANTING_BYTES = MAX_UNRESERVED_BYTES - (124 << 10);

  /** No ALLOW ACL is added beyond this. Every broker receives all ACLs in one message. */
  public static final int MAX_ACL_BYTES = 32 << 20;

  /** Only DENY ACLs may use this space beyond {@link #MAX_ACL_BYTES}. */
  private static final int DENIAL_RESERVE_BYTES = 8 << 20;

  public static final String CREDENTIAL_KEY_PREFIX = "scram.v1/";

  private EntrySizes() {}

  /**
   * Returns the size to which {@code updates} may enlarge {@code entries}. DENY ACLs and changed
   * passwords are revocations.
   */
  public static int selectMaxBytes(Map<String, byte[]> entries, Map<String, byte[]> updates) {
    return updates.entrySet().stream()
            .allMatch(
                update ->
                    AclEntries.isAclKey(update.getKey())
                        ? AclEntries.decodeAcl(update.getValue()).isDenial()
                        : update.getKey().startsWith(CREDENTIAL_KEY_PREFIX)
                            && entries.containsKey(update.getKey()))
        ? MAX_UNRESERVED_BYTES
        : MAX_GRANTING_BYTES;
  }

  public static int selectMaxAclBytes(List<Acl> added) {
    return MAX_ACL_BYTES + (added.stream().allMatch(Acl::isDenial) ? DENIAL_RESERVE_BYTES : 0);
  }

  public static long sumSizes(Map<String, byte[]> entries, String keyPrefix) {
    return entries.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(keyPrefix))
        .mapToLong(entry -> entry.getKey().length() + entry.getValue().length)
        .sum();
  }
}
