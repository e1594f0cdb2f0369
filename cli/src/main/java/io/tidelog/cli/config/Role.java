package io.tidelog.cli.config;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The kinds of node, in the order in which a cluster starts them. */
public enum Role {
  VOLUME_SERVICE,
  OBJECT_SERVICE,
  CONTROLLER,
  BROKER,
  READER;

  /** Returns whether the node has a Kafka listener and no data directory. */
  public boolean servesClients() {
    return this == BROKER || this == READER;
  }

  /** Returns the roles that every local cluster has. */
  public static List<Role> listRequiredRoles() {
    return List.of(VOLUME_SERVICE, OBJECT_SERVICE, CONTROLLER, BROKER);
  }

  /** Parses the name that {@link #toString} returns. */
  public static Role parseRole(String text) {
    for (Role role : values()) {
      if (role.toString().equals(text)) {
        return role;
      }
    }
    throw new IllegalArgumentException(
        "unknown role '" + text + "'; expected one of " + Arrays.toString(values()));
  }

  /** Returns the name of the role on the command line, such as {@code volume-service}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
