package io.tidelog.metadata.model;

import io.netty.buffer.ByteBufUtil;

/**
 * One access control entry. The bytes are Kafka's codes, and the order is that of the components.
 */
public record Acl(
    byte resourceType,
    byte patternType,
    String resourceName,
    String principal,
    String host,
    byte operation,
    byte permissionType)
    implements Comparable<Acl> {
  private static final byte DENY = 2;
  private static final int OVERHEAD_BYTES = 48;

  public Acl {
    // Nearly every ACL has this host, and one shared instance saves a fifth of their heap.
    host = host.equals("*") ? "*" : host;
  }

  public boolean isDenial() {
    return permissionType == DENY;
  }

  /** Returns what this ACL counts against {@link EntrySizes#MAX_ACL_BYTES}. */
  public int computeSizeBytes() {
    return OVERHEAD_BYTES
        + ByteBufUtil.utf8Bytes(resourceName)
        + ByteBufUtil.utf8Bytes(principal)
        + ByteBufUtil.utf8Bytes(host);
  }

  @Override
  public int compareTo(Acl other) {
    int order = compareToResource(other.resourceType, other.patternType, other.resourceName);
    order = order != 0 ? order : principal.compareTo(other.principal);
    order = order != 0 ? order : host.compareTo(other.host);
    order = order != 0 ? order : operation - other.operation;
    return order != 0 ? order : permissionType - other.permissionType;
  }

  int compareToResource(byte otherResourceType, byte otherPatternType, String otherName) {
    int order = resourceType - otherResourceType;
    order = order != 0 ? order : patternType - otherPatternType;
    return order != 0 ? order : resourceName.compareTo(otherName);
  }
}
