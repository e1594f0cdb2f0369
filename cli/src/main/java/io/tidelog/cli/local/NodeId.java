package io.tidelog.cli.local;

import io.tidelog.cli.config.Role;

/** Names one node of a cluster. */
public record NodeId(Role role, int id) {
  /** Parses the form that {@link #toString} returns. */
  public static NodeId parseNodeId(String text) {
    int separatorIndex = text.lastIndexOf('-');
    return new NodeId(
        Role.parseRole(text.substring(0, separatorIndex)),
        Integer.parseInt(text.substring(separatorIndex + 1)));
  }

  /** Returns the node's directory name and setting scope, such as {@code broker-2}. */
  @Override
  public String toString() {
    return role + "-" + id;
  }
}
